package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.plan.Installation;

@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ReleaseTest")
class ReleaseTest {
    private static final Path ARCHIVE = Installation.home().resolve("target/reckon-0.20.0.tar.gz");
    private static final Pattern LINK = Pattern.compile("]\\(([^):# ]+)[)#]");

    @Test
    void theArchiveRunsTheDemoOutsideTheCheckout(@TempDir Path folder) throws Exception {

        Path place = Files.createDirectories(folder.resolve("my programs"));
        Path printed = folder.resolve("printed");
        Process demo = new ProcessBuilder(
                        "bash",
                        "-c",
                        "tar -xzf \"$0\" && ln -s reckon-*/bin/reckon link && ./link demo",
                        ARCHIVE.toString())
                .directory(place.toFile())
                .redirectErrorStream(true)
                .redirectOutput(printed.toFile())
                .start();
        try {
            assertThat(demo.waitFor(10, TimeUnit.MINUTES)).isTrue();
            assertThat(Files.readString(printed))
                    .contains("equal: 7 tables", "examples/settlement/many-nights.sql")
                    .doesNotContain("building", "failed");
            assertThat(demo.exitValue()).isZero();
        } finally {
            demo.destroy();
        }
    }

    @Test
    void itHasAllThatItsManualLinksTo(@TempDir Path folder) throws Exception {
        Process tar = new ProcessBuilder("tar", "-xzf", ARCHIVE.toString(), "--exclude=lib", "--strip-components=1")
                .directory(folder.toFile())
                .start();
        assertThat(tar.waitFor()).isZero();
        List<Path> linked = new ArrayList<>();
        for (File page : FileUtils.listFiles(folder.toFile(), new String[] {"md"}, true)) {
            LINK.matcher(Files.readString(page.toPath()))
                    .results()
                    .forEach(link -> linked.add(page.toPath().resolveSibling(link.group(1))));
        }
        assertThat(linked).isNotEmpty().filteredOn(path -> !Files.exists(path)).isEmpty();
    }
}

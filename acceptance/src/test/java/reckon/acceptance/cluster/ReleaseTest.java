package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.plan.Installation;

@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ReleaseTest")
class ReleaseTest {
    @Test
    void theArchiveRunsTheDemoOutsideTheCheckout(@TempDir Path folder) throws Exception {
        Path archive = Installation.home().resolve("target/reckon-0.9.0.tar.gz");
        Path place = Files.createDirectories(folder.resolve("my programs"));
        Path printed = folder.resolve("printed");
        Process demo = new ProcessBuilder(
                        "bash",
                        "-c",
                        "tar -xzf \"$0\" && ln -s reckon-*/bin/reckon link && ./link demo",
                        archive.toString())
                .directory(place.toFile())
                .redirectErrorStream(true)
                .redirectOutput(printed.toFile())
                .start();
        try {
            assertThat(demo.waitFor(10, TimeUnit.MINUTES)).isTrue();
            assertThat(Files.readString(printed)).contains("equal: 7 tables").doesNotContain("building", "failed");
            assertThat(demo.exitValue()).isZero();
        } finally {
            demo.destroy();
        }
    }
}

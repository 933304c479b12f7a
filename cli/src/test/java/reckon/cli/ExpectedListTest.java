package reckon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.ExpectedFile;

class ExpectedListTest {
    @Test
    void aListThatWindowsSavedNamesTheSameFiles(@TempDir Path folder) throws IOException {
        Path list = Files.writeString(folder.resolve("list.txt"), "\uFEFFa.csv\t12\r\nb.csv\r\n\r\n");

        assertThat(ExpectedList.read(list))
                .containsExactly(new ExpectedFile("a.csv", 12L), new ExpectedFile("b.csv", null));
    }

    @Test
    void checksumsFollowTheSizeOrStandAsTheirToolsWriteThem(@TempDir Path folder) throws IOException {
        String md5 = "0a".repeat(16);
        String sha = "1b".repeat(32);
        Path list = Files.write(
                folder.resolve("list.txt"),
                List.of(
                        "a.csv\t12\t" + sha,
                        "b.csv\t" + "0A".repeat(16),
                        sha + "  ./c d.csv",
                        md5 + " *e.csv",
                        "cafe  f.csv"));
        assertThat(ExpectedList.read(list))
                .containsExactly(
                        new ExpectedFile("a.csv", 12L, sha),
                        new ExpectedFile("b.csv", null, md5),
                        new ExpectedFile("./c d.csv", null, sha),
                        new ExpectedFile("e.csv", null, md5),
                        new ExpectedFile("cafe  f.csv", null));

        Files.writeString(list, "a.csv\t12\t" + sha.substring(1));
        assertThatThrownBy(() -> ExpectedList.read(list)).hasMessageContaining("list.txt:1");
    }
}

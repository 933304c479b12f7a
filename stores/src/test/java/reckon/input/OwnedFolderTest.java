package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class OwnedFolderTest {
    @Test
    void onlyAFolderWhoseLockIsFreeIsSwept(@TempDir Path temporary) throws IOException {
        OwnedFolder living = new OwnedFolder(temporary, "own-");
        living.make();
        Path input = Files.createDirectory(temporary.resolve("input"));
        Files.createFile(input.resolve("owner.lock"));
        Files.createSymbolicLink(temporary.resolve("own-link"), input);
        Path killed = Files.createDirectory(temporary.resolve("own-killed"));
        Files.createFile(killed.resolve("owner.lock"));
        Files.createSymbolicLink(killed.resolve("1.link"), input);
        Files.createFile(
                Files.createDirectories(killed.resolve("whole/invoices")).resolve("1.csv"));
        Path justMade = Files.createDirectory(temporary.resolve("own-new"));

        new OwnedFolder(temporary, "own-").make();

        assertThat(killed).doesNotExist();
        assertThat(living.path).isNotEmptyDirectory();
        assertThat(input).isNotEmptyDirectory();
        assertThat(justMade).exists();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aSweepKeepsTheLocksOfItsOwnProcess(@TempDir Path temporary) throws IOException {
        OwnedFolder living = new OwnedFolder(temporary, "own-");
        living.make();

        new OwnedFolder(temporary, "own-").make();

        Object inode = Files.getAttribute(living.path.resolve("owner.lock"), "unix:ino");
        assertThat(Files.readString(Path.of("/proc/locks"))).contains(":" + inode + " ");
        Reference.reachabilityFence(living);
    }
}

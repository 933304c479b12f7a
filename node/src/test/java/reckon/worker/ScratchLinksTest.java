package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchLinksTest {
    @Test
    void aScratchMustTakeHardLinks(@TempDir Path folder) throws IOException {
        WorkerNode.requireHardLinks(folder);
        assertThat(folder).isEmptyDirectory();

        try (FileSystem withoutLinks = FileSystems.newFileSystem(folder.resolve("disk.zip"), Map.of("create", true))) {
            assertThatThrownBy(() -> WorkerNode.requireHardLinks(withoutLinks.getPath("/")))
                    .hasMessageContainingAll("hard link", "--dir");
        }
    }
}

package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.peers.Identity;

class MemberFolderTest {
    @TempDir
    Path root;

    @Test
    void noFlippedBitOfItsLabelKeepsAMemberFromItsFolder() throws Exception {
        Path file = Files.writeString(root.resolve("member.json"), "{\"format\":3,\"id\":\"c1\",\"founder\":true}");
        assertThat(folderOf("c1").open().founder()).isTrue();
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(file, damaged);
            assertThat(folderOf("c1").open().id()).isEqualTo("c1");
        }
        assertThatThrownBy(() -> folderOf("c0").open()).hasMessageContaining("belongs to coordinator 'c1'");
    }

    @Test
    void opensTheLabelOfRelease060() throws Exception {
        Files.copy(Path.of("src/test/resources/release-0.6.0/member.json"), root.resolve("member.json"));
        assertThat(folderOf("coordinator-1").open().founder()).isTrue();
    }

    private MemberFolder folderOf(String id) {
        return new MemberFolder(
                new LedgerConfig(id, root, List.of(new Member(id, "127.0.0.1", 1)), new Identity(root, root, root)));
    }
}

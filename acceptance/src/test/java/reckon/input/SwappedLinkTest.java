package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.input.store.FolderStore;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;

/** Only the system's name decides how a file is opened, so a process with another name runs the code of other systems. */
class SwappedLinkTest {
    @TempDir
    Path folder;

    @Test
    @EnabledOnOs(OS.LINUX)
    void aLinkThatIsSwappedAfterItsCheckIsFollowedOnNoSystem() throws Exception {
        assertThat(readOn("Linux")).contains("a link was put in its way").doesNotContain("secret");
        String elsewhere = readOn("FreeBSD");
        ExpectedToFail.because(
                "only Linux says which file was opened",
                () -> assertThat(elsewhere).doesNotContain("secret"));
    }

    private String readOn(String system) throws Exception {
        Process reader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dos.name=" + system,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Swap.class.getName(),
                        Files.createDirectory(folder.resolve(system)).toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
        assertThat(reader.waitFor()).as(output).isZero();
        return output;
    }

    static final class Swap {
        private Swap() {}

        public static void main(String[] arguments) throws IOException {
            Path input = Path.of(arguments[0]);
            Path file = Files.writeString(input.resolve("a.csv"), "public");
            Store store = new FolderStore(input);
            Store.Entry checked = store.locate(store.find("a.csv").orElseThrow());
            Files.delete(file);
            Files.createSymbolicLink(file, Files.writeString(input.resolveSibling("outside"), "secret"));
            try (OpenFile open = store.open(checked)) {
                byte[] text = new byte[(int) open.size()];
                open.read(0, ByteBuffer.wrap(text));
                System.out.println(new String(text, UTF_8));
            } catch (Failures.Changed refusal) {
                System.out.println(refusal.getMessage());
            }
        }
    }
}

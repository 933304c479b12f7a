package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import reckon.plan.Installation;

/** The examples, as users find them. */
public final class Manual {
    /** Ends a command that must be refused, and is followed by words of its message. */
    private static final String REFUSED = "# refused: ";

    private Manual() {}

    public static String text(String path) {
        try {
            return Files.readString(Installation.home().resolve(path));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A page's blocks of code in that language. */
    public static List<String> blocks(String page, String language) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(text(page))
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    /** Runs each line of a block. */
    static void run(String block, Function<String, ProcessBuilder> shell) {
        for (String command : block.lines().toList()) {
            Reckon.Result result = Reckon.call(shell.apply(command));
            int refusal = command.indexOf(REFUSED);
            if (refusal < 0) {
                result.expect(0);
            } else {
                assertThat(result.exitCode()).as(command).isIn(1, 2);
                assertThat(result.err()).contains(command.substring(refusal + REFUSED.length()));
            }
        }
    }

    /** In which {@code reckon} finds the cluster. */
    static ProcessBuilder shell(String command, Path folder, RunningCluster cluster) {
        ProcessBuilder shell = Installation.reckon(List.of(), List.of())
                .command("bash", "-c", command)
                .directory(folder.toFile());
        shell.environment().put("RECKON_CLUSTER", cluster.dir().toString());
        shell.environment()
                .put("PATH", Installation.home().resolve("bin") + File.pathSeparator + System.getenv("PATH"));
        return shell;
    }
}

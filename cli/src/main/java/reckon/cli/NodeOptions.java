package reckon.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reckon.input.site.InputRoots;
import reckon.net.Credentials;
import reckon.plan.ReckonException;

/** What every node is started with. */
final class NodeOptions {
    @Option(names = "--dir", paramLabel = "DIR", description = "The folder for all of this node's own state.")
    @Nullable
    Path folder;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "${env:RECKON_CREDENTIALS}",
            description = "The folder that `reckon credentials issue` made for its role. Default: RECKON_CREDENTIALS.")
    @Nullable
    Path credentials;

    @Option(
            names = "--input-root",
            paramLabel = "PATH",
            description =
                    "A folder or s3:// prefix under which runs may read. Repeatable. Without one, they read no input here.")
    List<String> roots = new ArrayList<>();

    InputRoots inputRoots() {
        if (roots.contains("")) {
            throw new ReckonException(ReckonException.Kind.USAGE, "an --input-root is empty");
        }
        return InputRoots.of(
                roots.stream().map(PipelineFile::absolute).toList(),
                folder(),
                credentials().folder());
    }

    Path folder() {
        return required(folder, "--dir").toAbsolutePath().normalize();
    }

    Credentials credentials() {
        if (credentials == null) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "a node does not listen without certificates: make them with `reckon credentials`, and give --credentials");
        }
        return new Credentials(credentials);
    }

    static <T> T required(@Nullable T value, String option) {
        if (value == null) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the option " + option + " is missing");
        }
        return value;
    }
}

package reckon.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import reckon.plan.ReckonException;

/**
 * The folder with a cluster's secrets. Nodes need all four files; a client needs the token and the authority.
 *
 * @see Certificates#create
 */
public record Credentials(Path folder) {
    public Path authority() {
        return existing("ca.pem");
    }

    public Path certificate() {
        return existing("node.pem");
    }

    public Path key() {
        return existing("node.key");
    }

    public String token() {
        try {
            return Files.readString(existing("token")).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path existing(String name) {
        Path file = folder.resolve(name);
        if (!Files.isReadable(file)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "cannot read " + file
                            + ": `reckon credentials --dir DIR` makes a cluster's certificates and token");
        }
        return file;
    }
}

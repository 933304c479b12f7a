package reckon.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** A coordinator never goes back to a token that it has replaced, which a stale folder of secrets would hand out. */
public final class FormerTokens {
    private FormerTokens() {}

    /** @param folder the coordinator's own, which keeps the digests of its tokens in the order of their use */
    public static void refuse(Credentials credentials, Path folder) {
        Path file = folder.resolve("tokens-used");
        String digest = Sha256.of(credentials.token());
        try {
            List<String> used = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of());
            if (!used.isEmpty() && used.getLast().equals(digest)) {
                return;
            }
            if (used.contains(digest)) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        ("%s holds a token that was replaced, and may have leaked. Write the present one there, and into"
                                        + " the cluster's folder of secrets. To go back to the old one, delete %s.")
                                .formatted(credentials.existing(Credentials.TOKEN), file));
            }
            used.add(digest);
            Files.createDirectories(folder);
            Certificates.write(file, String.join("\n", used) + "\n");
        } catch (IOException e) {
            // A coordinator with a full disk must start, and wait for room.
            LoggerFactory.getLogger(FormerTokens.class)
                    .warn("Cannot note the token's use in {}: {}", file, e.toString());
        }
    }
}

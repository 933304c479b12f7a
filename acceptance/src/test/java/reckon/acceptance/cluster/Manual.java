package reckon.acceptance.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import reckon.plan.Installation;

/** The examples, as users find them. */
public final class Manual {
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
}

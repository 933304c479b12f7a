package reckon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keys and errors quote users' text. Its control characters are spelt out, so they steer no terminal and forge no line. */
final class Shown {
    private static final Pattern CONTROL =
            Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069&&[^\\t]]");

    private Shown() {}

    static String line(String text) {
        return CONTROL.matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(
                        found.group().equals("\n")
                                ? "\\n"
                                : String.format(
                                        Locale.ROOT, "\\u%04x", found.group().codePointAt(0))));
    }

    /** For one message, whose line breaks are its own. */
    static String lines(String text) {
        return isPlain(text) ? text : eachOnALine(List.of(text.split("\r?\n", -1)));
    }

    /** In a process that has just started, the patterns take a twentieth of a second for the names of a night's files. */
    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if ((next < ' ' && next != '\n') || next > '~') {
                return false;
            }
        }
        return true;
    }

    static String eachOnALine(List<String> texts) {
        return texts.stream().map(Shown::line).collect(Collectors.joining("\n"));
    }

    /** The logger prints each event, and each line of a stack trace, with one call of {@code println}. */
    static PrintStream asLog(OutputStream target) {
        return new PrintStream(target, true, UTF_8) {
            @Override
            public void println(@Nullable String event) {
                super.println(line(String.valueOf(event)));
            }

            @Override
            public void println(@Nullable Object event) {
                println(String.valueOf(event));
            }
        };
    }
}

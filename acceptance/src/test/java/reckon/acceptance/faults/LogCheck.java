package reckon.acceptance.faults;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** A fault makes nodes warn. It never makes them log an error, lose a thread, or show a mistake in their own code. */
final class LogCheck {
    private static final Pattern RECORD = Pattern.compile(
            "(?m)^(?=\\d{4}-\\d\\d-\\d\\dT|\\w{3} \\d\\d, \\d{4} |Exception in thread|# A fatal error)");

    private static final Pattern UNEXPECTED = Pattern.compile(String.join(
            "|",
            "\\A\\S+ ERROR ",
            "\\AException in thread",
            "\\A# A fatal error",
            "(?i:internal error)",
            "(warm-up|rehearsal) failed",
            "java\\.lang\\.\\w*Error\\b",
            "\\b(NullPointer|ClassCast|\\w*IndexOutOfBounds|ConcurrentModification|NoSuchElement|Arithmetic"
                    + "|UnsupportedOperation)Exception"));

    /** What {@link Faults#fillDisks} makes a write fail with, and the Raft library rightly calls an error. */
    private static final String FULL_DISK = "java.io.IOException: File too large";

    private static final int SHOWN_LINES = 6;

    private LogCheck() {}

    static List<Violation> of(List<Path> logs) {
        return logs.stream()
                .flatMap(log -> recordsOf(log)
                        .filter(UNEXPECTED.asPredicate().and(text -> !text.contains(FULL_DISK)))
                        .map(text -> new Violation(
                                Violation.Promise.FINISHES,
                                log.getFileName() + " has "
                                        + text.lines().limit(SHOWN_LINES).toList())))
                .toList();
    }

    /** A kill can cut a character in two, which this decoding does not mind. */
    private static Stream<String> recordsOf(Path log) {
        return RECORD.splitAsStream(new String(Uncheck.get(() -> Files.readAllBytes(log)), StandardCharsets.UTF_8));
    }
}

package reckon.acceptance.faults;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** A fault makes nodes warn. It never makes them log an error, lose a thread, or show a mistake in their own code. */
final class LogCheck {
    private static final Pattern RECORD = Pattern.compile(
            "(?m)^(?=\\d{4}-\\d\\d-\\d\\dT|\\w{3} \\d\\d, \\d{4} |Exception in thread|# A fatal error)");

    private static final Pattern ERROR = Pattern.compile("\\A\\S+ ERROR ");
    private static final Pattern FAILED_WRITE =
            Pattern.compile("\\A\\S+ ERROR (SegmentedRaftLog|.*Failed to (flush|write|take snapshot))|File too large");

    private static final Pattern MISTAKE = Pattern.compile(String.join(
            "|",
            "\\AException in thread",
            "\\A# A fatal error",
            "(?i:internal error)",
            "(warm-up|rehearsal) failed",
            "will be tried again: .* is already replaced",
            "java\\.lang\\.\\w*Error\\b",
            "\\b(NullPointer|ClassCast|\\w*IndexOutOfBounds|ConcurrentModification|NoSuchElement|Arithmetic"
                    + "|UnsupportedOperation)Exception"));

    private static final int SHOWN_LINES = 6;

    private LogCheck() {}

    static List<Violation> of(List<Path> logs, List<Event.FullDisks> full) {
        return logs.stream()
                .flatMap(log -> recordsOf(log)
                        .filter(text -> MISTAKE.matcher(text).find()
                                || (ERROR.matcher(text).find()
                                        && full.stream().noneMatch(time -> explains(time, log, text))))
                        .map(text -> new Violation(
                                Violation.Promise.FINISHES,
                                log.getFileName() + " has "
                                        + text.lines().limit(SHOWN_LINES).toList())))
                .toList();
    }

    /** The Raft library rightly calls a failed write an error. The rest of that record is lost with the disk. */
    private static boolean explains(Event.FullDisks full, Path log, String record) {
        String[] words = record.split(" ", 3);
        return log.endsWith(full.node() + ".log")
                && FAILED_WRITE.matcher(record).find()
                && Instant.parse(words[0]).isAfter(full.from())
                && Instant.parse(words[0]).isBefore(full.until());
    }

    /** A kill can cut a character in two, which this decoding does not mind. */
    private static Stream<String> recordsOf(Path log) {
        return RECORD.splitAsStream(new String(Uncheck.get(() -> Files.readAllBytes(log)), StandardCharsets.UTF_8));
    }
}

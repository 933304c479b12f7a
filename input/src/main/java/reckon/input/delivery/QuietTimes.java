package reckon.input.delivery;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reckon.plan.Source.PinnedFile;

/**
 * How long this process has known recent files unchanged. A file's own time comes from another machine's clock, so it
 * shows only whether the file is recent.
 */
final class QuietTimes {
    /** Nothing in plain text marks its end, so a file that was written more recently than this may still grow. */
    private static final Duration QUIET = Duration.ofSeconds(3);

    /** A file that ends where a writer's buffer would is more likely to be unfinished. */
    private static final Duration QUIET_AFTER_A_BLOCK = Duration.ofSeconds(12);

    private static final int BLOCK_BYTES = 1 << 10;
    private static final Duration MOST_SKEW = Duration.ofMinutes(5);

    private record Version(String root, PinnedFile file, long writtenMillis) {}

    private static final Map<Version, Long> FIRST_SEEN_NANOS = new ConcurrentHashMap<>();

    private QuietTimes() {}

    /** Not above 0 if it has been quiet for long enough. */
    static long millisLeft(String root, PinnedFile file, long writtenMillis) {
        if (isOld(writtenMillis)) {
            return 0;
        }
        long seen = FIRST_SEEN_NANOS.computeIfAbsent(new Version(root, file, writtenMillis), _ -> System.nanoTime());
        Duration quiet = file.bytes() > 0 && file.bytes() % BLOCK_BYTES == 0 ? QUIET_AFTER_A_BLOCK : QUIET;
        return quiet.minusNanos(System.nanoTime() - seen).toMillis();
    }

    static void forgetOld() {
        FIRST_SEEN_NANOS.keySet().removeIf(version -> isOld(version.writtenMillis()));
    }

    private static boolean isOld(long writtenMillis) {
        return System.currentTimeMillis() - writtenMillis
                > MOST_SKEW.plus(QUIET_AFTER_A_BLOCK).toMillis();
    }
}

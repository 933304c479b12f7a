package reckon.cli;

import java.io.Console;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Shows a run's progress on standard error: one line that is redrawn on a terminal, else a line now and then. */
final class ProgressDisplay implements Consumer<JsonNode>, AutoCloseable {
    private static final int BAR_WIDTH = 20;
    private static final int LINE_WIDTH = 79;
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(2);
    private static final String CLEAR_LINE = "\r\033[K";

    private final boolean terminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private final long startNanos = System.nanoTime();
    private final Duration silence;
    private long nextLogNanos = startNanos;
    private boolean isDrawn;

    ProgressDisplay() {
        this(Duration.ZERO);
    }

    /** @param silence work that ends within it shows nothing */
    ProgressDisplay(Duration silence) {
        this.silence = silence;
    }

    @Override
    public void accept(JsonNode run) {
        show(
                run.path("progress").asDouble(0),
                run.path("waiting_for").asString(run.path("state").asString()));
    }

    /** @param progress from 0 to 1 */
    void show(double progress, String step) {
        long now = System.nanoTime();
        if (now - startNanos < silence.toNanos()) {
            return;
        }
        isDrawn = true;
        int filled = (int) (progress * BAR_WIDTH);
        String line = String.format(
                Locale.ROOT,
                "[%s%s] %3.0f%% %5.1f s  %s",
                "#".repeat(filled),
                ".".repeat(BAR_WIDTH - filled),
                progress * 100,
                (now - startNanos) / 1e9,
                Shown.line(step));
        if (terminal) {
            System.err.print(CLEAR_LINE + line.substring(0, Math.min(line.length(), LINE_WIDTH)));
        } else if (now - nextLogNanos >= 0) {
            System.err.println(line);
            nextLogNanos = now + LOG_INTERVAL.toNanos();
        }
    }

    @Override
    public void close() {
        if (terminal && isDrawn) {
            System.err.print(CLEAR_LINE);
        }
    }
}

package reckon.coordinator.commit;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.Majority;
import reckon.ledger.Command;
import reckon.ledger.Remake;
import reckon.plan.Receipt;
import reckon.plan.TaskReport.OutputFile;

/**
 * One leader's dealings with a committed run whose staged files are gone. It has the run made again, and after a failed
 * try looks and tries less and less often, since an operator may bring the files or the input back.
 */
final class LostFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LostFiles.class);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

    private final Majority majority;
    private final long term;
    private final Receipt run;
    private long pauseNanos = FIRST_PAUSE.toNanos();
    private long nextLookNanos = System.nanoTime();
    private volatile String lost = "";

    LostFiles(Majority majority, long term, Receipt run) {
        this.majority = majority;
        this.term = term;
        this.run = run;
    }

    static String describe(List<OutputFile> missing) {
        return "%d of its files are not in the warehouse's staging with their size, such as %s"
                .formatted(missing.size(), missing.getFirst().location());
    }

    boolean concerns(Receipt other) {
        return run.runId().equals(other.runId());
    }

    /** Whether to look for the files that the ledger names now. */
    boolean isWorthALook() {
        Optional<Remake> remake = majority.read(view -> view.remake(run.runId()));
        if (remake.equals(Optional.of(Remake.UNDER_WAY))) {
            nextLookNanos = System.nanoTime() + pauseNanos / 2;
            return false;
        }
        return (remake.isEmpty() && canBeMadeAgain()) || System.nanoTime() - nextLookNanos >= 0;
    }

    /** Blocks. */
    void found(List<OutputFile> missing) {
        lost = describe(missing);
        LOG.warn("Run {} is committed, and {}", run.key(), lost);
        nextLookNanos = System.nanoTime() + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
        majority.read(view -> view.execution(run.runId()))
                .ifPresent(execution -> majority.apply(new Command.MakeAgain(run.runId(), term, execution.number())));
    }

    /** For any thread. */
    Optional<String> obstacle() {
        Optional<Remake> remake = majority.read(view -> view.remake(run.runId()));
        if (remake.equals(Optional.of(Remake.UNDER_WAY))) {
            return Optional.of("run '%s' to be made again with the same numbers, since its staged files were lost"
                    .formatted(run.key()));
        }
        return remake.map(Remake::error)
                .or(() -> Optional.of("This ledger does not have its plan")
                        .filter(_ -> !lost.isEmpty() && !canBeMadeAgain()))
                .map(error ->
                        ("an operator: run '%s' has lost its staged files and could not be made again (%s). Bring its"
                                        + " files or its input back, or give it up with `reckon void %s`")
                                .formatted(run.key(), error, run.key()));
    }

    private boolean canBeMadeAgain() {
        return majority.read(view -> view.execution(run.runId())).isPresent();
    }
}

package reckon.commit;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import reckon.ledger.LedgerView;
import reckon.ledger.Remake;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Receipt;

/**
 * A committed run whose staged files are gone. The leader has it made again, and after a failed try looks and tries less
 * and less often, since an operator may bring the files or the input back.
 */
public record LostFiles(Receipt run, long pauseMillis, long nextLookMillis) {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

    static LostFiles of(Receipt run) {
        return new LostFiles(run, FIRST_PAUSE.toMillis(), 0);
    }

    static String describe(List<OutputFile> missing) {
        return "%d of its files are not in the warehouse's staging with their size, such as %s"
                .formatted(missing.size(), missing.getFirst().location());
    }

    LostFiles foundAt(long nowMillis) {
        return new LostFiles(run, Math.min(2 * pauseMillis, LONGEST_PAUSE.toMillis()), nowMillis + pauseMillis);
    }

    /** The pause after a try counts from its end. */
    LostFiles beingMadeAt(long nowMillis) {
        return new LostFiles(run, pauseMillis, nowMillis + pauseMillis / 2);
    }

    boolean isBeingMade(LedgerView view) {
        return view.remake(run.runId()).equals(Optional.of(Remake.UNDER_WAY));
    }

    /** Whether to look for the files that the ledger names now. */
    boolean isWorthALook(LedgerView view, long nowMillis) {
        return (view.remake(run.runId()).isEmpty() && canBeMadeAgain(view)) || nowMillis >= nextLookMillis;
    }

    Optional<String> obstacle(LedgerView view) {
        if (isBeingMade(view)) {
            return Optional.of("run '%s' to be made again with the same numbers, since its staged files were lost"
                    .formatted(run.key()));
        }
        return view.remake(run.runId())
                .map(Remake::error)
                .or(() -> Optional.of("This ledger does not have its plan").filter(_ -> !canBeMadeAgain(view)))
                .map(error ->
                        ("an operator: run '%s' has lost its staged files and could not be made again (%s). Bring its"
                                        + " files or its input back, or give it up with `reckon void %s`")
                                .formatted(run.key(), error, run.key()));
    }

    private boolean canBeMadeAgain(LedgerView view) {
        return view.execution(run.runId()).isPresent();
    }
}

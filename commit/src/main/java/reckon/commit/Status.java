package reckon.commit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.Token;

/**
 * What a {@link Committer} knows at one moment. It never changes, so any thread may read it.
 *
 * @param trouble how the warehouse fails
 * @param isFull whether it does so for lack of room
 * @param recorded the numbers that would outlast the loss of the ledger
 * @param recordedFailures the ids of the runs whose failure the warehouse has recorded
 * @param visibleAtMillis by id, the runs that this leader has seen become visible
 * @param lost the committed runs whose files were found missing
 * @param hasWorked whether this leader has tried once to publish what its predecessor left
 */
public record Status(
        Standing standing,
        @Nullable String trouble,
        boolean isFull,
        RecordedNumbers recorded,
        Set<String> recordedFailures,
        Map<String, Long> visibleAtMillis,
        List<LostFiles> lost,
        boolean hasWorked) {
    public static final String NO_ANSWER = "the warehouse does not answer";
    public static final Status UNKNOWN =
            new Status(new Standing.Unknown(), null, false, RecordedNumbers.NONE, Set.of(), Map.of(), List.of(), false);

    /** Whether the warehouse is known to be this ledger's, and neither ahead of it nor behind. */
    public boolean isInStep() {
        return standing instanceof Standing.InStep;
    }

    /** Whether the warehouse shows that the ledger has missed something. */
    public boolean isBehind() {
        return standing instanceof Standing.Behind behind && behind.isOutdated();
    }

    /** Whether the warehouse has been compared with the ledger, or has failed. */
    public boolean hasLooked() {
        return !(standing instanceof Standing.Unknown) || trouble != null;
    }

    /** What is wrong with the warehouse as a whole. */
    public Optional<String> problem() {
        return problemOf(standing, trouble);
    }

    static Optional<String> problemOf(Standing standing, @Nullable String trouble) {
        return switch (standing) {
            case Standing.Unknown _, Standing.InStep _ -> Optional.ofNullable(trouble);
            case Standing.Unseen unseen -> Optional.of(unseen.problem());
            case Standing.Behind behind -> Optional.of(behind.problem());
        };
    }

    /** Why some committed run does not become visible. */
    public Optional<String> obstacle(LedgerView view) {
        return problem()
                .or(() -> view.unpublished().stream()
                        .flatMap(run -> lossOf(run.receipt().runId(), view).stream())
                        .findFirst());
    }

    /** What holds up this run, or the one that it waits for in the end, if that is the warehouse or a loss of files. */
    public Optional<String> obstacleOf(Run run, LedgerView view) {
        Optional<Run> before = run.state() == Run.State.QUEUED ? view.runBefore(run) : view.commitBefore(run.id());
        return before.isPresent() ? obstacleOf(before.get(), view) : problem().or(() -> lossOf(run.id(), view));
    }

    private Optional<String> lossOf(String runId, LedgerView view) {
        return lost.stream()
                .filter(files -> files.run().runId().equals(runId))
                .findFirst()
                .flatMap(files -> files.obstacle(view));
    }

    public boolean owesRecordOf(Token revoked) {
        return !recordedFailures.contains(revoked.recordId());
    }
}

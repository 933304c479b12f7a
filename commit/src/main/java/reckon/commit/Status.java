package reckon.commit;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.ledger.LedgerView;
import reckon.ledger.Token;

/**
 * What a {@link Committer} knows at one moment. It never changes, so any thread may read it.
 *
 * @param trouble how the warehouse fails
 * @param isFull whether it does so for lack of room
 * @param recorded the numbers that would outlast the loss of the ledger
 * @param recordedFailures the ids of the runs whose failure the warehouse has recorded
 * @param visibleAtMillis by id, the runs that this leader has seen become visible
 * @param lost the committed run whose files were last found missing
 * @param hasWorked whether this leader has tried once to publish what its predecessor left
 */
public record Status(
        Standing standing,
        @Nullable String trouble,
        boolean isFull,
        RecordedNumbers recorded,
        Set<String> recordedFailures,
        Map<String, Long> visibleAtMillis,
        @Nullable LostFiles lost,
        boolean hasWorked) {
    public static final String NO_ANSWER = "the warehouse does not answer";
    public static final Status UNKNOWN =
            new Status(new Standing.Unknown(), null, false, RecordedNumbers.NONE, Set.of(), Map.of(), null, false);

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

    /** Why committed runs do not become visible. */
    public Optional<String> obstacle(LedgerView view) {
        return problem().or(() -> Optional.ofNullable(lost).flatMap(files -> files.obstacle(view)));
    }

    public boolean owesRecordOf(Token revoked) {
        return !recordedFailures.contains(revoked.recordId());
    }
}

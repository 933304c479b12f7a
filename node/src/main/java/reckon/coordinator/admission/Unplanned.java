package reckon.coordinator.admission;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Replanning;
import reckon.input.catalog.AdmittedListing;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.net.Sha256;
import reckon.plan.Json;
import reckon.plan.RunProfile;
import reckon.plan.StoredFormat;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.index.Declarations;

/**
 * A submission that cannot be bound yet, since an open run has still to publish the first of a table, a column or an index that it reads. It
 * takes its place in the queue as one that may read and write anything, and {@link Replanning} plans it at its turn.
 *
 * @param listing null in format 1, whose runs list their input at their turn
 */
public record Unplanned(PipelineRequest request, @Nullable AdmittedListing listing) {
    private static final StoredFormat FORMAT = new StoredFormat(2, 1);
    private static final String ANYTHING = "*/*/*.parquet";
    /** No run has this id, so the ledger never takes the plan for current. */
    private static final List<String> SEEN = List.of("");

    public static boolean is(Run run) {
        return run.isUnplanned();
    }

    /** It cannot know the columns of an index that it does not declare itself. */
    static boolean onlyReadsOneOf(List<String> indexes, PipelineRequest request) {
        return !indexes.isEmpty()
                && !Declarations.of(request.file(), request.sql())
                        .indexes()
                        .keySet()
                        .containsAll(indexes);
    }

    /** Binding has stopped at the first table that is missing, and a later statement may lack another. It blocks. */
    static List<String> publishedPathsOf(Submission submission) {
        PipelineRequest request = submission.request();
        var settings = new BindSettings(request.variables(), submission.time(), request.timeZone());
        return Binders.SHARED.sourcesOf(request.file(), request.sql(), settings).stream()
                .filter(spec -> spec.published() && !spec.readsClaims())
                .flatMap(spec -> spec.globs().stream())
                .distinct()
                .toList();
    }

    /** @param named the paths that it is known to read */
    static Command.Admit command(Submission submission, List<String> named, @Nullable AdmittedListing listing) {
        PipelineRequest request = submission.request();
        List<String> reads = Stream.concat(named.stream(), Stream.of(ANYTHING)).toList();
        return new Command.Admit(
                submission.key(),
                Sha256.of(Json.TEXT.writeValueAsString(
                        List.of(request.sql(), request.variables(), request.timeZone(), request.root()))),
                request.sql().toLowerCase(Locale.ROOT).contains("next_number"),
                submission.time().toEpochMilli(),
                submission.deadlineMillis(),
                FORMAT.pack(new Unplanned(request, listing)),
                new RunProfile(false, List.of(), reads, request.replaces()),
                SEEN);
    }

    public static Unplanned decode(byte[] plan) {
        return FORMAT.unpack(plan, Unplanned.class, "The run's request");
    }
}

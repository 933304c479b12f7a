package reckon.task;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * A repeated key is compared with hashes of every byte of a folder's files. Of the stages that scan one source, only one
 * need hash what it does not decode: of those that are sure to pass over all of it, the one that decodes the most.
 */
record Coverage(StagePlan plan, int source) {
    /** Whether the stage, which scans the source, must hash the bytes that it has no other use for. */
    boolean restsOn(Stage stage) {
        return !stage.onlySamples()
                && plan.stages().stream()
                        .filter(other -> other.source().orElse(-1) == source && passesOverAll(other))
                        .max(Comparator.comparingLong(this::decodedBytes).thenComparingInt(Stage::id))
                        .map(chosen -> chosen.id() == stage.id())
                        .orElse(true);
    }

    private boolean passesOverAll(Stage stage) {
        long pieces = stage.splits().stream()
                .flatMap(List::stream)
                .mapToLong(split -> split.endPiece() - split.firstPiece())
                .sum();
        long all = plan.sources().get(source).files().stream()
                .mapToLong(Source.PinnedFile::pieces)
                .sum();
        return pieces == all && !stage.onlySamples() && operators(stage).allMatch(Coverage::takesEveryRow);
    }

    /** A limit stops early, and so may a join whose other side is empty. */
    private static boolean takesEveryRow(Rel operator) {
        return operator instanceof Rel.Scan
                || operator instanceof Rel.Receive
                || operator instanceof Rel.Read
                || operator instanceof Rel.Filter
                || operator instanceof Rel.Sieve
                || operator instanceof Rel.Project
                || operator instanceof Rel.Aggregate
                || operator instanceof Rel.Dedup;
    }

    private long decodedBytes(Stage stage) {
        return operators(stage)
                .filter(Rel.Scan.class::isInstance)
                .flatMap(scan -> scan.columns().stream())
                .mapToLong(column -> plan.sources().get(source).storedBytes(column.name()))
                .sum();
    }

    private static Stream<Rel> operators(Stage stage) {
        return stage.steps().stream().flatMap(step -> step.body().operators());
    }
}

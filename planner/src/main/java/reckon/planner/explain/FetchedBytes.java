package reckon.planner.explain;

import java.util.List;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.planner.estimate.StoredShare;

/** What a plan's scans will read, of the input and of stored rows. Row groups that a filter rules out are not foreseen. */
final class FetchedBytes {
    private FetchedBytes() {}

    static long of(StagePlan plan) {
        double bytes = 0;
        for (Stage stage : plan.stages()) {
            bytes += stage.steps().stream()
                    .flatMap(step -> step.body().operators())
                    .mapToDouble(operator -> operator instanceof Rel.Scan scan
                            ? of(scan, plan.sources().get(scan.source()), stage.splits())
                            : 0)
                    .sum();
        }
        return Math.round(bytes);
    }

    private static double of(Rel.Scan scan, Source source, List<List<Split>> tasks) {
        StoredShare stored = new StoredShare(source);
        double needed = neededShare(scan, source);
        return tasks.stream()
                .flatMap(List::stream)
                .mapToDouble(split -> {
                    Source.PinnedFile file = source.files().get(split.file());
                    double whole =
                            stored.has(split.file()) ? stored.bytesOf(split.file()) : needed * (double) file.bytes();
                    return whole * (split.endPiece() - split.firstPiece()) / Math.max(1, file.pieces());
                })
                .sum();
    }

    private static double neededShare(Rel.Scan scan, Source source) {
        if (!source.spec().format().isColumnar()) {
            return 1;
        }
        double all =
                source.files().stream().mapToDouble(Source.PinnedFile::bytes).sum();
        double needed = scan.columns().stream()
                .mapToDouble(column -> source.storedBytes(column.name()))
                .sum();
        return Math.min(1, needed / Math.max(1, all));
    }
}

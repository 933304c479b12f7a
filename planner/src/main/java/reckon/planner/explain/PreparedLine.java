package reckon.planner.explain;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StableScan;
import reckon.planner.ExprText;

/**
 * What {@code prepare} stores of one source.
 *
 * @param filter which rows, if not all
 * @param first the filter by which they are sorted, if one has to wait for a dedup or a window
 * @param whyNot null if it stores any
 */
public record PreparedLine(
        String source,
        List<String> columns,
        @Nullable String filter,
        @Nullable String first,
        @Nullable String whyNot) {
    /** @param source with its stable scan, if it can have one */
    public static PreparedLine of(Source source) {
        StableScan stable = source.stable();
        String paths = String.join(", ", source.spec().globs());
        return new PreparedLine(
                switch (source.spec()) {
                    case SourceSpec.Rejects _ -> "rejects of " + paths;
                    case SourceSpec.Published _ -> "published/" + paths;
                    case SourceSpec.Claimed _ -> "claims of " + paths.substring(SourceSpec.Claimed.ROOT.length());
                    case SourceSpec.Files _, SourceSpec.Table _, SourceSpec.TableFiles _ -> paths;
                },
                stable == null ? List.of() : Lists.map(stable.columns(), Column::name),
                stable == null || !stable.dropsRows() ? null : ExprText.of(stable.filter()),
                Optional.ofNullable(stable)
                        .map(StableScan::late)
                        .map(late -> ExprText.of(late.filter()))
                        .orElse(null),
                whyNot(source));
    }

    private static @Nullable String whyNot(Source source) {
        StableScan stable = source.stable();
        if (source.spec().published()) {
            return "earlier runs can change until this one has its turn";
        }
        if (source.spec() instanceof SourceSpec.Table) {
            return "the rows of an Iceberg table's file depend on other files";
        }
        if (source.files().stream().anyMatch(file -> !file.holders().isEmpty())) {
            return "it lies on the workers' own disks";
        }
        if (stable == null) {
            return "the plan is naive, or lacks move-filters or prune-columns";
        }
        if (stable.columns().isEmpty()) {
            return "no result depends on it";
        }
        return stable.dropsRows()
                        || stable.late() != null
                        || !source.spec().format().isColumnar()
                ? null
                : "no filter can drop a row without seeing other files, so a copy would be no quicker to read";
    }

    String text() {
        return whyNot != null
                ? "no: " + whyNot
                : "%s of %s%s"
                        .formatted(
                                String.join(", ", columns),
                                filter == null ? "all rows" : "rows where " + filter,
                                first == null ? "" : ", sorted for the later filter " + first);
    }
}

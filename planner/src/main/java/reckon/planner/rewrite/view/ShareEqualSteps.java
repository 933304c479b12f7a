package reckon.planner.rewrite.view;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Rule;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.Renaming;

/**
 * Computes once an aggregate, dedup or window that is written in several places. It runs after filters and columns have
 * moved, so no reader pays for rows that only another needs. Two draws of random values or of numbers are never equal.
 */
public final class ShareEqualSteps {
    private final Map<Rel, Integer> occurrences = new HashMap<>();
    private final Map<Rel, Rel.Read> shared = new HashMap<>();

    private ShareEqualSteps() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        ShareEqualSteps sharing = new ShareEqualSteps();
        pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .filter(ShareEqualSteps::isWorthSharing)
                .forEach(rel -> sharing.occurrences.merge(shape(rel), 1, Integer::sum));
        return context.mapSteps(pipeline, sharing::share);
    }

    private Rel share(Rel rel, Context.Site site) {
        if (!isWorthSharing(rel) || occurrences.getOrDefault(shape(rel), 0) < 2) {
            return rel.mapInputs(input -> share(input, site));
        }
        Rel.Read first = shared.get(shape(rel));
        if (first == null) {
            first = site.share(rel, "shared");
            shared.put(shape(rel), first);
            site.applied(Rule.SHARE_EQUAL_STEPS, first.step() + " is written more than once and computed once");
        }
        return new Rel.Read(first.step(), rel.columns(), first.origins());
    }

    private static boolean isWorthSharing(Rel rel) {
        return (rel instanceof Rel.Aggregate || rel instanceof Rel.Dedup || rel instanceof Rel.Window)
                && rel.operators().noneMatch(below -> below instanceof Rel.Numbering || Rels.makesChoice(below));
    }

    /** The operator with its columns numbered in the order met. Names count only where they pick a field. */
    private static Rel shape(Rel rel) {
        Set<Column> named = rel.operators()
                .flatMap(below -> below instanceof Rel.Opaque opaque
                        ? opaque.tables().stream()
                        : Stream.of(below).filter(Rel.Scan.class::isInstance))
                .flatMap(table -> table.columns().stream())
                .collect(Collectors.toSet());
        ColumnFactory numbers = new ColumnFactory(0);
        return Renaming.remembering(
                        column -> numbers.create(named.contains(column) ? column.name() : "", column.type()))
                .tree(rel);
    }
}

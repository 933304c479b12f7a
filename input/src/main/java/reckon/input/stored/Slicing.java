package reckon.input.stored;

import java.util.List;
import java.util.Optional;
import reckon.columns.RowFilters;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.ShelfHints;
import reckon.plan.StableScan;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * How a stage sends a source's stored rows on, if it does nothing else with them. Rows that are regrouped so lie in {@link
 * ShelfHints#SLICES} slices by the hash of their keys, and a partition of the stage's edge is a run of slices.
 *
 * @param columns of the stable scan, in the edge's order
 */
public record Slicing(List<String> columns, List<String> keys) {
    /** The group of a source's regrouped bundles. */
    record SlicesOf(Name rows) {}

    record Slice(Name slicing, int number) {}

    /** Empty unless the stage's only edge is hashed, and gets the very rows of a stable scan. */
    public static Optional<Slicing> of(StagePlan plan, Stage stage) {
        if (stage.steps().size() != 1
                || stage.steps().getFirst().sinks().size() != 1
                || !(stage.steps().getFirst().sinks().getFirst() instanceof Stage.Sink.Send(int id))
                || !(plan.edges().get(id).routing() instanceof Edge.Routing.Hash(List<Column> keys))
                || keys.isEmpty()) {
            return Optional.empty();
        }
        List<Column> sent = plan.edges().get(id).columns();
        return storedNames(plan, stage.steps().getFirst().body(), sent)
                .filter(names -> names.equals(Lists.distinct(names)))
                .map(names -> new Slicing(names, Lists.map(keys, key -> names.get(sent.indexOf(key)))));
    }

    /** Of the first stage that has one and scans the source. */
    public static Optional<Slicing> ofSource(StagePlan plan, int source) {
        return plan.stages().stream()
                .filter(stage -> stage.source().orElse(-1) == source)
                .flatMap(stage -> of(plan, stage).stream())
                .findFirst();
    }

    /** Also empty if a slice would have rows of two partitions. */
    public static Optional<Slicing> ofEvenRuns(StagePlan plan, Stage stage) {
        return of(plan, stage)
                .filter(_ -> plan.edges().stream()
                        .allMatch(edge -> edge.producer() != stage.id() || ShelfHints.SLICES % edge.partitions() == 0));
    }

    private static Optional<List<String>> storedNames(StagePlan plan, Rel rel, List<Column> columns) {
        if (rel instanceof Rel.Project project && project.assignments().stream().allMatch(Assignment::isRename)) {
            return storedNames(plan, project.input(), Lists.map(columns, column -> originOf(column, project)));
        }
        Rel below = rel instanceof Rel.Filter filter ? filter.input() : rel;
        List<Expr> terms = rel instanceof Rel.Filter filter ? filter.predicate().conjuncts() : List.of();
        return below instanceof Rel.Scan scan && isStable(plan, scan, terms)
                ? Optional.of(Lists.map(columns, Column::name))
                : Optional.empty();
    }

    private static Column originOf(Column column, Rel.Project project) {
        return project.assignments()
                .get(project.columns().indexOf(column))
                .value()
                .reads()
                .getFirst();
    }

    /** Stored rows have passed only those terms that a scan can test. */
    private static boolean isStable(StagePlan plan, Rel.Scan scan, List<Expr> terms) {
        StableScan stable = plan.sources().get(scan.source()).stable();
        return stable != null
                && terms.equals(stable.dropsRows() ? stable.termsOver(scan.columns()) : List.of())
                && terms.stream().allMatch(term -> RowFilters.compile(term).isPresent());
    }

    static Name groupOf(Shelf shelf, RowNames rows) {
        return shelf.name(new SlicesOf(rows.group()));
    }

    /** It is the same in every bundle. */
    static Name nameOf(Shelf shelf, Name slicing, int slice) {
        return shelf.name(new Slice(slicing, slice));
    }
}

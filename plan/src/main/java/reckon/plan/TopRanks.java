package reckon.plan;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A filter that keeps only the first ranks of a window. A row that has as many rows strictly before it fails the filter,
 * and changes no result of a row that passes. So it can be dropped anywhere below.
 */
public record TopRanks(Rel.Window window, WindowCall call, long count) {
    private static final Set<Expr.Comparison> BOUNDING =
            Set.of(Expr.Comparison.EQUAL, Expr.Comparison.LESS, Expr.Comparison.LESS_OR_EQUAL);

    public static Optional<TopRanks> of(Rel.Filter filter) {
        return filter.predicate().conjuncts().stream()
                .flatMap(term -> term
                                        instanceof
                                        Expr.Compare(
                                                Expr.Comparison comparison,
                                                Expr.Ref rank,
                                                Expr.Literal(Type _, String text))
                                && BOUNDING.contains(comparison)
                                && text != null
                                && text.matches("[1-9][0-9]{0,8}")
                        ? of(filter.input(), rank.column(), Long.parseLong(text)).stream()
                        : Stream.empty())
                .findFirst();
    }

    private static Optional<TopRanks> of(Rel rel, Column rank, long count) {
        if (rel instanceof Rel.Project project && project.assignments().stream().allMatch(Assignment::isRename)) {
            Expr origin =
                    project.assignments().get(project.columns().indexOf(rank)).value();
            return of(project.input(), origin.reads().getFirst(), count);
        }
        return rel instanceof Rel.Window window
                        && !window.orderBy().isEmpty()
                        && window.calls().stream().allMatch(TopRanks::countsRowsBefore)
                ? window.calls().stream()
                        .filter(call -> call.result().equals(rank))
                        .findFirst()
                        .map(call -> new TopRanks(window, call, count))
                : Optional.empty();
    }

    private static boolean countsRowsBefore(WindowCall call) {
        return (call.function().equals("rank") || call.function().equals("row_number"))
                && call.call().orderBy().isEmpty();
    }
}

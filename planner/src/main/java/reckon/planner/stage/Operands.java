package reckon.planner.stage;

import java.util.List;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;

/** What one operator evaluates, without the operators below it. */
public final class Operands {
    private Operands() {}

    static boolean makesChoice(Rel operator) {
        return (operator instanceof Rel.Opaque opaque && opaque.makesChoice())
                || of(operator).anyMatch(Expr::makesChoice);
    }

    /** The columns of its inputs that it looks at, as opposed to passing them on. */
    static Stream<Column> columns(Rel operator) {
        return of(operator).flatMap(expression -> expression.reads().stream());
    }

    public static Stream<Expr> of(Rel operator) {
        return switch (operator) {
            case Rel.Scan _, Rel.Read _, Rel.Receive _ -> Stream.of();
            case Rel.Values r -> r.rows().stream().flatMap(List::stream);
            case Rel.Filter r -> Stream.of(r.predicate());
            case Rel.Project r -> r.assignments().stream().map(Assignment::value);
            case Rel.Unnest r -> r.lists().stream().map(Assignment::value);
            case Rel.Join r ->
                Stream.concat(
                        Stream.of(r.condition()),
                        r.keys().stream().flatMap(key -> refs(List.of(key.left(), key.right()))));
            case Rel.Aggregate r ->
                Stream.concat(refs(r.keys()), r.calls().stream().flatMap(Operands::ofCall));
            case Rel.Window r ->
                Stream.concat(
                        refs(Lists.join(r.keys(), SortKey.columnsOf(r.orderBy()), r.ties())),
                        r.calls().stream().flatMap(Operands::ofWindowCall));
            case Rel.Dedup r -> refs(Lists.join(r.keys(), SortKey.columnsOf(r.orderBy()), r.ties()));
            case Rel.Limit r -> refs(Lists.join(SortKey.columnsOf(r.orderBy()), r.ties()));
            case Rel.Numbering r -> refs(List.of(r.series(), r.ordinal()));
            case Rel.Lookup r -> refs(r.leftKeys());
            case Rel.SieveBits r -> refs(r.keys());
            case Rel.Sieve r -> refs(Lists.join(r.keys(), r.bits().columns()));
            case Rel.AssignRange r ->
                refs(Lists.join(SortKey.columnsOf(r.order()), r.cuts().columns()));
            case Rel.Sample r -> refs(r.keys().isEmpty() ? r.input().columns() : r.keys());
            case Rel.Union _, Rel.Opaque _ -> operator.inputs().stream().flatMap(input -> refs(input.columns()));
        };
    }

    private static Stream<Expr> ofWindowCall(WindowCall call) {
        return Stream.concat(
                ofCall(call.call()),
                Stream.of(call.frame().start(), call.frame().end())
                        .flatMap(bound -> Stream.ofNullable(bound.offset())));
    }

    private static Stream<Expr> ofCall(AggregateCall call) {
        return Stream.concat(
                Lists.join(call.arguments(), List.of(call.filter())).stream(), refs(SortKey.columnsOf(call.orderBy())));
    }

    private static Stream<Expr> refs(List<Column> columns) {
        return columns.stream().map(Column::ref);
    }
}

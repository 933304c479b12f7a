package reckon.planner.rewrite.column;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.Rels;

/** Replaces columns wherever operators define or read them. The origins of a Read belong to another step, and stay. */
public record Renaming(UnaryOperator<Column> map) {
    /** Calls {@code create} once for each column, when it is first met. */
    public static Renaming remembering(UnaryOperator<Column> create) {
        Map<Column, Column> seen = new HashMap<>();
        return new Renaming(column -> seen.computeIfAbsent(column, create));
    }

    /** From the columns of a projection that only renames to those of its input. */
    public static Renaming below(Rel.Project project) {
        UnaryOperator<Expr> inline = Rels.inlining(project.assignments());
        return new Renaming(column -> inline.apply(column.ref()).reads().getFirst());
    }

    public Rel tree(Rel rel) {
        return Rels.bottomUp(rel, this::operator);
    }

    /** Leaves the inputs as they are. */
    public Rel operator(Rel rel) {
        return switch (rel) {
            case Rel.Scan r -> new Rel.Scan(r.source(), columns(r.columns()));
            case Rel.Values r -> new Rel.Values(columns(r.columns()), r.rows());
            case Rel.Read r -> new Rel.Read(r.step(), columns(r.columns()), r.origins());
            case Rel.Receive r -> new Rel.Receive(r.edge(), columns(r.columns()));
            case Rel.Filter r -> new Rel.Filter(r.input(), expr(r.predicate()));
            case Rel.Project r -> new Rel.Project(r.input(), assignments(r.assignments()));
            case Rel.Unnest r -> new Rel.Unnest(r.input(), assignments(r.lists()));
            case Rel.Join r -> join(r);
            case Rel.Aggregate r ->
                new Rel.Aggregate(
                        r.input(),
                        columns(r.keys()),
                        r.calls().stream().map(this::call).toList());
            case Rel.Window r ->
                new Rel.Window(
                        r.input(),
                        columns(r.keys()),
                        order(r.orderBy()),
                        columns(r.ties()),
                        r.calls().stream().map(this::call).toList());
            case Rel.Dedup r -> new Rel.Dedup(r.input(), columns(r.keys()), order(r.orderBy()), columns(r.ties()));
            case Rel.Limit r -> new Rel.Limit(r.input(), order(r.orderBy()), columns(r.ties()), r.count(), r.offset());
            case Rel.Union r -> new Rel.Union(r.branches(), columns(r.columns()));
            case Rel.Numbering r ->
                new Rel.Numbering(
                        r.input(), r.id(), map.apply(r.series()), map.apply(r.ordinal()), map.apply(r.result()));
            case Rel.Opaque r ->
                new Rel.Opaque(r.sql(), r.names(), r.tables(), columns(r.columns()), r.makesChoice(), r.reason());
            case Rel.SieveBits r -> new Rel.SieveBits(r.input(), columns(r.keys()), map.apply(r.bits()), r.shape());
            case Rel.Sieve r -> new Rel.Sieve(r.input(), columns(r.keys()), r.bits(), r.shape());
            case Rel.Lookup r ->
                new Rel.Lookup(
                        r.input(),
                        r.source(),
                        Lists.map(
                                r.keys(), key -> new Rel.JoinKey(map.apply(key.left()), map.apply(key.right()), false)),
                        columns(r.found()),
                        r.once());
            case Rel.AssignRange r -> new Rel.AssignRange(r.input(), order(r.order()), r.cuts(), map.apply(r.range()));
            case Rel.Sample r -> r;
        };
    }

    public List<Column> columns(List<Column> columns) {
        return columns.stream().map(map).toList();
    }

    public Expr expr(Expr expr) {
        return expr.substitute(column -> map.apply(column).ref());
    }

    private Rel join(Rel.Join join) {
        List<Rel.JoinKey> keys = join.keys().stream()
                .map(key -> new Rel.JoinKey(map.apply(key.left()), map.apply(key.right()), key.nullsEqual()))
                .toList();
        Column mark = join.mark();
        return new Rel.Join(
                join.kind(),
                join.left(),
                join.right(),
                keys,
                expr(join.condition()),
                mark == null ? null : map.apply(mark));
    }

    private List<Assignment> assignments(List<Assignment> assignments) {
        return assignments.stream()
                .map(assignment -> new Assignment(map.apply(assignment.column()), expr(assignment.value())))
                .toList();
    }

    private List<SortKey> order(List<SortKey> order) {
        return order.stream()
                .map(key -> new SortKey(map.apply(key.column()), key.descending(), key.nullsFirst()))
                .toList();
    }

    private AggregateCall call(AggregateCall call) {
        return new AggregateCall(
                map.apply(call.result()),
                call.function(),
                call.arguments().stream().map(this::expr).toList(),
                call.distinct(),
                expr(call.filter()),
                order(call.orderBy()));
    }

    private WindowCall call(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        return new WindowCall(
                call(call.call()),
                new WindowCall.Frame(frame.unit(), bound(frame.start()), bound(frame.end()), frame.exclusion()),
                call.ignoreNulls());
    }

    private WindowCall.Bound bound(WindowCall.Bound bound) {
        Expr offset = bound.offset();
        return offset == null ? bound : new WindowCall.Bound(bound.kind(), expr(offset));
    }
}

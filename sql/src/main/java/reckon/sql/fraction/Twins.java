package reckon.sql.fraction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * Gives each DOUBLE that is made of exact numbers a hidden twin column with its fraction. Roundings, casts, comparisons and
 * keys read the twin. What has none is reported where it is so used, and {@link UnusedTwins} drops those that nothing reads.
 *
 * <pre>
 * Project(round(gross - net, 2)) on Project(net := gross / 1.2)
 *   =>  Project(exact round(gross - twin, 2)) on Project(net := gross / 1.2, twin := fraction of gross / 1.2)
 * </pre>
 */
public final class Twins {
    private final TwinColumns columns;
    private final BiFunction<Rel.Opaque, Function<Column, Origin>, List<Origin>> wholes;

    /**
     * @param fold computes the constants that have waited for their fractions to be read
     * @param wholes gives the origins of the results of a statement that runs whole, from those of its inputs
     */
    public Twins(
            ColumnFactory factory,
            UnaryOperator<Expr> fold,
            Use.Listener listener,
            BiFunction<Rel.Opaque, Function<Column, Origin>, List<Origin>> wholes) {
        this.columns = new TwinColumns(factory, fold, listener);
        this.wholes = wholes;
    }

    /** Of a column that is scanned. Without it, it is a true DOUBLE. */
    public void declare(Column column, Origin origin) {
        columns.declare(column, origin);
    }

    public Origin originOf(Column column) {
        return columns.of(column).origin();
    }

    /** The column that stands for this one, once its operator has been carried. */
    public Column current(Column column) {
        return columns.current(column);
    }

    /** The columns that this order of rows comes to, once their operator has been carried. */
    public List<SortKey> current(List<SortKey> order) {
        return TwinColumns.sorted(
                order,
                column -> originOf(column).isQuotient()
                                && originOf(column) != Origin.MIXED
                                && !columns.sortsAsItIs(column)
                        ? columns.twinOf(column).orElse(current(column))
                        : current(column));
    }

    public UnusedTwins unused() {
        return new UnusedTwins(columns::isAdded);
    }

    /** Takes each step before its readers. */
    public Rel carry(Rel written) {
        Rel rel = written.mapInputs(this::carry);
        TwinColumns.Computed before = columns.computed();
        return switch (rel) {
            case Rel.Project r -> project(r);
            case Rel.Filter r ->
                new Rel.Filter(r.input(), columns.of(r.predicate()).expr());
            case Rel.Read r -> read(r);
            case Rel.Values r -> values(r);
            case Rel.Union r -> union(r, written.inputs());
            case Rel.Join r -> join(r);
            case Rel.Aggregate r -> new TwinCalls(columns, r.input()).aggregate(r);
            case Rel.Window r -> new TwinCalls(columns, r.input()).window(r);
            case Rel.Dedup r -> {
                List<Column> keys = Lists.distinct(Lists.map(r.keys(), before::key));
                List<SortKey> order = before.order(r.orderBy());
                yield new Rel.Dedup(before.above(r.input()), keys, order, r.ties());
            }
            case Rel.Limit r -> {
                List<SortKey> order = before.order(r.orderBy());
                yield new Rel.Limit(before.above(r.input()), order, r.ties(), r.count(), r.offset());
            }
            case Rel.Unnest r -> new Rel.Unnest(r.input(), Lists.map(r.lists(), this::elements));
            case Rel.Opaque r -> {
                List<Origin> origins = wholes.apply(r, column -> originOf(column));
                if (origins.isEmpty()) {
                    // DuckDB has computed the arguments of a table function, so only their digits are left.
                    Origin ofArguments = Origin.mayBeCutOff(r.sql()) ? Origin.LOST : Origin.GIVEN;
                    r.columns().forEach(column -> declare(column, ofArguments));
                }
                IntStream.range(0, origins.size())
                        .forEach(i -> declare(r.columns().get(i), origins.get(i)));
                yield r;
            }
            case Rel.Scan _, Rel.Numbering _ -> rel;
            case Rel.Lookup _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _, Rel.Sieve _, Rel.SieveBits _ ->
                throw new IllegalArgumentException(
                        "only the planner makes " + rel.getClass().getSimpleName());
        };
    }

    private Rel project(Rel.Project project) {
        List<Assignment> assignments = new ArrayList<>();
        List<Assignment> twins = new ArrayList<>();
        for (Assignment assignment : project.assignments()) {
            Column column = assignment.column();
            if (assignment.isKept()) {
                assignments.add(Assignment.keep(current(column)));
                columns.twinOf(column).map(Assignment::keep).ifPresent(twins::add);
            } else {
                Value value = columns.of(assignment.value());
                assignments.add(new Assignment(column, value.expr()));
                twins.addAll(columns.define(column, value));
            }
        }
        return new Rel.Project(project.input(), Lists.join(assignments, twins));
    }

    private Rel read(Rel.Read read) {
        List<Column> copies = new ArrayList<>(read.columns());
        List<Column> origins = new ArrayList<>(Lists.map(read.origins(), this::current));
        for (int i = 0; i < read.columns().size(); i++) {
            Column copy = copies.get(i);
            Column origin = read.origins().get(i);
            declare(copy, originOf(origin));
            if (columns.isNarrow(origin.ref())) {
                columns.declareNarrow(copy);
            }
            columns.twinOf(origin).ifPresent(twin -> {
                copies.add(columns.declareTwin(copy, copy, originOf(origin)));
                origins.add(twin);
            });
        }
        return new Rel.Read(read.step(), List.copyOf(copies), List.copyOf(origins));
    }

    private Rel values(Rel.Values values) {
        List<List<Value>> cells = Lists.map(values.rows(), row -> Lists.map(row, columns::of));
        List<Column> all = new ArrayList<>(values.columns());
        List<Integer> twinned = unite(all, cells);
        return new Rel.Values(
                List.copyOf(all),
                Lists.map(
                        cells,
                        row -> Lists.join(
                                Lists.map(row, Value::expr),
                                Lists.map(twinned, i -> row.get(i).twin()))));
    }

    private Rel union(Rel.Union union, List<Rel> written) {
        List<List<Value>> cells = Lists.map(written, branch -> Lists.map(branch.columns(), columns::of));
        List<Column> all = new ArrayList<>(union.columns());
        List<Integer> twinned = unite(all, cells);
        List<Rel> branches = new ArrayList<>();
        for (Rel branch : union.branches()) {
            List<Value> row = cells.get(branches.size());
            List<Column> shown = Lists.map(written.get(branches.size()).columns(), this::current);
            List<Assignment> twins = Lists.map(
                    twinned,
                    i -> new Assignment(
                            columns.add("fraction", Type.VARCHAR), row.get(i).twin()));
            branches.add(
                    twins.isEmpty() && shown.equals(branch.columns())
                            ? branch
                            : new Rel.Project(branch, Lists.join(Lists.map(shown, Assignment::keep), twins)));
        }
        return new Rel.Union(List.copyOf(branches), List.copyOf(all));
    }

    /**
     * Declares the columns that have these rows, and appends their twins.
     *
     * @return the positions of those that have got one
     */
    private List<Integer> unite(List<Column> all, List<List<Value>> rows) {
        List<Integer> twinned = new ArrayList<>();
        for (int i : IntStream.range(0, all.size()).toArray()) {
            Column column = all.get(i);
            Origin origin = Origin.chosen(Lists.map(rows, row -> row.get(i).origin()), column.type());
            declare(column, origin);
            if (column.type().equals(Type.DOUBLE) && origin.hasFraction()) {
                all.add(columns.declareTwin(column, column, origin));
                twinned.add(i);
            }
        }
        return twinned;
    }

    private Rel join(Rel.Join join) {
        TwinColumns.Computed left = columns.computed();
        TwinColumns.Computed right = columns.computed();
        List<Rel.JoinKey> keys = new ArrayList<>();
        for (Rel.JoinKey key : join.keys()) {
            List<Value> sides = List.of(columns.of(key.left()), columns.of(key.right()));
            List<Expr> compared = Lists.map(sides, columns.values().comparesKeys(sides) ? Value::key : Value::expr);
            keys.add(new Rel.JoinKey(
                    left.column(compared.getFirst()), right.column(compared.getLast()), key.nullsEqual()));
        }
        return new Rel.Join(
                join.kind(),
                left.above(join.left()),
                right.above(join.right()),
                List.copyOf(keys),
                columns.of(join.condition()).expr(),
                join.mark());
    }

    private Assignment elements(Assignment list) {
        Value value = columns.of(list.value());
        declare(list.column(), Origin.after("unnest", List.of(value)));
        return new Assignment(list.column(), value.expr());
    }
}

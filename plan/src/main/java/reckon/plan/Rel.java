package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator over multisets of rows. Operators form a tree; rows are shared only through a {@link Read} of a named
 * step. In a pipeline an operator sees all rows, and in a stage it sees those of one task.
 *
 * <p>Where SQL leaves a choice, an operator has {@code ties}: columns that extend its order, ascending with NULLs last.
 * The front end leaves them empty and the planner fills them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Rel {
    /** Some columns of a {@link Source}, matched by name. In a stage, the rows of the task's splits. */
    record Scan(int source, List<Column> columns) implements Rel {}

    /** Constant rows; there may be none. */
    record Values(List<Column> columns, List<List<Expr>> rows) implements Rel {}

    /** The rows of an earlier step: its column {@code origins[i]} under the new id {@code columns[i]}. */
    record Read(String step, List<Column> columns, List<Column> origins) implements Rel {
        /** Each column with the step's column that it stands for. */
        public List<Assignment> assignments() {
            return Assignment.pairs(columns, origins);
        }
    }

    record Filter(Rel input, Expr predicate) implements Rel {}

    /** Exactly the assigned columns, of which there is at least one. */
    record Project(Rel input, List<Assignment> assignments) implements Rel {
        /** Exactly these columns, in this order. */
        public static Project keep(Rel input, List<Column> columns) {
            return new Project(input, Lists.map(columns, Assignment::keep));
        }

        /** The input's columns, then more. */
        public static Rel extend(Rel input, List<Assignment> more) {
            return more.isEmpty()
                    ? input
                    : new Project(input, Lists.join(Lists.map(input.columns(), Assignment::keep), more));
        }
    }

    /**
     * Two rows match when all keys are equal and the condition is true. In a stage the right side is the one held in
     * memory.
     *
     * @param mark only for {@link JoinKind#MARK}
     */
    record Join(
            JoinKind kind,
            Rel left,
            Rel right,
            List<JoinKey> keys,
            Expr condition,
            @Nullable Column mark) implements Rel {
        public List<Column> leftKeys() {
            return keys.stream().map(JoinKey::left).toList();
        }

        public List<Column> rightKeys() {
            return keys.stream().map(JoinKey::right).toList();
        }
    }

    /** The keys, then the results. Without keys there is exactly one row; without calls it is DISTINCT. */
    record Aggregate(Rel input, List<Column> keys, List<AggregateCall> calls) implements Rel {}

    /** The input, then the results. Peers are equal on {@code orderBy}; {@code ties} only order them. */
    record Window(Rel input, List<Column> keys, List<SortKey> orderBy, List<Column> ties, List<WindowCall> calls)
            implements Rel {}

    /** The first row of each key. */
    record Dedup(Rel input, List<Column> keys, List<SortKey> orderBy, List<Column> ties) implements Rel {}

    /** UNION ALL. Each input has exactly these columns' types, by position. */
    record Union(List<Rel> branches, List<Column> columns) implements Rel {}

    /** Up to {@code count} rows of the order, after the first {@code offset}. */
    record Limit(Rel input, List<SortKey> orderBy, List<Column> ties, long count, long offset) implements Rel {}

    /** The input, then one element of each list, side by side. Shorter lists are padded with NULL. */
    record Unnest(Rel input, List<Assignment> lists) implements Rel {}

    /**
     * The input, then {@code next_number(series, ordinal)}.
     *
     * @param id tells the pipeline's calls of next_number apart
     */
    record Numbering(Rel input, int id, Column series, Column ordinal, Column result) implements Rel {}

    /**
     * A query that runs whole on one worker. It reads {@code tables[i]} as {@code names[i]}, by column names, and its
     * result is matched to the columns by position. Without tables it is a generator such as {@code range(10)}.
     *
     * @param reason why it cannot be distributed, for explain
     */
    record Opaque(
            String sql, List<String> names, List<Rel> tables, List<Column> columns, boolean makesChoice, String reason)
            implements Rel {}

    /** A compact summary of the input's keys for a {@link Sieve}: one BLOB row a task. */
    record SieveBits(Rel input, List<Column> keys, Column bits, SieveShape shape) implements Rel {}

    /**
     * Keeps every row whose keys, NULLs included, are in the summary, and a few others. In stages, the
     * {@link SieveBits} run on rows hashed by exactly their keys, and each sieve receives all of their rows.
     *
     * @param bits those rows, or the keys themselves if the shape is {@link SieveShape#LISTED}
     */
    record Sieve(Rel input, List<Column> keys, Rel bits, SieveShape shape) implements Rel {}

    /**
     * A LEFT JOIN with a source of claims, of which it reads only what could match.
     *
     * @param keys each with one of {@code found} on its right
     * @param found fields of the source, by name
     * @param once whether a row gets at most one claim. Then it finds only the keys.
     */
    record Lookup(Rel input, int source, List<JoinKey> keys, List<Column> found, boolean once) implements Rel {
        public List<Column> leftKeys() {
            return keys.stream().map(JoinKey::left).toList();
        }
    }

    /** The task's rows from an edge, with the edge's columns by position. Only in stages. */
    record Receive(int edge, List<Column> columns) implements Rel {}

    /**
     * The input, then the INTEGER count of cuts that sort before or with the row. Only in stages.
     *
     * @param cuts rows of the order's types by position, in any order
     */
    record AssignRange(Rel input, List<SortKey> order, Rel cuts, Column range) implements Rel {}

    /**
     * Each row with the chance {@code fraction}, decided by a hash of the whole row, so that every attempt takes the
     * same rows. Only in stages.
     *
     * @param keys if there are any, the hash is of these alone, so that every task takes all rows of the same keys
     */
    record Sample(Rel input, List<Column> keys, double fraction) implements Rel {}

    enum JoinKind {
        INNER,
        LEFT,
        FULL,
        /** The left rows that have a match. */
        SEMI,
        /** The left rows that have none. */
        ANTI,
        /** The left rows and a mark: the OR, with NULLs, of the match test over all right rows. IN and EXISTS. */
        MARK,
        /** LEFT, but it fails when a row has two matches. A scalar subquery. */
        SINGLE
    }

    /** Both columns have one type. */
    record JoinKey(Column left, Column right, boolean nullsEqual) {
        /** Pairs the columns by position. */
        public static List<JoinKey> pairs(List<Column> left, List<Column> right, boolean nullsEqual) {
            return IntStream.range(0, left.size())
                    .mapToObj(i -> new JoinKey(left.get(i), right.get(i), nullsEqual))
                    .toList();
        }

        /** For the join with its sides exchanged. */
        public JoinKey swapped() {
            return new JoinKey(right, left, nullsEqual);
        }

        public Expr.Compare equality() {
            return new Expr.Compare(
                    nullsEqual ? Expr.Comparison.NOT_DISTINCT : Expr.Comparison.EQUAL, left.ref(), right.ref());
        }
    }

    default List<Column> columns() {
        return switch (this) {
            case Filter r -> r.input().columns();
            case Dedup r -> r.input().columns();
            case Limit r -> r.input().columns();
            case Sieve r -> r.input().columns();
            case Sample r -> r.input().columns();
            case Project r -> r.assignments().stream().map(Assignment::column).toList();
            case Join r ->
                switch (r.kind()) {
                    case INNER, LEFT, FULL, SINGLE -> append(r.left().columns(), r.right().columns().stream());
                    case SEMI, ANTI, MARK -> append(r.left().columns(), Stream.ofNullable(r.mark()));
                };
            case Aggregate r -> append(r.keys(), r.calls().stream().map(AggregateCall::result));
            case Window r -> append(r.input().columns(), r.calls().stream().map(WindowCall::result));
            case Unnest r -> append(r.input().columns(), r.lists().stream().map(Assignment::column));
            case Numbering r -> append(r.input().columns(), Stream.of(r.result()));
            case AssignRange r -> append(r.input().columns(), Stream.of(r.range()));
            case Lookup r -> append(r.input().columns(), r.found().stream());
            case SieveBits r -> List.of(r.bits());
            case Scan r -> r.columns();
            case Values r -> r.columns();
            case Read r -> r.columns();
            case Union r -> r.columns();
            case Opaque r -> r.columns();
            case Receive r -> r.columns();
        };
    }

    /** This operator with each of its direct inputs replaced, left to right. */
    default Rel mapInputs(UnaryOperator<Rel> map) {
        PlanningThread.checkpoint();
        return switch (this) {
            case Scan _, Values _, Read _, Receive _ -> this;
            case Filter r -> new Filter(map.apply(r.input()), r.predicate());
            case Project r -> new Project(map.apply(r.input()), r.assignments());
            case Join r ->
                new Join(r.kind(), map.apply(r.left()), map.apply(r.right()), r.keys(), r.condition(), r.mark());
            case Aggregate r -> new Aggregate(map.apply(r.input()), r.keys(), r.calls());
            case Window r -> new Window(map.apply(r.input()), r.keys(), r.orderBy(), r.ties(), r.calls());
            case Dedup r -> new Dedup(map.apply(r.input()), r.keys(), r.orderBy(), r.ties());
            case Union r -> new Union(r.branches().stream().map(map).toList(), r.columns());
            case Limit r -> new Limit(map.apply(r.input()), r.orderBy(), r.ties(), r.count(), r.offset());
            case Unnest r -> new Unnest(map.apply(r.input()), r.lists());
            case Numbering r -> new Numbering(map.apply(r.input()), r.id(), r.series(), r.ordinal(), r.result());
            case Lookup r -> new Lookup(map.apply(r.input()), r.source(), r.keys(), r.found(), r.once());
            case Opaque r ->
                new Opaque(
                        r.sql(),
                        r.names(),
                        r.tables().stream().map(map).toList(),
                        r.columns(),
                        r.makesChoice(),
                        r.reason());
            case SieveBits r -> new SieveBits(map.apply(r.input()), r.keys(), r.bits(), r.shape());
            case Sieve r -> new Sieve(map.apply(r.input()), r.keys(), map.apply(r.bits()), r.shape());
            case AssignRange r -> new AssignRange(map.apply(r.input()), r.order(), map.apply(r.cuts()), r.range());
            case Sample r -> new Sample(map.apply(r.input()), r.keys(), r.fraction());
        };
    }

    default List<Rel> inputs() {
        List<Rel> inputs = new ArrayList<>();
        mapInputs(input -> {
            inputs.add(input);
            return input;
        });
        return inputs;
    }

    /** This operator and all below it, parents first. */
    default Stream<Rel> operators() {
        List<Rel> all = new ArrayList<>();
        collect(this, all);
        return all.stream();
    }

    /** The operators on the longest way down. */
    default int depth() {
        return 1 + inputs().stream().mapToInt(Rel::depth).max().orElse(0);
    }

    private static void collect(Rel rel, List<Rel> all) {
        all.add(rel);
        rel.inputs().forEach(input -> collect(input, all));
    }

    private static List<Column> append(List<Column> first, Stream<Column> more) {
        return Stream.concat(first.stream(), more).toList();
    }
}

package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.builtin.ReleasedNumbers;

/**
 * A correlated subquery runs once for each distinct value of the outer columns. But 1 month equals 30 days, and 0.0 equals
 * -0.0, though the subquery may tell them apart. So wherever such a column of the domain is a key, its text is one too: in
 * the domain itself, in the subquery's groups and partitions, and in the join that brings the results back.
 */
public final class ExactDomains {
    private final ColumnFactory columns;

    /** The columns that hold such values of a domain. */
    private final Set<Column> inner = new HashSet<>();

    /** Those that hold them in the outer rows. */
    private final Set<Column> outer = new HashSet<>();

    public ExactDomains(ColumnFactory columns) {
        this.columns = columns;
    }

    /** @param keys those of the reader's columns that make the domain */
    void add(Rel.Read outerRows, List<Column> keys) {
        for (Column key : Lists.filter(keys, each -> each.type().hidesDifferences())) {
            inner.add(key);
            outer.add(outerRows.origins().get(outerRows.columns().indexOf(key)));
        }
    }

    /** Takes each step of a statement before its readers. */
    public Rel apply(Rel written) {
        if (outer.isEmpty()) {
            return written;
        }
        Rel rel = written.mapInputs(this::apply);
        follow(rel, inner);
        follow(rel, outer);
        Rel exact = switch (rel) {
            case Rel.Aggregate r -> {
                Keyed in = withTexts(r.input(), r.keys());
                yield new Rel.Aggregate(in.rows, in.keys, r.calls());
            }
            case Rel.Window r -> {
                Keyed in = withTexts(r.input(), r.keys());
                yield new Rel.Window(in.rows, in.keys, r.orderBy(), r.ties(), r.calls());
            }
            case Rel.Dedup r -> {
                Keyed in = withTexts(r.input(), r.keys());
                yield new Rel.Dedup(in.rows, in.keys, r.orderBy(), r.ties());
            }
            case Rel.Join join -> joinedExactly(join);
            default -> rel;
        };
        return exact.columns().equals(rel.columns()) ? rel : Rel.Project.keep(exact, rel.columns());
    }

    private record Keyed(Rel rows, List<Column> keys) {}

    private Keyed withTexts(Rel rows, List<Column> keys) {
        List<Assignment> texts = Lists.map(Lists.filter(keys, inner::contains), this::textOf);
        return new Keyed(Rel.Project.extend(rows, texts), Lists.join(keys, Lists.map(texts, Assignment::column)));
    }

    private Assignment textOf(Column key) {
        Expr value =
                key.type().equals(Type.DOUBLE) ? Expr.call(ReleasedNumbers.INEXACT, Type.DOUBLE, key.ref()) : key.ref();
        return new Assignment(columns.create(key.name() + " as text", Type.VARCHAR), value.castTo(Type.VARCHAR));
    }

    private Rel joinedExactly(Rel.Join join) {
        List<Rel.JoinKey> keys = new ArrayList<>(join.keys());
        List<Assignment> left = new ArrayList<>();
        List<Assignment> right = new ArrayList<>();
        boolean endsSubquery = false;
        for (Rel.JoinKey key : join.keys()) {
            if (key.nullsEqual() && inner.contains(key.right()) && outer.contains(key.left())) {
                left.add(textOf(key.left()));
                right.add(textOf(key.right()));
                keys.add(
                        new Rel.JoinKey(left.getLast().column(), right.getLast().column(), true));
                endsSubquery |= !inner.contains(key.left());
            }
        }
        if (endsSubquery) {
            // From here on they are the user's values, which are grouped as any others.
            join.right().columns().forEach(inner::remove);
        }
        return new Rel.Join(
                join.kind(),
                Rel.Project.extend(join.left(), left),
                Rel.Project.extend(join.right(), right),
                List.copyOf(keys),
                join.condition(),
                join.mark());
    }

    /** Adds the operator's copies of these columns. */
    private static void follow(Rel rel, Set<Column> marked) {
        List<Assignment> assignments = rel instanceof Rel.Read read
                ? read.assignments()
                : rel instanceof Rel.Project project ? project.assignments() : List.of();
        for (Assignment copy : assignments) {
            if (copy.isRename() && marked.containsAll(copy.value().reads())) {
                marked.add(copy.column());
            }
        }
        if (rel instanceof Rel.Union union) {
            IntStream.range(0, union.columns().size())
                    .filter(i -> union.branches().stream()
                            .allMatch(branch -> marked.contains(branch.columns().get(i))))
                    .forEach(i -> marked.add(union.columns().get(i)));
        }
    }
}

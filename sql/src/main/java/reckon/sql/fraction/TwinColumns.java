package reckon.sql.fraction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;

/** What is known of the columns of a plan. A DOUBLE with a fraction has a <i>twin</i>: a hidden column with its text. */
final class TwinColumns {
    private final ColumnFactory factory;
    private final UnaryOperator<Expr> fold;
    private final ExactValues values;
    private final Map<Column, Value> known = new HashMap<>();
    private final Set<Column> narrow = new HashSet<>();
    private final Set<Column> added = new HashSet<>();

    /** @param fold computes what is constant in an expression, and has waited for its fraction to be read */
    TwinColumns(ColumnFactory factory, UnaryOperator<Expr> fold, Use.Listener listener) {
        this.factory = factory;
        this.fold = fold;
        this.values = new ExactValues(this::of, listener);
    }

    ExactValues values() {
        return values;
    }

    Value of(Column column) {
        Value value = known.get(column);
        return value == null ? Value.of(column.ref(), Origin.MEASURED) : value;
    }

    Value of(Expr expr) {
        Value value = values.of(expr);
        return value.runningAs(fold.apply(value.expr()));
    }

    /** The column that now stands for this one. */
    Column current(Column column) {
        return columnOf(of(column).expr());
    }

    /** A rounded value that has come out of a list has none, since its digits say as much. */
    Optional<Column> twinOf(Column column) {
        Value value = of(column);
        return value.hasFraction() && value.twin() instanceof Expr.Ref(Column twin)
                ? Optional.of(twin)
                : Optional.empty();
    }

    private static Column columnOf(Expr ref) {
        return ((Expr.Ref) ref).column();
    }

    /** Whether the plan can do without it, unless something reads it. */
    boolean isAdded(Column column) {
        return added.contains(column);
    }

    Column add(String name, Type type) {
        Column column = factory.create(name, type);
        added.add(column);
        return column;
    }

    Column copy(Column column) {
        return factory.copy(column);
    }

    /** Of a column that has no twin, or not yet. Without one a quotient is lost. */
    void declare(Column column, Origin origin) {
        known.put(column, Value.of(column.ref(), origin.isQuotient() ? Origin.LOST : origin));
    }

    /** @return its twin, which the caller must compute */
    Column declareTwin(Column column, Column current, Origin origin) {
        Column twin = add("fraction of " + column.name(), Type.VARCHAR);
        Value value = new Value(current.ref(), origin, Formula.of(twin.ref()));
        known.put(column, value);
        known.put(current, value);
        return twin;
    }

    void declareNarrow(Column column) {
        narrow.add(column);
    }

    /** Whether it is an integer that a DOUBLE is sure to hold, as a count is, or is divided from such. */
    boolean isNarrow(Expr expr) {
        if (expr instanceof Expr.Cast cast && cast.to().equals(Type.DOUBLE)) {
            return isNarrow(cast.input());
        }
        if (expr instanceof Expr.Call call && call.function().equals("/")) {
            return call.arguments().stream().allMatch(this::isNarrow);
        }
        return (expr instanceof Expr.Literal literal
                        && String.valueOf(literal.text()).matches("-?\\d{1,15}(\\.0)?"))
                || (expr instanceof Expr.Ref ref && narrow.contains(ref.column()))
                || expr.type().kind().name().matches("U?(TINYINT|SMALLINT|INTEGER)");
    }

    /** Whether equal fractions are sure to have equal DOUBLEs in it, though it is a quotient. */
    boolean sortsAsItIs(Column column) {
        return of(column).origin() == Origin.RATIO && narrow.contains(column);
    }

    /** @return the twin's assignment, if it gets one */
    List<Assignment> define(Column column, Value value) {
        if (isNarrow(value.expr())) {
            declareNarrow(column);
        }
        if (!value.hasFraction() || value.expr().makesChoice()) {
            // A twin would draw anew.
            declare(column, value.origin());
            return List.of();
        }
        return List.of(new Assignment(declareTwin(column, column, value.origin()), value.twin()));
    }

    Computed computed() {
        return new Computed();
    }

    /** The columns that are computed just before or after an operator. */
    final class Computed {
        private final List<Assignment> assignments = new ArrayList<>();

        Rel above(Rel input) {
            return Rel.Project.extend(input, assignments);
        }

        /** The same, after which it is empty. */
        Rel take(Rel input) {
            Rel rel = above(input);
            assignments.clear();
            return rel;
        }

        void addAll(List<Assignment> more) {
            assignments.addAll(more);
        }

        Column column(Expr value) {
            if (value instanceof Expr.Ref(Column column)) {
                return column;
            }
            for (Assignment earlier : assignments) {
                if (earlier.value().equals(value)) {
                    return earlier.column();
                }
            }
            assignments.add(new Assignment(add("fraction", value.type()), value));
            return assignments.getLast().column();
        }

        /** A column or a literal. */
        Expr argument(Expr value) {
            return value instanceof Expr.Literal ? value : column(value).ref();
        }

        /** What rows are told apart by, in place of this column. */
        Column key(Column column) {
            Value value = of(column);
            return column(values.comparesKeys(List.of(value)) ? value.key() : value.expr());
        }

        /** What they are sorted by. */
        Column sortKey(Column column) {
            return sortsAsItIs(column) ? current(column) : key(column);
        }

        List<SortKey> order(List<SortKey> order) {
            return sorted(order, this::sortKey);
        }
    }

    /** An order that must stay one of DOUBLEs. */
    List<SortKey> inexactOrder(List<SortKey> order) {
        values.others()
                .comparesInexactly(Lists.map(order, key -> of(key.column()).origin()));
        return sorted(order, this::current);
    }

    static List<SortKey> sorted(List<SortKey> order, UnaryOperator<Column> columns) {
        return order.stream()
                .map(key -> new SortKey(columns.apply(key.column()), key.descending(), key.nullsFirst()))
                .toList();
    }
}

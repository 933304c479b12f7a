package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression with DuckDB's meaning. Every cast is explicit. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr {
    record Ref(Column column) implements Expr {}

    /** The value of {@code CAST('text' AS of)}, or NULL. */
    record Literal(Type of, @Nullable String text) implements Expr {
        public static final Expr TRUE = new Literal(Type.BOOLEAN, "true");
        public static final Expr FALSE = new Literal(Type.BOOLEAN, "false");
    }

    /** A scalar function or an operator such as {@code +}. A volatile one, like {@code random()}, is a choice. */
    record Call(String function, List<Expr> arguments, Type result, boolean isVolatile) implements Expr {}

    record Cast(Expr input, Type to, boolean tryCast) implements Expr {}

    /** Both sides have one type. */
    record Compare(Comparison comparison, Expr left, Expr right) implements Expr {}

    record And(List<Expr> terms) implements Expr {}

    record Or(List<Expr> terms) implements Expr {}

    record Not(Expr input) implements Expr {}

    record IsNull(Expr input) implements Expr {}

    record In(Expr input, List<Expr> candidates) implements Expr {}

    /** The first result whose condition holds. Other results are not evaluated, so they cannot raise. */
    record Case(List<Expr> conditions, List<Expr> results, Expr otherwise) implements Expr {}

    /** Any other SQL form: the arguments stand between the parts, so there is one part more than arguments. */
    record Template(List<String> parts, List<Expr> arguments, Type result) implements Expr {}

    /** The index of the task within its stage, as an INTEGER. Only in stages. */
    record TaskIndex() implements Expr {}

    enum Comparison {
        EQUAL("="),
        NOT_EQUAL("<>"),
        LESS("<"),
        LESS_OR_EQUAL("<="),
        GREATER(">"),
        GREATER_OR_EQUAL(">="),
        DISTINCT("IS DISTINCT FROM"),
        NOT_DISTINCT("IS NOT DISTINCT FROM");

        private final String sql;

        Comparison(String sql) {
            this.sql = sql;
        }

        public String sql() {
            return sql;
        }
    }

    static Expr bigint(long value) {
        return new Literal(Type.BIGINT, Long.toString(value));
    }

    static Expr call(String function, Type result, Expr... arguments) {
        return new Call(function, List.of(arguments), result, false);
    }

    static Expr and(List<Expr> terms) {
        return terms.isEmpty() ? Literal.TRUE : terms.size() == 1 ? terms.getFirst() : new And(List.copyOf(terms));
    }

    static Expr or(List<Expr> terms) {
        return terms.isEmpty() ? Literal.FALSE : terms.size() == 1 ? terms.getFirst() : new Or(List.copyOf(terms));
    }

    default Type type() {
        return switch (this) {
            case Ref ref -> ref.column().type();
            case Literal literal -> literal.of();
            case Call call -> call.result();
            case Cast cast -> cast.to();
            case Compare _, And _, Or _, Not _, IsNull _, In _ -> Type.BOOLEAN;
            case Case choice -> choice.otherwise().type();
            case Template template -> template.result();
            case TaskIndex _ -> Type.INTEGER;
        };
    }

    /** This expression with each of its direct operands replaced. */
    default Expr mapOperands(UnaryOperator<Expr> map) {
        PlanningThread.checkpoint();
        return switch (this) {
            case Ref _, Literal _, TaskIndex _ -> this;
            case Call e -> new Call(e.function(), mapAll(e.arguments(), map), e.result(), e.isVolatile());
            case Cast e -> new Cast(map.apply(e.input()), e.to(), e.tryCast());
            case Compare e -> new Compare(e.comparison(), map.apply(e.left()), map.apply(e.right()));
            case And e -> new And(mapAll(e.terms(), map));
            case Or e -> new Or(mapAll(e.terms(), map));
            case Not e -> new Not(map.apply(e.input()));
            case IsNull e -> new IsNull(map.apply(e.input()));
            case In e -> new In(map.apply(e.input()), mapAll(e.candidates(), map));
            case Case e -> new Case(mapAll(e.conditions(), map), mapAll(e.results(), map), map.apply(e.otherwise()));
            case Template e -> new Template(e.parts(), mapAll(e.arguments(), map), e.result());
        };
    }

    default Expr castTo(Type type) {
        return type().equals(type) ? this : new Cast(this, type, false);
    }

    default List<Expr> operands() {
        List<Expr> operands = new ArrayList<>();
        mapOperands(operand -> {
            operands.add(operand);
            return operand;
        });
        return operands;
    }

    /** This expression with every column replaced. */
    default Expr substitute(Function<Column, Expr> replacement) {
        return this instanceof Ref ref
                ? replacement.apply(ref.column())
                : mapOperands(operand -> operand.substitute(replacement));
    }

    /** The columns that it reads, in the order written. */
    default SequencedSet<Column> reads() {
        SequencedSet<Column> columns = new LinkedHashSet<>();
        substitute(column -> {
            columns.add(column);
            return column.ref();
        });
        return columns;
    }

    /** The terms that must all hold for this predicate to hold. */
    default List<Expr> conjuncts() {
        if (this instanceof And and) {
            return and.terms().stream()
                    .flatMap(term -> term.conjuncts().stream())
                    .toList();
        }
        return equals(Literal.TRUE) ? List.of() : List.of(this);
    }

    /** Whether two evaluations on one row can differ. */
    default boolean makesChoice() {
        return (this instanceof Call call && call.isVolatile())
                || operands().stream().anyMatch(Expr::makesChoice);
    }

    /** An IN within the value of another. Whoever compares a copy of that value with each candidate multiplies them. */
    default boolean nestsIn() {
        return this instanceof In in && hasIn(in.input());
    }

    private static boolean hasIn(Expr expr) {
        return expr instanceof In || expr.operands().stream().anyMatch(Expr::hasIn);
    }

    /** Whether every task would get the same value from the same row. */
    default boolean isSameInEveryTask() {
        return !(this instanceof TaskIndex)
                && !makesChoice()
                && operands().stream().allMatch(Expr::isSameInEveryTask);
    }

    private static List<Expr> mapAll(List<Expr> operands, UnaryOperator<Expr> map) {
        return operands.stream().map(map).toList();
    }
}

package reckon.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The last step of {@code avg} over integers or decimals, from their sum and count. DuckDB divides in extended precision.
 * A division of doubles differs in the last bit for a quarter of decimal inputs, so in SQL they go to its own {@code
 * finalize}.
 *
 * @param of the type of the averaged values
 */
public record Average(Expr sum, Expr count, Type of) {
    private static final Set<Type.Kind> EXACT =
            Set.of(Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.HUGEINT, Type.Kind.DECIMAL);

    private static final List<String> PARTS = List.of(
            "finalize(to_aggregate_state({'value': CAST(replace(CAST(coalesce(",
            ", 0) AS VARCHAR), '.', '') AS HUGEINT), 'count': CAST(",
            " AS UBIGINT)}, 'avg', [typeof(",
            ")]))");

    /** Whether the call is such an average. */
    public static boolean is(AggregateCall call) {
        return (call.function().equals("avg") || call.function().equals("mean"))
                && EXACT.contains(call.arguments().getFirst().type().kind());
    }

    public static Type sumOf(Type values) {
        return values.kind() == Type.Kind.DECIMAL ? Type.decimal(38, values.scale()) : Type.HUGEINT;
    }

    /** The inverse of {@link #toExpr}. */
    public static Optional<Average> in(Expr value) {
        return value instanceof Expr.Template(List<String> parts, List<Expr> arguments, Type _) && parts.equals(PARTS)
                ? Optional.of(new Average(
                        arguments.get(0), arguments.get(1), arguments.get(2).type()))
                : Optional.empty();
    }

    public Expr toExpr() {
        return new Expr.Template(PARTS, List.of(sum, count, new Expr.Literal(of, null)), Type.DOUBLE);
    }
}

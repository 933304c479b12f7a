package reckon.sql.write;

import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/**
 * Gives a struct's fields the names that the plan has for them, where they become text. DuckDB takes {@code {Id: x}} and
 * {@code {id: x}} for one value and one type, so the name would depend on what else its query computes.
 */
final class StructSpelling {
    private static final Set<String> PRINTING = Set.of(
            "to_json",
            "json_quote",
            "row_to_json",
            "array_to_json",
            "json_object",
            "json_array",
            "concat",
            "concat_ws");

    private StructSpelling() {}

    static boolean printsOperands(Expr expr) {
        return expr.type().kind() == Type.Kind.VARCHAR
                && (expr instanceof Expr.Cast
                        || (expr instanceof Expr.Call call && PRINTING.contains(call.function())));
    }

    /** It passes through a type without names, beside a text that tells the two spellings apart. */
    static String asDeclared(String value, Type type) {
        Type nameless = nameless(type);
        return nameless.equals(type)
                ? value
                : CastWriter.let(
                        "row(" + ExprWriter.cast(value, nameless) + ", " + Sql.literal(type.sql()) + ")",
                        "spelt",
                        name -> ExprWriter.cast("struct_extract_at(" + name + ", 1)", type));
    }

    private static Type nameless(Type type) {
        return type.kind() == Type.Kind.STRUCT
                ? Types.tuple(Lists.map(type.children(), StructSpelling::nameless))
                : Types.withChildren(type, Lists.map(type.children(), StructSpelling::nameless));
    }
}

package reckon.sql.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Spelling;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;
import reckon.sql.builtin.LostDigits;
import reckon.sql.builtin.WholeText;
import reckon.sql.database.Types;

/** Writes casts so that each text in the value is read to its end, as {@link WholeText} says, however deep it lies. */
public final class CastWriter {

    private CastWriter() {}

    /** @param operand the SQL of the cast's input */
    static String write(Expr.Cast cast, String operand) {
        String attempt = cast.tryCast() ? "TRY_" : "";
        Type from = cast.input().type();
        String value = operand;
        if (from.kind() == Kind.VARCHAR && !cast.to().children().isEmpty() && holdsTime(cast.to())) {
            from = withTimesAsText(cast.to());
            value = attempt + ExprWriter.cast(operand, from);
        }
        if (readsText(from, cast.to())) {
            Type source = from;
            value = from.equals(Type.VARCHAR)
                            && (cast.input() instanceof Expr.Ref || cast.input() instanceof Expr.Literal)
                    ? guarded(value, source, cast.to())
                    : let(value, "operand", name -> guarded(name, source, cast.to()));
        }
        if (from.equals(Type.VARCHAR) && cast.to().isExact()) {
            value = withAllDigits(value, cast.input() instanceof Expr.Ref);
        }
        return attempt + ExprWriter.cast(value, cast.to());
    }

    /** A spreadsheet makes 1.23457E+17 of a long id. A column is spared the pattern unless it has such an exponent. */
    private static String withAllDigits(String text, boolean isColumn) {
        String guarded = "regexp_replace(" + text + LostDigits.ARGUMENTS;
        return isColumn ? "CASE WHEN contains(%1$s, '+') THEN %2$s ELSE %1$s END".formatted(text, guarded) : guarded;
    }

    /** Whether the cast makes a date, time or interval of some text. */
    public static boolean readsText(Type from, Type to) {
        return from.kind() == Kind.VARCHAR
                ? holdsTime(to)
                : IntStream.range(0, from.children().size())
                        .anyMatch(i -> target(from, i, to)
                                .filter(part -> readsText(from.children().get(i), part))
                                .isPresent());
    }

    public static Type withTimesAsText(Type type) {
        return WholeText.of(type).isPresent()
                ? Type.VARCHAR
                : Types.withChildren(type, Lists.map(type.children(), CastWriter::withTimesAsText));
    }

    private static boolean holdsTime(Type type) {
        return WholeText.of(type).isPresent() || type.children().stream().anyMatch(CastWriter::holdsTime);
    }

    /** What a part of the value is cast to. Structs go by name, and tuples by position. */
    private static Optional<Type> target(Type from, int part, Type to) {
        int position = part;
        if (from.kind() == Kind.STRUCT && to.kind() == Kind.MAP) {
            position = 1;
        } else if (from.kind() == Kind.STRUCT
                && to.kind() == Kind.STRUCT
                && !Types.isTuple(from)
                && !Types.isTuple(to)) {
            List<String> names = Types.fieldNames(to);
            position = IntStream.range(0, names.size())
                    .filter(i ->
                            Spelling.same(names.get(i), Types.fieldNames(from).get(part)))
                    .findFirst()
                    .orElse(names.size());
        }
        return to.children().stream().skip(position).findFirst();
    }

    /** The value with each such text guarded. JSON becomes the text that it holds. */
    private static String guarded(String value, Type from, Type to) {
        if (!readsText(from, to)) {
            return value;
        }
        if (from.kind() == Kind.VARCHAR) {
            String text = from.equals(Type.VARCHAR) ? value : "json_extract_string(" + value + ", '$')";
            return WholeText.of(to)
                    .map(whole -> whole.guard(text))
                    .orElseGet(() -> let(
                            ExprWriter.cast(value, withTimesAsText(to)),
                            "parsed",
                            name -> guarded(name, withTimesAsText(to), to)));
        }
        List<String> parts = new ArrayList<>();
        for (int i = 0; i < from.children().size(); i++) {
            Type child = from.children().get(i);
            Type goal = target(from, i, to).orElse(child);
            if (from.kind() == Kind.STRUCT) {
                String name = Types.isTuple(from)
                        ? ""
                        : Sql.identifier(Types.fieldNames(from).get(i)) + " := ";
                parts.add(name + guarded("struct_extract_at(" + value + ", " + (i + 1) + ")", child, goal));
            } else {
                String list = from.kind() != Kind.MAP ? value : (i == 0 ? "map_keys(" : "map_values(") + value + ")";
                parts.add("list_transform(" + list + ", lambda element: " + guarded("element", child, goal) + ")");
            }
        }
        String builder = from.kind() == Kind.MAP
                ? "map"
                : from.kind() != Kind.STRUCT ? "" : Types.isTuple(from) ? "row" : "struct_pack";
        return "CASE WHEN " + value + " IS NOT NULL THEN " + builder + "(" + String.join(", ", parts) + ") END";
    }

    /** Computes the value once, however often the body names it. */
    static String let(String value, String name, UnaryOperator<String> body) {
        return "list_transform([" + value + "], lambda " + name + ": " + body.apply(name) + ")[1]";
    }
}

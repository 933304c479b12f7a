package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The casts of compared texts, which must drop nothing. They are marked in a plan, and get their guards as it is read. */
public final class MarkedCasts {
    private static final String MARK = "must not round";

    private static final String MARK_OF_CODES = "must not lose zeros";

    public static final String COMPLAINT = ", which cannot hold all of it; cast it to the type that is meant) ";

    /** What makes a code of digits, as in 012 and +4930. For Java and for DuckDB. */
    public static final String LEADING_ZERO = "^\\s*(-?0|\\+)\\d";

    public static final String BESIDE_A_GUESS =
            "without its leading zero or plus, and an undeclared column of integers may hold such codes."
                    + " Declare that column as TEXT, or cast the text";

    /** A time other than midnight, for Java and for DuckDB. */
    public static final String TIME_OF_DAY = "[T\\s](0*[1-9]\\d*:|0+:[0:.]*[1-9])";

    private MarkedCasts() {}

    /** @param keepsZeros whether it must not drop a leading zero either */
    public static void mark(JsonNode cast, boolean keepsZeros) {
        ((ObjectNode) cast).put(MARK, true).put(MARK_OF_CODES, keepsZeros);
    }

    public static boolean anyMarkedIn(JsonNode plan) {
        return Nodes.all(plan).stream().anyMatch(MarkedCasts::isMarked);
    }

    public static boolean isMarked(JsonNode node) {
        return node.has(MARK);
    }

    /** The operand of a marked cast, or if the type cannot hold all of it, a text on which that cast fails. */
    public static Expr guarded(Expr value, JsonNode cast) {
        Type type = Types.of(cast);
        boolean isJson = !value.type().equals(Type.VARCHAR);
        Expr text = isJson ? Expr.call("json_extract_string", Type.VARCHAR, value, literal("$")) : value;
        List<Expr> faults = new ArrayList<>();
        List<String> complaints = new ArrayList<>();
        faults.add(type.kind() == Type.Kind.DATE ? matches(text, TIME_OF_DAY) : rounds(text, type));
        complaints.add("(compared as " + type + COMPLAINT);
        if (cast.path(MARK_OF_CODES).asBoolean(false)) {
            faults.add(matches(text, LEADING_ZERO));
            complaints.add("(compared as " + type + " " + BESIDE_A_GUESS + ") ");
        }
        return new Expr.Case(
                faults,
                Lists.map(complaints, words -> {
                    Expr complaint = Expr.call("||", Type.VARCHAR, literal(words), text);
                    return isJson ? Expr.call("to_json", value.type(), complaint) : complaint;
                }),
                value);
    }

    /** A DOUBLE reads exponents, and the pattern the digits that a DOUBLE has no room for. */
    private static Expr rounds(Expr text, Type type) {
        Expr kept = new Expr.Cast(new Expr.Cast(text, type, true), Type.VARCHAR, false);
        return Expr.or(List.of(
                new Expr.Compare(
                        Expr.Comparison.NOT_EQUAL,
                        new Expr.Cast(text, Type.DOUBLE, true),
                        new Expr.Cast(kept, Type.DOUBLE, true)),
                matches(text, "\\.\\d{" + type.scale() + "}\\d*[1-9]\\d*\\s*$")));
    }

    private static Expr matches(Expr text, String pattern) {
        return Expr.call("regexp_matches", Type.BOOLEAN, text, literal(pattern));
    }

    private static Expr literal(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }
}

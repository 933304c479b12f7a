package reckon.sql.index.clock;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Types;
import reckon.sql.bind.Context;
import reckon.sql.index.clock.Form.Kind;
import reckon.sql.lower.ExprReader;
import reckon.sql.lower.Untranslatable;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.JsonNodeException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The forms of a scalar call, given those of its operands. Where the instant meets the input, the result is unsteady
 * unless the call is known to compare, select or shift it.
 */
record Calls(Context context, Pace pace) {
    private static final Set<String> SELECTING = Set.of("coalesce", "least", "greatest");

    /** The input gives these an amount, a zone or a unit. */
    private static final Set<String> SHIFTING = Set.of(("+ - add subtract age timezone date_diff datediff date_sub"
                    + " datesub date_trunc datetrunc date_part datepart time_bucket strftime")
            .split(" "));

    private static final Set<String> SCALING = Set.of("*", "/", "//", "multiply", "divide");

    /** An ordinary age, which fits where real ones do. */
    private static final Duration SAMPLE_AGE = Duration.ofDays(20);

    private static final int LONGEST_FORMULA = 20_000;

    List<Form> of(JsonNode call, List<Value> operands) {
        List<List<Form>> rows = List.of(List.of());
        for (Value operand : operands) {
            if (rows.size() * operand.whole().size() > Value.MOST_FORMS) {
                return pace.computedFrom(operands).whole();
            }
            rows = rows.stream()
                    .flatMap(row -> operand.whole().stream().map(form -> Lists.join(row, List.of(form))))
                    .toList();
        }
        return rows.stream().flatMap(row -> ofRow(call, row)).toList();
    }

    private Stream<Form> ofRow(JsonNode call, List<Form> row) {
        if (row.contains(Form.UNSTEADY)) {
            return Stream.of(Form.UNSTEADY);
        }
        if (SELECTING.contains(nameOf(call)) && !row.stream().allMatch(Form::isKnown)) {
            return selected(call, row);
        }
        boolean compares = Nodes.type(call).startsWith("COMPARE_");
        if (row.stream().noneMatch(form -> form.isInput() || (compares && form.kind() == Kind.SCALED))) {
            return Stream.of(formula(call, row));
        }
        if (Nodes.type(call).equals("OPERATOR_CAST") && row.getFirst().kind() == Kind.AT_MOST) {
            return Stream.of(atMost(formula(call, List.of(row.getFirst().as(Kind.EXACT)))));
        }
        if (row.stream().allMatch(pace::isSteady)) {
            return Stream.of(Form.INPUT);
        }
        if (!row.stream().allMatch(pace::isBound)) {
            return Stream.of(Form.UNSTEADY);
        }
        if (compares) {
            return Stream.of(Form.INPUT);
        }
        if (SCALING.contains(nameOf(call))) {
            return Stream.of(formula(call, row).atLeast(Kind.SCALED));
        }
        return Stream.of(SHIFTING.contains(nameOf(call)) ? formula(call, row) : Form.UNSTEADY);
    }

    /** The result is one of the operands that are not known, or else what the known ones give alone. */
    private Stream<Form> selected(JsonNode call, List<Form> row) {
        Form known = formula(call, Lists.map(row, form -> form.isKnown() ? form : Form.NULL));
        boolean isLeast = nameOf(call).equals("least");
        Form input = !isLeast
                ? Form.INPUT
                : row.stream()
                        .filter(form -> form.kind() == Kind.AT_MOST)
                        .findFirst()
                        .orElse(atMost(known));
        return Stream.concat(
                row.stream().filter(form -> !form.isKnown()).map(form -> form.isInput() ? input : form),
                Stream.of(known).filter(_ -> row.stream().anyMatch(Form::isKnown)));
    }

    private static Form atMost(Form limit) {
        return limit.kind() == Kind.EXACT ? limit.as(Kind.AT_MOST) : Form.INPUT;
    }

    /** The call on these operands, with a sample for each that the input decides. */
    private Form formula(JsonNode call, List<Form> row) {
        Kind kind = row.stream()
                .map(form -> form.isInput() ? Kind.SHIFTED : form.kind())
                .max(Comparator.naturalOrder())
                .orElse(Kind.CONSTANT);
        try {
            ExprReader reader = new ExprReader(context, (slot, type) -> operand(call, row.get(slot), type), null, 0);
            Expr formula = reader.read(withSlots(call));
            String sql = SqlWriter.expression(formula, 0);
            if (sql.length() <= LONGEST_FORMULA && !formula.makesChoice()) {
                return new Form(kind, sql);
            }
        } catch (Refusal | Untranslatable | JsonNodeException _) {
            // It has next_number, or a type or constant that no text can stand for, such as a list of UNIONs.
        }
        return row.stream().allMatch(pace::isSteady) ? Form.INPUT : Form.UNSTEADY;
    }

    private Expr operand(JsonNode call, Form form, Type type) {
        if (!form.isInput()) {
            return new Expr.Template(List.of("CAST(" + form.sql() + " AS " + type.sql() + ")"), List.of(), type);
        }
        return new Expr.Literal(
                type,
                switch (type.kind()) {
                    case DATE, TIME, TIMESTAMP, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS, TIMESTAMPTZ ->
                        LocalDate.ofInstant(context.clock().admitted().minus(SAMPLE_AGE), ZoneOffset.UTC) + " 00:00:00";
                    case INTERVAL -> "1 day";
                    case VARCHAR -> Set.of("timezone", "time_bucket").contains(nameOf(call)) ? "UTC" : "day";
                    default -> "2";
                });
    }

    /** A copy whose operands are references to their positions, but for constants, which some calls need as such. */
    private static JsonNode withSlots(JsonNode call) {
        JsonNode copy = call.deepCopy();
        List<JsonNode> operands = operandsOf(copy);
        IntStream.range(0, operands.size())
                .filter(i -> !Nodes.type(operands.get(i)).equals("VALUE_CONSTANT")
                        || MarkedPlans.isMoved(operands.get(i).path("value")))
                .forEach(i -> {
                    JsonNode type = Types.declared(operands.get(i));
                    ((ObjectNode) operands.get(i))
                            .removeAll()
                            .put("type", "BOUND_REF")
                            .put("index", i)
                            .set("return_type", type);
                });
        return copy;
    }

    /** Those of a CASE are each condition with its result, and then the last result. */
    static List<JsonNode> operandsOf(JsonNode call) {
        return call.has("case_checks")
                ? Stream.concat(
                                call.path("case_checks")
                                        .valueStream()
                                        .flatMap(check -> Stream.of(check.path("when_expr"), check.path("then_expr"))),
                                Stream.of(call.path("else_expr")))
                        .toList()
                : Nodes.list(call, "children");
    }

    static String nameOf(JsonNode call) {
        return switch (Nodes.type(call)) {
            case "OPERATOR_COALESCE" -> "coalesce";
            case "OPERATOR_CAST" -> "cast";
            case "CASE_EXPR" -> "case";
            default -> Nodes.function(call);
        };
    }
}

package reckon.sql.fraction;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.builtin.ReleasedNumbers;
import reckon.sql.database.Types;

/**
 * Makes the roundings, casts and comparisons of an expression take the fractions of their quotients. Types stay, and so does
 * a quotient's own DOUBLE.
 *
 * <pre>
 * round(gross - net, 2)  =>  "exact double"('? ? - ? round', gross, fraction of net, 2)
 * used / included <= 7   =>  "exact fraction"('? ? /', used, included) <= the text of 7
 * </pre>
 *
 * @param columns gives what is known of each column
 */
public record ExactValues(Function<Column, Value> columns, Use.Listener listener) {
    private static final Map<String, String> ROUNDINGS = Map.of(
            "round", "round",
            "round_even", "round_even",
            "roundbankers", "round_even",
            "ceil", "ceil",
            "ceiling", "ceil",
            "floor", "floor",
            "trunc", "trunc");

    private static final Map<String, String> OPERATORS = Map.of(
            "+",
            "+",
            "add",
            "+",
            "-",
            "-",
            "subtract",
            "-",
            "*",
            "*",
            "multiply",
            "*",
            "/",
            "/",
            "//",
            "//",
            "divide",
            "//",
            "%",
            "%");

    /** No last bit changes their results. */
    private static final Set<String> BLIND =
            Origin.words("isnan isinf isfinite typeof len length array_length cardinality count struct_extract"
                    + " struct_extract_at map_keys");

    private static final Set<String> CONSTRUCTORS = Origin.words("list_value list_pack array_value struct_pack row");

    /** They compare lists or structs, or the elements of a list. */
    private static final Pattern COMPARING =
            Pattern.compile("min|max|least|greatest|mode|histogram|.*(sort|distinct|grade_up)");

    private static final String QUOTIENT_BODY = "/* quotient */";
    private static final String ROUNDED_BODY = "/* rounded */";

    /** A DOUBLE holds so many digits. */
    private static final int DIGITS = 15;

    public Value of(Expr expr) {
        return switch (expr) {
            case Expr.Ref ref -> columns.apply(ref.column());
            case Expr.Literal literal -> literal(literal);
            case Expr.Cast cast -> cast(cast);
            case Expr.Compare _, Expr.In _ -> comparison(expr);
            case Expr.Case choice -> choice(choice);
            case Expr.Call call -> call(call);
            case Expr.Template template -> template(template);
            case Expr.And _, Expr.Or _, Expr.Not _, Expr.IsNull _, Expr.TaskIndex _ ->
                Value.of(expr.mapOperands(operand -> of(operand).expr()), Origin.GIVEN);
        };
    }

    /** Whether it is a rounding, or a cast that may round. */
    public static boolean rounds(Expr expr) {
        return expr instanceof Expr.Cast cast
                ? Formula.isExact(cast.to())
                        && (cast.input().type().isFloatingPoint()
                                || cast.input().type().scale() > cast.to().scale())
                : ROUNDINGS.containsKey(functionOf(expr));
    }

    /** Whether a literal of its result would say all that is known of this constant. */
    public static boolean fitsALiteral(Value constant) {
        return !constant.expr().type().equals(Type.DOUBLE)
                || constant.origin() == Origin.MEASURED
                || (constant.origin() == Origin.GIVEN
                        && constant.expr() instanceof Expr.Cast(Expr.Literal(Type _, String digits), Type _, boolean _)
                        && (digits == null || isShort(new BigDecimal(digits))));
    }

    private static boolean isShort(BigDecimal number) {
        return number.stripTrailingZeros().precision() <= DIGITS;
    }

    private static Value literal(Expr.Literal literal) {
        String text = literal.text();
        if (text == null && Origin.appliesTo(literal.of())) {
            return new Value(literal, Origin.GIVEN, Formula.of(new Expr.Literal(Type.INTEGER, null)));
        }
        if (text == null || !literal.of().equals(Type.DOUBLE)) {
            return Value.of(literal, Origin.MEASURED);
        }
        if (text.matches("(?i)-?(nan|inf.*)")) {
            return Value.of(literal, Origin.GIVEN);
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        int scale = Math.max(0, number.scale());
        int width = Math.max(scale, number.setScale(scale).precision());
        return isShort(number) && width <= 38
                ? new Value(
                        literal,
                        Origin.GIVEN,
                        Formula.of(new Expr.Literal(Type.decimal(width, scale), number.toPlainString())))
                : Value.of(literal, Origin.MEASURED);
    }

    private Value cast(Expr.Cast cast) {
        Type to = cast.to();
        if (castsElements(cast.input(), to)) {
            return of(withCastElements(cast.input(), cast));
        }
        Value input = of(cast.input());
        Type from = cast.input().type();
        Expr plain = new Expr.Cast(input.expr(), to, cast.tryCast());
        if (to.equals(Type.DOUBLE) && (Formula.isExact(from) || from.equals(Type.BOOLEAN))) {
            Expr number = from.equals(Type.BOOLEAN) ? input.expr().castTo(Type.INTEGER) : input.expr();
            return new Value(plain, Origin.GIVEN, Formula.of(number));
        }
        Origin origin = input.origin();
        if (Formula.isExact(to) && input.hasFraction() && origin != Origin.GIVEN) {
            listener.used(Use.ROUNDED, origin, true);
            return Value.of(exactCast(input.formula(), to, cast.tryCast()), Origin.GIVEN);
        }
        if (origin.isQuotient() && !to.isFloatingPoint() && !keepsDoubles(from, to)) {
            boolean isAfterLambda = cast.input() instanceof Expr.Template template && has(template, QUOTIENT_BODY);
            listener.used(
                    !hasExact(to) ? Use.PRINTED : isAfterLambda ? Use.ACROSS_A_LAMBDA : Use.ROUNDED, origin, false);
        }
        return Value.of(plain, to.isFloatingPoint() || origin == Origin.GIVEN ? Origin.MEASURED : origin);
    }

    private static boolean hasExact(Type type) {
        return Formula.isExact(type) || type.children().stream().anyMatch(ExactValues::hasExact);
    }

    private static boolean keepsDoubles(Type from, Type to) {
        if (from.isFloatingPoint() || !Origin.appliesTo(from)) {
            return !from.isFloatingPoint() || to.isFloatingPoint();
        }
        Iterator<Type> targets = to.children().iterator();
        return from.children().stream().allMatch(child -> targets.hasNext() && keepsDoubles(child, targets.next()));
    }

    /** Whether the cast rounds the elements of a list or a struct that is written out, and takes fields in their order. */
    private static boolean castsElements(Expr made, Type to) {
        Type from = made.type();
        if (!CONSTRUCTORS.contains(functionOf(made))
                || made.operands().isEmpty()
                || keepsDoubles(from, to)
                || !hasExact(to)) {
            return false;
        }
        return from.kind() == Type.Kind.STRUCT
                ? to.kind() == Type.Kind.STRUCT
                        && !Types.isTuple(to)
                        && from.children().size() == to.children().size()
                        && (Types.isTuple(from) || Types.fieldNames(from).equals(Types.fieldNames(to)))
                : to.kind() == Type.Kind.LIST || to.kind() == Type.Kind.ARRAY;
    }

    private static Expr withCastElements(Expr made, Expr.Cast cast) {
        Type to = cast.to();
        boolean isStruct = to.kind() == Type.Kind.STRUCT;
        List<Expr> elements = new ArrayList<>();
        for (Expr element : made.operands()) {
            Type type = to.children().get(isStruct ? elements.size() : 0);
            elements.add(element.type().equals(type) ? element : new Expr.Cast(element, type, cast.tryCast()));
        }
        Type type = isStruct
                ? Types.tuple(to.children())
                : Type.listOf(to.children().getFirst());
        Expr whole = new Expr.Call(isStruct ? "row" : "list_value", elements, type, false);
        return type.equals(to) ? whole : new Expr.Cast(whole, to, cast.tryCast());
    }

    /** As the DOUBLE that it replaces, a tie goes to the even integer, and away from zero in a DECIMAL. */
    private static Expr exactCast(Formula value, Type to, boolean isTried) {
        int scale = to.scale();
        Expr units = value.then(to.kind() == Type.Kind.DECIMAL ? "round_units" : "round_even_units", Formula.of(scale))
                .whole(isTried);
        if (scale > 0) {
            units = Expr.call(
                    "*",
                    Type.decimal(38, scale),
                    new Expr.Cast(units, Type.decimal(38, 0), isTried),
                    new Expr.Literal(Type.decimal(scale, scale), "0." + "0".repeat(scale - 1) + "1"));
        }
        return units.type().equals(to) ? units : new Expr.Cast(units, to, isTried);
    }

    private Value comparison(Expr comparison) {
        List<Value> sides = Lists.map(comparison.operands(), this::of);
        return Value.of(
                with(comparison, Lists.map(sides, comparesKeys(sides) ? Value::key : Value::expr)), Origin.GIVEN);
    }

    /** Whether these are compared by their {@link Value#key}s. */
    boolean comparesKeys(List<Value> sides) {
        Origin origin = Origin.computed(origins(sides));
        if (origin == Origin.MEASURED
                || sides.stream().noneMatch(side -> side.origin().isQuotient())) {
            return false;
        }
        boolean isExact = sides.stream().allMatch(Value::hasFraction);
        listener.used(Use.COMPARED, origin, isExact);
        return isExact;
    }

    private Value choice(Expr.Case choice) {
        List<Expr> conditions =
                Lists.map(choice.conditions(), condition -> of(condition).expr());
        return oneOf(
                Lists.map(Lists.join(choice.results(), List.of(choice.otherwise())), this::of),
                results -> new Expr.Case(
                        conditions, List.copyOf(results.subList(0, conditions.size())), results.getLast()));
    }

    /** The same form chooses among the fractions, so that a branch is still computed only for the rows that take it. */
    private static Value oneOf(List<Value> branches, Function<List<Expr>, Expr> form) {
        Expr expr = form.apply(Lists.map(branches, Value::expr));
        Origin origin = Origin.chosen(origins(branches), expr.type());
        return expr.type().equals(Type.DOUBLE) && origin.hasFraction()
                ? new Value(expr, origin, Formula.of(form.apply(Lists.map(branches, branch -> branch.twin()))))
                : Value.of(expr, origin);
    }

    private Value call(Expr.Call call) {
        String function = call.function();
        if (function.equals("error")) {
            // Its message is no amount.
            return Value.of(call.mapOperands(message -> quietly().of(message).expr()), Origin.GIVEN);
        }
        List<Value> arguments = Lists.map(call.arguments(), this::of);
        if (function.equals(ReleasedNumbers.INEXACT)) {
            return Value.of(arguments.getFirst().expr(), Origin.MEASURED);
        }
        Expr plain = with(call, Lists.map(arguments, Value::expr));
        if (function.equals(ExactFunctions.DOUBLE.function)) {
            return roundedAlready((Expr.Call) plain, arguments);
        }
        if (arguments.isEmpty() || !call.arguments().getFirst().type().equals(Type.DOUBLE)) {
            return unknown(function, plain, arguments);
        }
        if (function.equals("sign") && comparesKeys(arguments)) {
            Expr sign = arguments.getFirst().formula().then("sign").whole(false);
            return Value.of(sign.castTo(call.type()), Origin.GIVEN);
        }
        if (function.equals("coalesce") || function.equals("try")) {
            return oneOf(
                    arguments,
                    branches -> new Expr.Call(
                            function, branches, branches.getFirst().type(), false));
        }
        return ROUNDINGS.containsKey(function)
                ? rounding(ROUNDINGS.get(function), plain, arguments)
                : arithmetic(function, plain, arguments);
    }

    private ExactValues quietly() {
        return new ExactValues(columns, (use, origin, isExact) -> {
            if (isExact) {
                listener.used(use, origin, true);
            }
        });
    }

    /** A call of {@code round_quotient}. Its operands may be quotients themselves. */
    private Value roundedAlready(Expr.Call call, List<Value> arguments) {
        List<Value> operands = arguments.subList(1, arguments.size());
        Origin origin = Origin.computed(origins(operands));
        if (origin.isQuotient()
                && operands.stream().anyMatch(operand -> operand.origin().isQuotient())) {
            listener.used(Use.ROUNDED, origin, origin.hasFraction());
        }
        if (!(call.arguments().getFirst() instanceof Expr.Literal(Type _, String words)) || words == null) {
            throw new Refusal(
                    "the last argument of round_quotient is a constant: 'round', 'round_even', 'ceil', 'floor' or 'trunc'");
        }
        if (!origin.hasFraction()) {
            return Value.of(call, Origin.MEASURED);
        }
        Formula formula = new Formula(
                words, Lists.map(operands, operand -> operand.hasFraction() ? operand.twin() : operand.expr()));
        return new Value(formula.nearest(), origin == Origin.MIXED ? origin : Origin.ROUNDED, formula);
    }

    private Value rounding(String word, Expr plain, List<Value> arguments) {
        Value value = arguments.getFirst();
        Origin origin = value.origin();
        Formula rounded = value.formula()
                .then(
                        word,
                        arguments.size() == 1
                                ? Formula.of(0)
                                : arguments.getLast().formula());
        if (origin == Origin.GIVEN) {
            // DuckDB has no ceil of an integer but that of its DOUBLE. Any other was cast by its author.
            return value.formula().isInteger()
                    ? new Value(plain, Origin.ROUNDED, rounded)
                    : Value.of(plain, Origin.MEASURED);
        }
        if (origin != Origin.MEASURED) {
            listener.used(Use.ROUNDED, origin, origin.hasFraction());
        }
        return origin.hasFraction()
                ? new Value(rounded.nearest(), origin == Origin.MIXED ? origin : Origin.ROUNDED, rounded)
                : Value.of(plain, Origin.MEASURED);
    }

    private Value arithmetic(String function, Expr plain, List<Value> arguments) {
        List<Formula> operands = Lists.map(arguments, Value::formula);
        Value first = arguments.getFirst();
        String word = OPERATORS.getOrDefault(function.equals("mod") ? "%" : function, function);
        if (word.equals("least") || word.equals("greatest")) {
            Formula extreme =
                    operands.stream().reduce((a, b) -> a.then(word, b)).orElseThrow();
            return known(plain, Origin.chosen(origins(arguments), Type.DOUBLE), extreme);
        }
        if (arguments.size() == 1 && word.matches("[-+@]|abs")) {
            Formula formula =
                    word.equals("+") ? first.formula() : first.formula().then(word.equals("-") ? "negate" : "abs");
            return known(plain, first.origin(), formula);
        }
        if (!OPERATORS.containsValue(word) || !arguments.getLast().expr().type().equals(Type.DOUBLE)) {
            return unknown(function, plain, arguments);
        }
        Origin origin = Origin.computed(origins(arguments));
        if (origin == Origin.GIVEN && word.startsWith("/")) {
            origin = operands.stream().allMatch(Formula::isInteger) ? Origin.RATIO : Origin.COMPUTED;
        }
        return known(plain, origin, Formula.step(word, operands));
    }

    private static Value known(Expr expr, Origin origin, Formula formula) {
        return origin.hasFraction() ? new Value(expr, origin, formula) : Value.of(expr, origin);
    }

    private Value template(Expr.Template template) {
        if (template.parts().contains(" BETWEEN ")) {
            return comparison(template);
        }
        List<Value> arguments = Lists.map(template.arguments(), this::of);
        Expr plain = with(template, Lists.map(arguments, Value::expr));
        List<Origin> origins = origins(arguments);
        if (arguments.isEmpty()) {
            // A lambda's parameter or capture. Its origin counts where the lambda is called.
            return Value.of(plain, Origin.MEASURED);
        }
        if (has(template, ROUNDED_BODY) && Origin.computed(origins) == Origin.GIVEN && !has(template, QUOTIENT_BODY)) {
            return Value.of(plain, Origin.ROUNDED);
        }
        if (has(template, "lambda ")) {
            // The lambda may round what it is given, whatever the type of its result.
            boolean rounds = ROUNDINGS.keySet().stream().anyMatch(name -> has(template, Sql.identifier(name) + "("))
                    || hasExact(template.type());
            for (Value given :
                    Lists.filter(arguments, argument -> argument.origin().isQuotient())) {
                listener.used(rounds && given.hasFraction() ? Use.ACROSS_A_LAMBDA : Use.ROUNDED, given.origin(), false);
            }
        }
        origins = has(template, QUOTIENT_BODY) ? List.of(Origin.LOST) : origins;
        return Value.of(plain, resultOf(functionOf(template), origins, template.type()));
    }

    /** A template starts with the quoted name of its function, unless it is a slice. */
    private static String functionOf(Expr expr) {
        if (expr instanceof Expr.Template template) {
            String opening = template.parts().getFirst();
            return opening.startsWith("\"") ? opening.substring(1, opening.indexOf('"', 1)) : "list_slice";
        }
        return expr instanceof Expr.Call call ? call.function() : "";
    }

    private static boolean has(Expr.Template template, String text) {
        return template.parts().stream().anyMatch(part -> part.contains(text));
    }

    /**
     * A lambda becomes a text, so this comment in it says what its body gives.
     *
     * @param isExact whether every use of a quotient in the body has its fraction
     */
    public static String remarkOn(Value body, boolean isExact) {
        return body.origin().isQuotient() || !isExact
                ? QUOTIENT_BODY
                : body.origin() == Origin.ROUNDED ? ROUNDED_BODY : "";
    }

    private Value unknown(String function, Expr plain, List<Value> arguments) {
        return Value.of(plain, resultOf(function, origins(arguments), plain.type()));
    }

    /** Of a function that carries no fraction. */
    Origin resultOf(String function, List<Origin> arguments, Type result) {
        if (Origin.appliesTo(result)) {
            if (!result.isFloatingPoint() && COMPARING.matcher(function).matches()) {
                comparesInexactly(arguments);
            }
            return Origin.after(function, arguments);
        }
        if (!BLIND.contains(function)) {
            arguments.stream()
                    .filter(Origin::isQuotient)
                    .findFirst()
                    .ifPresent(origin ->
                            listener.used(result.equals(Type.BOOLEAN) ? Use.COMPARED : Use.PRINTED, origin, false));
        }
        return Origin.GIVEN;
    }

    void comparesInexactly(List<Origin> origins) {
        origins.stream().filter(Origin::isQuotient).forEach(origin -> listener.used(Use.COMPARED, origin, false));
    }

    static List<Origin> origins(List<Value> values) {
        return Lists.map(values, Value::origin);
    }

    private static Expr with(Expr expr, List<Expr> operands) {
        Iterator<Expr> next = operands.iterator();
        return expr.mapOperands(_ -> next.next());
    }
}

package reckon.sql.fraction;

import java.math.BigDecimal;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Refusal;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.builtin.ReleasedNumbers;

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
    static final Map<String, String> ROUNDINGS = Map.of(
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

    /** A DOUBLE holds so many digits. */
    private static final int DIGITS = 15;

    public Value of(Expr expr) {
        return switch (expr) {
            case Expr.Ref ref -> columns.apply(ref.column());
            case Expr.Literal literal -> literal(literal);
            case Expr.Cast cast -> new ExactCasts(this).cast(cast);
            case Expr.Compare _, Expr.In _ -> comparison(expr);
            case Expr.Case choice -> choice(choice);
            case Expr.Call call -> call(call);
            case Expr.Template template ->
                template.parts().contains(" BETWEEN ") ? comparison(template) : others().template(template);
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
                : ROUNDINGS.containsKey(OtherCalls.functionOf(expr));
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
            return others().unknown(function, plain, arguments);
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
            // The rounding of a DOUBLE forgives the error of one cast.
            return new Value(plain, value.formula().isInteger() ? Origin.ROUNDED : Origin.GIVEN, rounded);
        }
        if (origin != Origin.MEASURED) {
            listener.used(Use.ROUNDED, origin, origin.hasFraction());
        }
        return switch (origin) {
            case LOST, MEASURED -> Value.of(plain, Origin.MEASURED);
            case MIXED -> new Value(rounded.nearest(), origin, rounded);
            case GIVEN, UNDIVIDED -> new Value(rounded.nearest(), Origin.GIVEN, rounded);
            case ROUNDED, RATIO, COMPUTED -> new Value(rounded.nearest(), Origin.ROUNDED, rounded);
        };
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
            return others().unknown(function, plain, arguments);
        }
        Origin origin = Origin.computed(origins(arguments));
        if (origin.compareTo(Origin.UNDIVIDED) <= 0 && word.startsWith("/")) {
            origin = operands.stream().allMatch(Formula::isInteger) ? Origin.RATIO : Origin.COMPUTED;
        } else if (origin == Origin.GIVEN && !operands.stream().allMatch(Formula::hasNoDecimals)) {
            origin = Origin.UNDIVIDED;
        }
        return known(plain, origin, Formula.step(word, operands));
    }

    private static Value known(Expr expr, Origin origin, Formula formula) {
        return origin.hasFraction() ? new Value(expr, origin, formula) : Value.of(expr, origin);
    }

    OtherCalls others() {
        return new OtherCalls(this);
    }

    static List<Origin> origins(List<Value> values) {
        return Lists.map(values, Value::origin);
    }

    static Expr with(Expr expr, List<Expr> operands) {
        Iterator<Expr> next = operands.iterator();
        return expr.mapOperands(_ -> next.next());
    }
}

package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;
import reckon.sql.text.Token;

/** The arithmetic around the quotients in some SQL. Whatever has no quotient, or is no arithmetic, is a {@link Given}. */
sealed interface Formula {
    /** By the name that is written. */
    Map<String, String> ROUNDINGS = Map.of(
            "round", "round",
            "round_even", "round_even",
            "roundbankers", "round_even",
            "ceil", "ceil",
            "ceiling", "ceil",
            "floor", "floor",
            "fdiv", "floor",
            "trunc", "trunc");

    /** These give the value that their first argument has in some row. */
    Set<String> PICKS = Set.of(("any_value arbitrary first last first_value last_value nth_value lag lead try"
                    + " arg_min arg_max argmin argmax min_by max_by arg_min_null arg_max_null")
            .split(" "));

    /** Words that do not stand between the terms of a sum. */
    Set<String> NO_ARITHMETIC = Set.of(
            "select from with values and or not is isnull notnull in between like ilike similar at lambda".split(" "));

    /** DuckDB computes it. */
    record Given(Fragment sql) implements Formula {}

    /** @param word of a {@link reckon.sql.exact.Program} */
    record Step(String word, List<Formula> operands) implements Formula {}

    /** CASE, {@code lag} or one of their kin. It stays SQL, so that a branch is computed only for the rows that take it. */
    record Choice(Fragment sql, List<Fragment> branches, List<Formula> values) implements Formula {}

    /** @param clauses its FILTER and OVER, if any */
    record Aggregate(String function, List<Carried> arguments, Fragment clauses) implements Formula {}

    /** The sum or the mean of a formula over many rows. */
    record Total(String function, boolean isDistinct, Formula value, Fragment clauses) implements Formula {
        /** In aggregates of 128 bits at most, which are fast. Empty if the rows must be told apart by their whole value. */
        Optional<Formula> inParts() {
            if (value instanceof Given(Fragment sql)) {
                String rest = (isDistinct ? "(DISTINCT " : "(") + sql.text() + ") " + clauses.text();
                return Optional.of(new Step(
                        "/", List.of(new Given(Fragment.of("sum" + rest)), new Given(Fragment.of("count" + rest)))));
            }
            List<Formula> sums = Stream.of("whole", "rest", "tally")
                    .map(word -> new Carried(ExactFunctions.UNITS, new Step(word, List.of(value))))
                    .<Formula>map(part -> new Aggregate("sum", List.of(part), clauses))
                    .toList();
            return isDistinct ? Optional.empty() : Optional.of(new Step(function, sums));
        }
    }

    /** A formula's value in the type that this function gives. */
    record Carried(ExactFunctions by, Formula value) {}

    static Formula of(Fragment sql) {
        boolean mayDivide = sql.tokens().stream().anyMatch(Formula::divides);
        return (mayDivide ? sum(sql) : Optional.<Formula>empty()).orElse(new Given(sql));
    }

    static boolean divides(Token token) {
        return token.is("/") || token.is("avg") || token.is("mean") || token.is("fdiv");
    }

    static Formula number(int value) {
        return new Given(Fragment.of(Integer.toString(value)));
    }

    /** Empty if it has no quotient. */
    private static Optional<Formula> sum(Fragment sql) {
        int lastSign = -1;
        int lastFactor = -1;
        for (int index = 0; index < sql.size(); index = Operand.endOfPart(sql, index) + 1) {
            Token token = sql.at(index);
            if (endsArithmetic(sql, index)) {
                return Optional.empty();
            }
            if (followsOperand(sql, index) && (token.is("+") || token.is("-"))) {
                lastSign = index;
            } else if (followsOperand(sql, index) && (token.is("*") || token.is("/") || token.is("%"))) {
                lastFactor = index;
            }
        }
        int at = lastSign >= 0 ? lastSign : lastFactor;
        if (at >= 0) {
            String operator = sql.at(at).text() + (sql.at(at + 1).is("/") ? "/" : "");
            List<Formula> sides = List.of(of(sql.slice(0, at)), of(sql.slice(at + operator.length(), sql.size())));
            return operator.equals("/") ? Optional.of(new Step("/", sides)) : step(operator, sides);
        }
        if (sql.at(0).is("-") || sql.at(0).is("+")) {
            Optional<Formula> value = sum(sql.slice(1, sql.size()));
            return sql.at(0).is("+") ? value : value.map(each -> new Step("negate", List.of(each)));
        }
        return Operand.of(sql).flatMap(Formula::ofOperand);
    }

    static boolean endsArithmetic(Fragment sql, int index) {
        Token token = sql.at(index);
        return token.kind() == Token.Kind.SYMBOL
                ? !"+-*/%.:([".contains(token.text())
                : NO_ARITHMETIC.contains(token.name()) && Operand.isKeyword(sql, index, token.name());
    }

    /** The sign in {@code 1e-3} does not. */
    private static boolean followsOperand(Fragment sql, int index) {
        Token before = sql.at(index - 1);
        return before.kind() == Token.Kind.SYMBOL
                ? before.nesting() < 0 || before.is(".")
                : before.kind() != Token.Kind.WORD || !before.text().matches("(?i)[\\d_]+e");
    }

    /** Empty if no operand has a quotient. */
    static Optional<Formula> step(String word, List<Formula> operands) {
        return operands.stream().allMatch(Given.class::isInstance)
                ? Optional.empty()
                : Optional.of(new Step(word, operands));
    }

    /** Empty if it has no quotient. */
    static Optional<Formula> ofOperand(Operand operand) {
        Fragment sql = operand.sql();
        if (operand.suffix() == 0 && sql.at(0).is("(")) {
            return sum(sql.slice(1, sql.size() - 1));
        }
        if (operand.suffix() == 0 && sql.at(0).is("case")) {
            return choice(sql, resultsOf(sql));
        }
        return operand.call().flatMap(call -> ofCall(operand, call.function(), call.arguments()));
    }

    private static Optional<Formula> ofCall(Operand call, String function, List<Fragment> arguments) {
        int count = arguments.size();
        if (count == 0
                || arguments.stream()
                        .anyMatch(each -> each.at(0).is("*") || each.at(0).is("unpack"))) {
            return Optional.empty();
        }
        if (PICKS.contains(function)) {
            return pick(call.sql(), function, arguments);
        }
        return switch (function) {
            case "sum", "avg", "mean", "min", "max" -> {
                // An exact total does not depend on the order of its rows.
                Fragment first = arguments.getFirst();
                int order = first.next(0, "order");
                yield (count == 1 || order < first.size()) && call.sql().isRepeatable()
                        ? aggregate(call, function.replace("mean", "avg"), first.slice(0, order))
                        : Optional.empty();
            }
            case "fdiv" ->
                Optional.of(new Step("floor", List.of(new Step("/", Lists.map(arguments, Formula::of)), number(0))));
            case "coalesce", "ifnull" -> choice(call.sql(), arguments);
            case "if" -> choice(call.sql(), arguments.subList(1, count));
            case "abs", "nullif" -> step(function, Lists.map(arguments, Formula::of));
            case "mod" -> step("%", Lists.map(arguments, Formula::of));
            case "least", "greatest" -> {
                List<Formula> values = Lists.map(arguments, Formula::of);
                yield step(function, values)
                        .flatMap(_ -> values.stream().reduce((a, b) -> new Step(function, List.of(a, b))));
            }
            default ->
                Optional.ofNullable(ROUNDINGS.get(function))
                        .flatMap(word -> step(
                                word,
                                List.of(
                                        of(arguments.getFirst()),
                                        count == 1 ? number(0) : new Given(arguments.get(1)))));
        };
    }

    private static Optional<Formula> aggregate(Operand call, String function, Fragment argument) {
        boolean isDistinct = argument.at(0).is("distinct");
        Formula value = of(isDistinct || argument.at(0).is("all") ? argument.slice(1, argument.size()) : argument);
        if (value instanceof Given && !function.equals("avg")) {
            return Optional.empty();
        }
        Fragment clauses = call.sql()
                .slice(call.sql().closing(call.name() + 1) + 1, call.sql().size());
        if (function.equals("min") || function.equals("max")) {
            List<Carried> arguments =
                    List.of(new Carried(ExactFunctions.FRACTION, value), new Carried(ExactFunctions.DOUBLE, value));
            return Optional.of(new Aggregate("arg_" + function, arguments, clauses));
        }
        return Optional.of(new Total(function, isDistinct, value, clauses));
    }

    /** The first argument gives the type, also to the default of {@code lag}. */
    private static Optional<Formula> pick(Fragment sql, String function, List<Fragment> arguments) {
        List<Fragment> values = new ArrayList<>();
        for (Fragment argument : arguments) {
            int first = argument.at(0).is("distinct") || argument.at(0).is("all") ? 1 : 0;
            int end = argument.next(first, "order", "ignore", "respect");
            values.add(argument.slice(first, end));
            if (end < argument.size()) {
                break;
            }
        }
        boolean hasDefault = function.matches("lag|lead") && values.size() == 3;
        return of(values.getFirst()) instanceof Given
                ? Optional.empty()
                : choice(sql, hasDefault ? List.of(values.getFirst(), values.getLast()) : values.subList(0, 1));
    }

    private static Optional<Formula> choice(Fragment sql, List<Fragment> branches) {
        List<Formula> values = Lists.map(branches, Formula::of);
        return step("", values).map(_ -> new Choice(sql, branches, values));
    }

    private static List<Fragment> resultsOf(Fragment choice) {
        List<Fragment> results = new ArrayList<>();
        int start = -1;
        for (int index = 1; index < choice.size(); index = Operand.endOfPart(choice, index) + 1) {
            int at = index;
            if (Stream.of("when", "then", "else", "end").anyMatch(word -> Operand.isKeyword(choice, at, word))) {
                if (start >= 0) {
                    results.add(choice.slice(start, index));
                }
                start = choice.at(index).is("when") ? -1 : index + 1;
            }
        }
        return results;
    }
}

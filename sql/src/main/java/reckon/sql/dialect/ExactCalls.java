package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Sql;
import reckon.sql.builtin.ExactFunctions;
import reckon.sql.exact.Program;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;
import reckon.sql.text.Token;

/**
 * Writes each rounded or cast {@link Formula} of some SQL as a call of {@link ExactFunctions}, and each comparison within.
 */
final class ExactCalls {
    /** Before the key, in the words of a call that is only bound. */
    static final String MARK = " for ";

    private static final Pattern DECIMAL = Pattern.compile("dec|decimal|numeric");
    private static final Pattern INTEGER = Pattern.compile(
            "u?(tiny|small|big)?int|hugeint|u?integer|u?int(1|2|4|8|16|32|64)|int128|long|short|signed");

    /**
     * The keys of the formulas that need another form than the usual one.
     *
     * @param packed those that may have only one aggregate, as in a PIVOT
     * @param typed those that stand for formulas of several types, as with COLUMNS
     */
    record Forms(Set<String> packed, Set<String> typed) {}

    private final FormulaKeys names;
    private final Forms forms;
    private final Predicate<String> isChosen;
    private final boolean isMarked;
    private final SequencedSet<String> keys = new LinkedHashSet<>();

    /** @param isChosen by its key, whether a formula is rewritten. The formulas within one that is not are asked too. */
    ExactCalls(FormulaKeys names, Forms forms, Predicate<String> isChosen, boolean isMarked) {
        this.names = names;
        this.forms = forms;
        this.isChosen = isChosen;
        this.isMarked = isMarked;
    }

    /** Of the formulas that were met, outer ones first. */
    SequencedSet<String> keys() {
        return keys;
    }

    /** Whether it is a call that rounds, or a cast to exact numbers. */
    static boolean rounds(Operand operand) {
        return operand.cast()
                        .filter(cast -> isExact(cast.type()) || PlainForms.roundsElements(cast))
                        .isPresent()
                || operand.call()
                        .filter(call -> Formula.ROUNDINGS.containsKey(call.function()))
                        .isPresent();
    }

    /** Those of these tokens that stand in something that rounds. */
    static BitSet rounded(Fragment sql, int from, int to) {
        BitSet tokens = new BitSet();
        for (int index = from; index < to; index = tokens.nextClearBit(index + 1)) {
            for (Operand operand : Lists.filter(Operand.startingAt(sql, index), ExactCalls::rounds)) {
                tokens.set(index, index + operand.sql().size());
            }
        }
        return tokens;
    }

    static boolean isExact(Fragment type) {
        return scaleOf(type).isPresent();
    }

    private static Optional<Integer> scaleOf(Fragment type) {
        if (type.at(type.size() - 1).is("]")) {
            return Optional.empty();
        }
        if (INTEGER.matcher(type.at(0).name()).matches() && type.size() == 1) {
            return Optional.of(0);
        }
        if (!DECIMAL.matcher(type.at(0).name()).matches()) {
            return Optional.empty();
        }
        return switch (type.size()) {
            case 1 -> Optional.of(3);
            case 4 -> Optional.of(0);
            case 6 ->
                Optional.of(type.at(4).text())
                        .filter(text -> text.matches("\\d\\d?"))
                        .map(Integer::valueOf);
            default -> Optional.empty();
        };
    }

    String text(Fragment sql) {
        return sql.text(edits(sql, 0, sql.size(), 0));
    }

    /** @param rounded the tokens before this one stand in something that rounds */
    private List<Fragment.Edit> edits(Fragment sql, int from, int to, int rounded) {
        List<Fragment.Edit> edits = new ArrayList<>();
        int roundedUntil = rounded;
        for (int index = from; index < to; index++) {
            Optional<Fragment.Edit> edit = index < roundedUntil ? comparison(sql, index) : Optional.empty();
            for (Operand operand : Operand.startingAt(sql, index)) {
                int first = index;
                int end = first + operand.sql().size();
                if (edit.isEmpty() && end <= to && rounds(operand)) {
                    edit = rewritten(operand).map(call -> new Fragment.Edit(first, end - 1, " " + call));
                    roundedUntil = Math.max(roundedUntil, end);
                }
            }
            if (edit.isPresent()) {
                edits.add(edit.get());
                index = edit.get().last();
            } else if (sql.callAt(index).equals("typeof")) {
                // No plan would show what types its formulas have.
                index = sql.closing(index + 1);
            }
        }
        return edits;
    }

    /** The one that starts at this token of a condition, if it has a quotient. */
    private Optional<Fragment.Edit> comparison(Fragment sql, int first) {
        if (Stream.of("when", "and", "or", "not", "(").noneMatch(sql.at(first - 1)::is)) {
            return Optional.empty();
        }
        int sign = endOfSide(sql, first);
        int right = sign;
        while (isComparing(sql.at(right))) {
            right++;
        }
        int end = endOfSide(sql, right);
        if (first < sign && sign == right) {
            return membership(sql, first, sign);
        }
        if (first == sign || right == end || isOperator(sql.at(end))) {
            return Optional.empty();
        }
        String operator = sql.slice(sign, right).text();
        String key = names.of(sql.slice(first, end));
        return Formula.step("compare", List.of(Formula.of(sql.slice(first, sign)), Formula.of(sql.slice(right, end))))
                .filter(_ -> chooses(key))
                .map(sides -> new Fragment.Edit(
                        first, end - 1, " " + call(ExactFunctions.DOUBLE, sides, key) + " " + operator + " 0"));
    }

    /** BETWEEN and IN become the comparisons that they stand for, if one of those is rewritten. */
    private Optional<Fragment.Edit> membership(Fragment sql, int first, int sign) {
        int word = sql.at(sign).is("not") ? sign + 1 : sign;
        Fragment value = sql.slice(first, sign);
        int end;
        String spelt;
        if (sql.at(word).is("between")) {
            int and = endOfSide(sql, word + 1);
            if (!sql.at(and).is("and")) {
                return Optional.empty();
            }
            end = endOfSide(sql, and + 1);
            spelt = "(%1$s >= %2$s AND %1$s <= %3$s)"
                    .formatted(
                            value.text(),
                            sql.slice(word + 1, and).text(),
                            sql.slice(and + 1, end).text());
        } else if (sql.at(word).is("in")
                && sql.at(word + 1).is("(")
                && sql.at(word + 2).nesting() == 0
                && !Formula.endsArithmetic(sql, word + 2)) {
            end = sql.closing(word + 1) + 1;
            spelt = sql.items(word + 1).stream()
                    .map(item -> value.text() + " = (" + item.text() + ")")
                    .collect(Collectors.joining(" OR ", "(", ")"));
        } else {
            return Optional.empty();
        }
        if (!value.isRepeatable() || isOperator(sql.at(end))) {
            return Optional.empty();
        }
        Fragment comparisons = Fragment.of(spelt);
        return Optional.of(edits(comparisons, 0, comparisons.size(), comparisons.size()))
                .filter(edits -> !edits.isEmpty())
                .map(edits -> new Fragment.Edit(
                        first, end - 1, (word > sign ? " (NOT " : " (") + comparisons.text(edits) + ")"));
    }

    /** One such as {@code ^} or {@code <<} takes its operand out of the side before it. */
    private static boolean isOperator(Token token) {
        return token.kind() == Token.Kind.SYMBOL && token.nesting() == 0 && !token.is(",");
    }

    private static int endOfSide(Fragment sql, int first) {
        int end = first;
        while (end < sql.size()
                && sql.at(end).nesting() >= 0
                && !isComparing(sql.at(end))
                && Stream.of("then", ",").noneMatch(sql.at(end)::is)
                && !Formula.endsArithmetic(sql, end)) {
            end = Operand.endOfPart(sql, end) + 1;
        }
        return end;
    }

    private static boolean isComparing(Token token) {
        return token.kind() == Token.Kind.SYMBOL && "<>=!".contains(token.text());
    }

    private boolean chooses(String key) {
        keys.add(key);
        return isChosen.test(key);
    }

    private Optional<String> rewritten(Operand operand) {
        Optional<Operand.Cast> cast = operand.cast();
        Optional<Formula> formula = cast.isPresent()
                ? Optional.of(Formula.of(cast.get().value()))
                        .filter(value -> !(value instanceof Formula.Given)
                                && isExact(cast.get().type()))
                : Formula.ofOperand(operand);
        if (formula.isEmpty()) {
            return Optional.empty();
        }
        String key = names.of(operand.sql());
        if (!chooses(key)) {
            return Optional.empty();
        }
        if (cast.isPresent()) {
            return Optional.of(cast(cast.get(), formula.get(), key));
        }
        String call = call(ExactFunctions.DOUBLE, formula.get(), key);
        return Optional.of(
                forms.typed().contains(key)
                        ? "cast_to_type(" + call + ", " + operand.sql().text() + ")"
                        : call);
    }

    /** As the DOUBLE that it replaces, a tie goes to the even integer, and away from zero in a DECIMAL. */
    private String cast(Operand.Cast cast, Formula value, String key) {
        int scale = scaleOf(cast.type()).orElseThrow();
        boolean isDecimal = DECIMAL.matcher(cast.type().at(0).name()).matches();
        String keyword = cast.isTried() ? "TRY_CAST" : "CAST";
        String units = call(
                cast.isTried() ? ExactFunctions.TRIED_UNITS : ExactFunctions.UNITS,
                new Formula.Step(isDecimal ? "round_units" : "round_even_units", List.of(value, Formula.number(scale))),
                key);
        if (scale > 0) {
            units = "%s(%s AS DECIMAL(38, 0)) * .%s1".formatted(keyword, units, "0".repeat(scale - 1));
        }
        return keyword + "(" + units + " AS " + cast.type().text() + ")";
    }

    private String call(ExactFunctions function, Formula formula, String key) {
        List<String> words = new ArrayList<>();
        List<String> operands = new ArrayList<>();
        collect(formula, key, words, operands);
        return Sql.identifier(function.function) + "("
                + Sql.literal(String.join(" ", words) + (isMarked ? MARK + key : "")) + ", "
                + String.join(", ", operands) + ")";
    }

    private void collect(Formula formula, String key, List<String> words, List<String> operands) {
        switch (formula) {
            case Formula.Step step -> {
                step.operands().forEach(operand -> collect(operand, key, words, operands));
                words.add(step.word());
            }
            case Formula.Given given -> {
                words.add(Program.OPERAND);
                Fragment sql = given.sql();
                operands.add(sql.text(edits(sql, 0, sql.size(), sql.size())));
            }
            case Formula.Choice choice -> {
                words.add(Program.OPERAND);
                operands.add(choice(choice, key));
            }
            case Formula.Total total -> {
                Optional<Formula> parts =
                        total.inParts().filter(_ -> !forms.packed().contains(key));
                if (parts.isPresent()) {
                    collect(parts.get(), key, words, operands);
                } else {
                    words.addAll(List.of(Program.OPERAND, "packed_" + total.function()));
                    operands.add(packed(total, key));
                }
            }
            case Formula.Aggregate(String function, List<Formula.Carried> arguments, Fragment clauses) -> {
                words.add(Program.OPERAND);
                String each = Sql.commas(
                        arguments,
                        argument -> call(
                                argument.by(), new Formula.Step(Program.AGGREGATED, List.of(argument.value())), key));
                operands.add(
                        function + "(" + each + ") " + clauses.text(edits(clauses, 0, clauses.size(), clauses.size())));
            }
        }
    }

    /** One sum of numbers of any length, which pass as the texts of fractions. */
    private String packed(Formula.Total total, String key) {
        Formula row = new Formula.Step(Program.AGGREGATED, List.of(new Formula.Step("pack", List.of(total.value()))));
        Fragment clauses = total.clauses();
        return "encode(CAST(sum(%sCAST(split_part(decode(%s), '/', 1) AS BIGNUM)) %s AS VARCHAR) || '/1')"
                .formatted(
                        total.isDistinct() ? "DISTINCT " : "",
                        call(ExactFunctions.FRACTION, row, key),
                        clauses.text(edits(clauses, 0, clauses.size(), clauses.size())));
    }

    private String choice(Formula.Choice choice, String key) {
        Fragment sql = choice.sql();
        List<Fragment.Edit> edits = new ArrayList<>();
        int next = 0;
        for (int i = 0; i < choice.branches().size(); i++) {
            Fragment branch = choice.branches().get(i);
            int first = sql.tokens().indexOf(branch.at(0));
            edits.addAll(edits(sql, next, first, first));
            next = first + branch.size();
            edits.add(new Fragment.Edit(
                    first,
                    next - 1,
                    " " + call(ExactFunctions.FRACTION, choice.values().get(i), key)));
        }
        edits.addAll(edits(sql, next, sql.size(), sql.size()));
        return sql.text(edits);
    }
}

package reckon.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What binds tighter than any operator: a name, literal, call, CASE or bracket, and each cast, field, index or call that
 * follows it, as in {@code (a / b).round(2)::DECIMAL(12, 2)}.
 *
 * @param sql all of its tokens, and no others
 * @param suffix where the last of those that follow starts, or 0 if none does
 */
public record Operand(Fragment sql, int suffix) {
    /** A bracket after one of these is no call. */
    private static final Set<String> BEFORE_A_VALUE = Set.of(
            ("select distinct all case when then else and or not on where having qualify by between limit offset using"
                            + " from as like rows groups")
                    .split(" "));

    /** A function with its arguments, of which the first may have stood before a dot. */
    public record Call(String function, List<Fragment> arguments) {}

    /** @param type its tokens */
    public record Cast(Fragment value, Fragment type, boolean isTried) {}

    /** Those that start at this token, the longest first. */
    public static List<Operand> startingAt(Fragment sql, int first) {
        Token token = sql.at(first);
        Token before = sql.at(first - 1);
        boolean continues =
                before.is(".") || (before.is(":") && sql.at(first - 2).is(":"));
        int last;
        if (token.is("case") && !continues && !before.is("as")) {
            last = endOfCase(sql, first);
        } else if (token.nesting() > 0
                && (before.name().isEmpty() || isBeforeValue(before))
                && !isIndex(token, before)) {
            last = sql.closing(first);
        } else if (token.kind() != Token.Kind.SYMBOL && !continues && !isBeforeValue(token)) {
            last = sql.callAt(first).isEmpty() ? first : sql.endOfCall(first);
        } else {
            return List.of();
        }
        List<Operand> operands = new ArrayList<>();
        for (int suffix = first; last < sql.size(); ) {
            operands.addFirst(new Operand(sql.slice(first, last + 1), suffix - first));
            suffix = last + 1;
            if (sql.at(suffix).is(":") && sql.at(suffix + 1).is(":")) {
                last = sql.at(suffix + 3).is("(") ? sql.closing(suffix + 3) : suffix + 2;
                while (sql.at(last + 1).is("[")) {
                    last = sql.closing(last + 1);
                }
            } else if (sql.at(suffix).is(".") && !sql.at(suffix + 1).name().isEmpty()) {
                last = sql.callAt(suffix + 1).isEmpty() ? suffix + 1 : sql.endOfCall(suffix + 1);
            } else if (sql.at(suffix).is("[")) {
                last = sql.closing(suffix);
            } else {
                break;
            }
        }
        return operands;
    }

    /** Empty unless these tokens are just one operand. */
    public static Optional<Operand> of(Fragment sql) {
        return startingAt(sql, 0).stream().findFirst().filter(operand -> operand.sql.size() == sql.size());
    }

    private static boolean isIndex(Token bracket, Token before) {
        return bracket.is("[") && (before.nesting() < 0 || before.kind() == Token.Kind.STRING);
    }

    private static boolean isBeforeValue(Token token) {
        return token.kind() == Token.Kind.WORD && BEFORE_A_VALUE.contains(token.name());
    }

    /** The last token of the bracket or CASE that starts here, or else this one. */
    public static int endOfPart(Fragment sql, int first) {
        return isKeyword(sql, first, "case") ? endOfCase(sql, first) : sql.closing(first);
    }

    private static int endOfCase(Fragment sql, int first) {
        int index = first + 1;
        while (index < sql.size() && !isKeyword(sql, index, "end")) {
            index = endOfPart(sql, index) + 1;
        }
        return index;
    }

    /** It is a name in {@code t.end} and {@code AS end}, but not after the number {@code 1.}. */
    public static boolean isKeyword(Fragment sql, int index, String keyword) {
        return sql.at(index).is(keyword)
                && !sql.at(index - 1).is("as")
                && (!sql.at(index - 1).is(".") || sql.at(index - 2).text().matches("\\d+"));
    }

    /** The token that names the function, if it is a call. */
    public int name() {
        return suffix == 0 ? 0 : suffix + 1;
    }

    public Optional<Call> call() {
        if (sql.callAt(name()).isEmpty() || (suffix > 0 && !sql.at(suffix).is("."))) {
            return Optional.empty();
        }
        List<Fragment> arguments = new ArrayList<>(sql.items(name() + 1));
        if (suffix > 0 && !sql.slice(0, suffix).text().matches("(?i)((system|temp)\\.)?main|system|temp")) {
            arguments.addFirst(sql.slice(0, suffix));
        }
        return Optional.of(new Call(sql.callAt(name()), arguments));
    }

    public Optional<Cast> cast() {
        if (suffix > 0) {
            return sql.at(suffix).is(":")
                    ? Optional.of(new Cast(sql.slice(0, suffix), sql.slice(suffix + 2, sql.size()), false))
                    : Optional.empty();
        }
        int as = sql.callAt(0).matches("(try_)?cast") ? sql.next(2, "as") : sql.size();
        return sql.at(as).is("as")
                ? Optional.of(new Cast(
                        sql.slice(2, as),
                        sql.slice(as + 1, sql.size() - 1),
                        sql.at(0).is("try_cast")))
                : Optional.empty();
    }
}

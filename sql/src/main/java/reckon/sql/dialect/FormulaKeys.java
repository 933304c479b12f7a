package reckon.sql.dialect;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;
import reckon.sql.text.Token;

/**
 * The names by which a trial judges the formulas of one statement. A key leaves out brackets and the names of tables, so
 * a formula in GROUP BY is rewritten if, and only if, its selected copy is. Once a key has stood for different types, it is
 * split by those names and by the SELECT.
 */
final class FormulaKeys {
    private final String file;

    /** By the place in the text, the token that begins the SELECT around it. */
    private final NavigableMap<Integer, Integer> selects = new TreeMap<>();

    private final Set<String> split = new HashSet<>();
    private final Set<String> parts = new HashSet<>();

    /** That of the last formula, which also holds for the copies of its parts. */
    private int select;

    FormulaKeys(Fragment statement) {
        this.file = statement.file();
        Deque<Integer> outer = new ArrayDeque<>();
        int current = 0;
        for (int index = 0; index < statement.size(); index++) {
            Token token = statement.at(index);
            if (token.nesting() > 0) {
                outer.push(current);
            } else if (token.nesting() < 0) {
                current = outer.pop();
            } else if (Operand.isKeyword(statement, index, "select")) {
                current = index;
            }
            selects.put(token.start(), current);
        }
    }

    String of(Fragment formula) {
        return of(formula, 0);
    }

    /** @param place tells apart several things within the formula */
    String of(Fragment formula, int place) {
        String key = place + " " + spelt(formula, false);
        if (formula.file().equals(file)) {
            select = Objects.requireNonNull(selects.floorEntry(formula.at(0).start()))
                    .getValue();
        }
        if (!split.contains(key)) {
            return key;
        }
        String part = place + " " + spelt(formula, true) + " in " + select;
        parts.add(part);
        return part;
    }

    /** Whether any of these keys could still be split. */
    boolean split(Set<String> keys) {
        return split.addAll(keys.stream().filter(key -> !parts.contains(key)).toList());
    }

    private static String spelt(Fragment sql, boolean withTables) {
        return IntStream.range(0, sql.size())
                .filter(i -> sql.at(i).nesting() == 0 && !sql.at(i).is("."))
                .filter(i -> withTables
                        || !sql.at(i + 1).is(".")
                        || !sql.callAt(i + 2).isEmpty())
                .mapToObj(sql::at)
                .map(token -> token.kind() == Token.Kind.SYMBOL ? token.text() : token.name())
                .collect(Collectors.joining(" "));
    }
}

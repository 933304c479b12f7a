package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;

/**
 * Spells two forms so that a {@link Formula} can read their quotients.
 *
 * <pre>
 * CASE a / b WHEN 7 THEN ...  =>  CASE WHEN (a / b) = (7) THEN ...
 * [a / b, 1]::DECIMAL(9, 2)[]  =>  [CAST(a / b AS DECIMAL(9, 2)), CAST(1 AS DECIMAL(9, 2))]::DECIMAL(9, 2)[]
 * </pre>
 */
final class PlainForms {
    private PlainForms() {}

    /** The first is how DuckDB itself reads such a CASE. Each edit is made from the end, so that inner ones come first. */
    static Fragment withSearchedCases(Fragment statement) {
        Fragment sql = statement;
        BitSet rounded = ExactCalls.rounded(statement, 0, statement.size());
        for (int index = rounded.length() - 1; index >= 0; index = rounded.previousSetBit(index - 1)) {
            if (Operand.isKeyword(sql, index, "case") && !sql.at(index + 1).is("when")) {
                List<Fragment.Edit> edits = searched(sql, index);
                sql = edits.isEmpty() ? sql : Fragment.of(sql.text(edits));
            }
        }
        return sql;
    }

    private static List<Fragment.Edit> searched(Fragment sql, int first) {
        int end = Operand.endOfPart(sql, first);
        int when = next(sql, first + 1, end, "when");
        Fragment subject = sql.slice(first + 1, when);
        if (!divides(sql.slice(first, end)) || !subject.isRepeatable()) {
            return List.of();
        }
        List<Fragment.Edit> edits = new ArrayList<>(List.of(new Fragment.Edit(first + 1, when - 1, " ")));
        while (when < end) {
            int then = next(sql, when + 1, end, "then");
            String value = sql.slice(when + 1, then).text();
            edits.add(new Fragment.Edit(when + 1, then - 1, " (" + subject.text() + ") = (" + value + ")"));
            when = next(sql, then, end, "when");
        }
        return edits;
    }

    private static int next(Fragment sql, int from, int end, String keyword) {
        int index = from;
        while (index < end && !Operand.isKeyword(sql, index, keyword)) {
            index = Operand.endOfPart(sql, index) + 1;
        }
        return index;
    }

    /** An element's own cast is met in turn, since it stands further on. */
    static Fragment withCastElements(Fragment statement) {
        Fragment sql = statement;
        for (int index = 0; index < sql.size(); index++) {
            for (Operand operand : Operand.startingAt(sql, index)) {
                List<Fragment.Edit> edits = new ArrayList<>();
                Fragment whole = sql;
                operand.cast()
                        .filter(cast -> divides(cast.value()) && roundsElements(cast))
                        .ifPresent(cast -> elementsOf(cast).forEach(element -> edits.add(edit(whole, element))));
                if (!edits.isEmpty()) {
                    sql = Fragment.of(sql.text(edits));
                    break;
                }
            }
        }
        return sql;
    }

    private static Fragment.Edit edit(Fragment sql, Operand.Cast element) {
        int first = sql.tokens().indexOf(element.value().at(0));
        return new Fragment.Edit(
                first,
                first + element.value().size() - 1,
                " %s(%s AS %s)"
                        .formatted(
                                element.isTried() ? "TRY_CAST" : "CAST",
                                element.value().text(),
                                element.type().text()));
    }

    /** Whether it makes exact numbers of the elements of a list or struct that is written out. */
    static boolean roundsElements(Operand.Cast cast) {
        return elementsOf(cast).stream()
                .anyMatch(element -> ExactCalls.isExact(element.type()) || roundsElements(element));
    }

    /** The casts that this one stands for. */
    private static List<Operand.Cast> elementsOf(Operand.Cast cast) {
        Fragment value = bare(cast.value());
        Fragment type = cast.type();
        int opening = value.at(0).is("array") || value.callAt(0).matches("list_value|list_pack|array_value") ? 1 : 0;
        if (value.at(opening).nesting() <= 0 || value.closing(opening) != value.size() - 1) {
            return List.of();
        }
        List<Operand.Cast> elements = new ArrayList<>();
        for (Fragment item : value.items(opening)) {
            if (value.at(0).is("{")) {
                fieldOf(type, item.at(0).text())
                        .ifPresent(field ->
                                elements.add(new Operand.Cast(item.slice(2, item.size()), field, cast.isTried())));
            } else if (type.at(type.size() - 1).is("]")) {
                Fragment each =
                        type.slice(0, type.size() - (type.at(type.size() - 2).is("[") ? 2 : 3));
                elements.add(new Operand.Cast(item.slice(0, item.next(0, "for")), each, cast.isTried()));
                if (item.next(0, "for") < item.size()) {
                    break;
                }
            }
        }
        return elements;
    }

    private static Optional<Fragment> fieldOf(Fragment type, String name) {
        return type.callAt(0).equals("struct") && type.closing(1) == type.size() - 1
                ? type.items(1).stream()
                        .filter(field -> field.at(0).text().equalsIgnoreCase(name))
                        .map(field -> field.slice(1, field.size()))
                        .findFirst()
                : Optional.empty();
    }

    private static Fragment bare(Fragment sql) {
        return sql.at(0).is("(")
                        && sql.closing(0) == sql.size() - 1
                        && sql.items(0).size() == 1
                ? bare(sql.slice(1, sql.size() - 1))
                : sql;
    }

    private static boolean divides(Fragment sql) {
        return sql.tokens().stream().anyMatch(Formula::divides);
    }
}

package reckon.sql.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.Lists;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;

/**
 * The names that a {@code COLUMNS} computes from those of its tables. An exact formula may need an operand twice, and
 * DuckDB takes two copies of such a {@code COLUMNS} for different ones. Two copies of a list are equal.
 */
final class ChosenColumns {
    private static final Pattern RAISED = Pattern.compile("chosen columns <([0-9A-F ]+)>");

    private ChosenColumns() {}

    /** The edit that lists them, if such a call starts at this token. */
    static Optional<Fragment.Edit> listAt(Fragment sql, int index, Mends.Query query) {
        if (!sql.callAt(index).equals("columns")) {
            return Optional.empty();
        }
        int first = index + 2;
        int last = sql.closing(index + 1) - 1;
        Fragment choice = sql.slice(first, last + 1);
        if (choice.tokens().stream().noneMatch(token -> token.is("lambda") || token.is(">") || token.is("for"))) {
            return Optional.empty();
        }
        // A bare lambda stands for the first of these.
        return List.of("list_filter(*, " + choice.text() + ")", choice.text()).stream()
                .map(names -> sql.text(List.of(new Fragment.Edit(first, last, asOneName(names)))))
                .flatMap(trial -> raisedBy(trial, query).stream())
                .findFirst()
                .map(names -> new Fragment.Edit(first, last, Sql.list(names)));
    }

    /** No plan keeps the names. So a trial asks for one column whose name spells them all, and the error quotes it. */
    private static String asOneName(String names) {
        return "['chosen columns <' || array_to_string(list_transform(%s, lambda name: hex(name)), ' ') || '>']"
                .formatted(names);
    }

    private static Optional<List<String>> raisedBy(String trial, Mends.Query query) {
        try {
            var _ = query.planner().apply(query.statement().withBody(trial));
        } catch (Refusal refusal) {
            Matcher raised = RAISED.matcher(String.valueOf(refusal.getMessage()));
            if (raised.find()) {
                return Optional.of(Lists.map(
                        List.of(raised.group(1).split(" ", -1)),
                        digits -> new String(HexFormat.of().parseHex(digits), UTF_8)));
            }
        }
        return Optional.empty();
    }
}

package reckon.sql.bind;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import reckon.plan.Format;
import reckon.plan.SourceSpec;
import reckon.sql.Refusal;
import reckon.sql.script.HidingMacros;
import reckon.sql.script.Script;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.Token;

/**
 * Gives a pipeline that has {@code store_rejects} its table of bad rows, and a check on their number. Both are ordinary
 * statements over a second reading of the same files, so they are planned, retried and published as any other.
 */
public final class RejectTable {
    /** So few that a depot which sends rubbish fails the night, instead of going unbilled. */
    public static final long DEFAULT_MAX_ROWS = 10;

    private static final String OPTION = "store_rejects";

    private RejectTable() {}

    /** The statements follow the last one that stores rejects, on its line, so that errors keep their line numbers. */
    public static String addTo(String sql, long maxRows) {
        if (!sql.toLowerCase(Locale.ROOT).contains(OPTION) || !isPipeline(sql)) {
            return sql;
        }
        Fragment file = new Fragment(sql, Lexer.tokens(sql));
        SequencedSet<String> listings = new LinkedHashSet<>();
        int last = 0;
        for (int index = 0; index < file.size(); index++) {
            if (Format.readBy(file.callAt(index)).filter(Format::isText).isPresent()
                    && storesRejects(file.items(index + 1))) {
                last = file.closing(index + 1);
                listings.add("SELECT DISTINCT * FROM " + onOneLine(file.slice(index, last)) + ", "
                        + SourceSpec.Rejects.OPTION + " = true)");
            }
        }
        if (listings.isEmpty()) {
            return sql;
        }
        while (last + 1 < file.size() && !file.at(last + 1).is(";")) {
            last++;
        }
        String table = "CREATE TABLE reject_errors AS " + String.join(" UNION ", listings);
        String check = "SELECT error(concat('Bad rows: ', count(*), ', but --max-rejects allows " + maxRows
                + ". The first is in ', arg_min(concat(file, ': line ', line, ': ', cause), (file, line)), '.'))"
                + " FROM reject_errors HAVING count(*) > " + maxRows;
        int end = file.at(last).end();
        return sql.substring(0, end) + "; " + table + "; " + HidingMacros.beyondReach(check) + sql.substring(end);
    }

    /** If not, it is for the binder to say why. */
    private static boolean isPipeline(String sql) {
        try {
            return !Script.parse(sql).isEmpty();
        } catch (Refusal e) {
            return false;
        }
    }

    private static boolean storesRejects(List<Fragment> arguments) {
        return arguments.stream()
                .anyMatch(argument ->
                        argument.at(0).name().equals(OPTION) && !isPlainlyFalse(argument.slice(1, argument.size())));
    }

    /** Any formula may turn out true. If it does not, the table is empty. */
    private static boolean isPlainlyFalse(Fragment assignment) {
        return assignment.tokens().stream()
                .map(Token::text)
                .collect(Collectors.joining())
                .matches("(?i)(=|:=|=>)false");
    }

    private static String onOneLine(Fragment fragment) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < fragment.size(); i++) {
            Token token = fragment.at(i);
            text.append(token.start() > fragment.at(i - 1).end() ? " " : "")
                    .append(fragment.file(), token.start(), token.end());
        }
        return text.toString();
    }
}

package reckon.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Sees to it that no check passes in silence, on the engine and in the reference run alike. */
final class Checks {
    /** Every database has this, since DuckDB's own function does nothing when its message is NULL. */
    static final String ERROR = "CREATE MACRO error(message) AS system.main.error(coalesce(CAST(message AS VARCHAR),"
            + " 'error() was called with a message that is NULL; build it with concat, since || gives NULL if a part is'))";

    private static final int SHOWN_CHARACTERS = 1_000;

    private Checks() {}

    /**
     * A check that calls no {@code error}, itself or through a macro, comes to fail on its rows. A TEMP table that calls
     * it is followed by a check that reads it, since it would otherwise be computed only as far as others need it.
     */
    static List<Definition> enforced(List<Definition> definitions) {
        Set<String> raising = new HashSet<>(Set.of("error"));
        List<Definition> enforced = new ArrayList<>();
        for (Definition definition : definitions) {
            Fragment body = definition.body();
            boolean raises =
                    IntStream.range(0, body.size()).mapToObj(body::callAt).anyMatch(raising::contains);
            boolean countsRows = !raises && definition.kind() == Definition.Kind.CHECK;
            enforced.add(countsRows ? failingOnRows(definition) : definition);
            if (raises && definition.kind() == Definition.Kind.MACRO) {
                raising.add(definition.key());
            } else if (raises && definition.kind() == Definition.Kind.TEMP_TABLE) {
                enforced.add(Definition.check(onLine(definition.line(), "FROM " + Sql.identifier(definition.name()))));
            }
        }
        return enforced;
    }

    private static Definition failingOnRows(Definition check) {
        return Definition.check(onLine(check.line(), """
                SELECT error(concat('The check at line %d found ', count(*), \
                CASE WHEN count(*) = 1 THEN ' row: ' ELSE ' rows, such as ' END, min("found row"))) \
                FROM (SELECT left(CAST(struct_pack(*COLUMNS(*)) AS VARCHAR), %d) AS "found row" FROM (%s)) \
                HAVING count(*) > 0""".formatted(
                        check.line(), SHOWN_CHARACTERS, check.body().text())));
    }

    private static Fragment onLine(int line, String query) {
        String text = "\n".repeat(line - 1) + query;
        return new Fragment(text, Lexer.tokens(text));
    }
}

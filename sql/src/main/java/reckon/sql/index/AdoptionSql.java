package reckon.sql.index;

import static reckon.sql.index.ClaimedKeys.each;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.index.Amendment;
import reckon.plan.index.Histories;
import reckon.plan.index.KeyColumn;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.dialect.Clock;
import reckon.sql.script.Definition;
import reckon.sql.script.FileReads;
import reckon.sql.script.Fragment;
import reckon.sql.script.Script;

/** Writes the pipelines that compute the claims of runs which did not declare an index. */
public final class AdoptionSql {
    private static final String NO_NUMBER = "\"no number\"";

    /**
     * What one run billed.
     *
     * @param preamble the statements that the query needs
     * @param query has the index's columns by position
     */
    public record Keys(String run, String preamble, String query) {}

    private AdoptionSql() {}

    /** @param query names the run's published tables as if they were its own */
    public static Keys ofTables(String run, List<String> tables, String query) {
        try {
            List<Definition> parsed = Script.parse(query);
            if (parsed.size() != 1 || parsed.getFirst().kind() != Definition.Kind.CHECK) {
                throw new Refusal("expected one SELECT");
            }
            Set<String> words = Definition.mentionedIn(parsed);
            String with = Sql.commas(
                    Lists.filter(tables, table -> words.contains(table.toLowerCase(Locale.ROOT))),
                    table -> "%s AS (FROM read_parquet(%s, hive_partitioning = false))"
                            .formatted(
                                    Sql.identifier(table),
                                    Sql.literal(FileReads.PUBLISHED + Sql.glob(run) + "/" + table + "/*.parquet")));
            return new Keys(
                    run,
                    "",
                    (with.isEmpty() ? "" : "WITH " + with) + " FROM ("
                            + parsed.getFirst().body().text() + ")");
        } catch (Refusal refusal) {
            throw refusal.in("--from", 1);
        }
    }

    /** The pipeline as it would have run then, but without outputs, checks and numbers, and with nothing claimed. */
    public static Keys ofInput(String run, String fileName, String sql, String index, Instant admitted) {
        try {
            StringBuilder preamble =
                    new StringBuilder("CREATE MACRO " + NO_NUMBER + "(series, n) AS CAST(n AS BIGINT);\n");
            for (Definition statement : ClaimedKeys.expand(Script.parse(sql), Histories.NONE)) {
                if (statement.kind() == Definition.Kind.INDEX && statement.key().equals(index)) {
                    return new Keys(
                            run, preamble.toString(), select(statement.columns(), IndexStatement.tableOf(statement)));
                }
                preamble.append(restated(statement, new Clock(admitted)));
            }
            throw new Refusal("there is no index " + index);
        } catch (Refusal refusal) {
            throw refusal.in(fileName, 1);
        }
    }

    private static String restated(Definition statement, Clock clock) {
        Fragment body = statement.body();
        List<Fragment.Edit> edits = new ArrayList<>(clock.edits(body));
        IntStream.range(0, body.size())
                .filter(at -> body.callAt(at).equals("next_number"))
                .forEach(at -> edits.add(new Fragment.Edit(at, at, NO_NUMBER)));
        String name = Sql.identifier(statement.name());
        return switch (statement.kind()) {
            case MACRO -> "CREATE MACRO " + name + body.text(edits) + ";\n";
            case VIEW -> "CREATE OR REPLACE VIEW " + name + " AS " + statement.select(body.text(edits)) + ";\n";
            case TABLE, TEMP_TABLE ->
                "CREATE OR REPLACE TEMP TABLE " + name + " AS " + statement.select(body.text(edits)) + ";\n";
            case CHECK, INDEX -> "";
        };
    }

    public static String select(List<String> columns, String table) {
        return "SELECT " + Sql.commas(columns, Sql::identifier) + " FROM " + Sql.identifier(table);
    }

    /** The output that has the distinct keys of the run at this position. */
    public static String tableOf(int run) {
        return Amendment.Adopted.TABLE_PREFIX + run;
    }

    /** @param columns the names of the index's */
    public static String pipeline(List<Keys> runs, List<String> columns) {
        String keys = ClaimedKeys.keys(columns);
        String anyNull = ClaimedKeys.anyNull(columns);
        StringBuilder sql = new StringBuilder();
        for (int run = 0; run < runs.size(); run++) {
            sql.append("""
                    %sCREATE VIEW "billed by %d" AS FROM (%s) billed(%s);
                    CREATE TABLE %s AS SELECT DISTINCT * FROM "billed by %2$d" WHERE NOT (%s);
                    """.formatted(runs.get(run).preamble, run, runs.get(run).query, keys, tableOf(run), anyNull));
        }
        String all = IntStream.range(0, runs.size())
                .mapToObj(run -> "SELECT %s, %d AS run FROM \"billed by %2$d\"".formatted(keys, run))
                .collect(Collectors.joining(" UNION ALL "));
        return sql
                + """
                CREATE TABLE %s AS SELECT %s, count(*) AS times_billed, %s[min(run) + 1] AS first_run, \
                %3$s[max(run) + 1] AS last_run FROM (%s) GROUP BY %s HAVING count(*) > 1 OR %s""".formatted(
                                Amendment.Adopted.DUPLICATES,
                                each(columns, i -> ClaimedKeys.key(i) + " AS " + Sql.identifier(columns.get(i))),
                                Sql.list(Lists.map(runs, Keys::run)),
                                all,
                                keys,
                                anyNull);
    }

    /** Refuses a query's columns unless they can be those of an index with these names. */
    public static List<KeyColumn> asKey(List<Column> found, List<String> names) {
        try {
            if (found.size() != names.size()) {
                throw new Refusal("the query must have exactly the index's columns, in its order: " + names);
            }
            return IntStream.range(0, names.size())
                    .mapToObj(i -> IndexStatement.asKey(
                            new Column(i, names.get(i), found.get(i).type())))
                    .toList();
        } catch (Refusal refusal) {
            throw refusal.in("--from", 1);
        }
    }
}

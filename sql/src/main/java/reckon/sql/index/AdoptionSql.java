package reckon.sql.index;

import static reckon.sql.index.ClaimedKeys.each;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.index.Amendment;
import reckon.plan.index.IndexHistory;
import reckon.plan.published.Receipt.Numbers;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.lower.Clock;
import reckon.sql.script.Definition;
import reckon.sql.script.HidingMacros;
import reckon.sql.script.Script;
import reckon.sql.text.Fragment;

/** Writes the pipelines that compute the claims of runs which did not declare an index. */
public final class AdoptionSql {
    public static final String FINGERPRINT = "adopted_fingerprint";
    public static final String KEY_COUNT = "n";

    private static final String OLD_NUMBER = "\"old number\"";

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
                    table -> "%s AS (FROM %s)".formatted(Sql.identifier(table), published(run, table)));
            return new Keys(
                    run,
                    "",
                    (with.isEmpty() ? "" : "WITH " + with) + " FROM ("
                            + parsed.getFirst().body().text() + ")");
        } catch (Refusal refusal) {
            throw refusal.in("--from", 1);
        }
    }

    private static String published(String run, String table) {
        return "read_parquet(%s, hive_partitioning = false)"
                .formatted(Sql.literal(Script.PUBLISHED + inAPath(run) + "/" + inAPath(table) + "/*.parquet"));
    }

    /** A path drops or refuses parts that are empty or only dots, so those go into brackets. */
    private static String inAPath(String name) {
        boolean isPlain = Stream.of(name.split("/", -1)).noneMatch(Set.of("", ".", "..")::contains);
        return isPlain ? Sql.glob(name) : Sql.glob(name).replaceAll("[/.]", "[$0]");
    }

    /**
     * The pipeline as it would have run then, but without outputs and checks.
     *
     * @param drawn the numbers that it gets again, without drawing them
     */
    public static String asItRan(String fileName, String sql, Instant admitted, SortedMap<String, Numbers> drawn) {
        try {
            return """
                    CREATE MACRO %s(series, n) AS CAST(n AS BIGINT) \
                    + coalesce(CAST([%s] AS BIGINT[])[list_position([%s], CAST(series AS VARCHAR))], 0);
                    """.formatted(
                            OLD_NUMBER,
                            Sql.commas(List.copyOf(drawn.values()), numbers -> Long.toString(numbers.first() - 1)),
                            Sql.commas(List.copyOf(drawn.keySet()), Sql::literal))
                    + String.join(
                            "",
                            Lists.map(
                                    HidingMacros.renamed(Script.parse(sql)),
                                    each -> restated(each, new Clock(admitted))));
        } catch (Refusal refusal) {
            throw refusal.in(fileName, 1);
        }
    }

    /** The output that has a row if the table at this position differs from the published one. */
    public static String differenceOf(int table) {
        return "adopted_difference_" + table;
    }

    /** The last digits of a DOUBLE depend on the release, and the ledger lacks those of a run's clock. */
    private static String comparableText(Column column) {
        String name = Sql.identifier(column.name());
        return switch (column.type().kind()) {
            case DOUBLE -> "CAST(TRY_CAST(%s AS FLOAT) AS VARCHAR)".formatted(name);
            case TIMESTAMP, TIMESTAMPTZ, TIME, TIMETZ, VARCHAR ->
                "regexp_replace(CAST(%s AS VARCHAR), '(:[0-9]{2}:[0-9]{2})[.][0-9]+', '\\1')".formatted(name);
            default -> "CAST(%s AS VARCHAR)".formatted(name);
        };
    }

    /**
     * Compares a table with the one that the run published.
     *
     * @param all its columns, since stopping the clock renames one that has no alias
     */
    public static String comparison(String run, String table, List<Column> all, List<Column> columns, int position) {
        String values = each(columns, i -> comparableText(columns.get(i)) + " AS " + ClaimedKeys.key(i));
        return """
                CREATE TABLE %s AS SELECT true AS differs FROM (SELECT %s, 1 AS side FROM %s UNION ALL \
                SELECT %2$s, -1 AS side FROM %s) GROUP BY %s HAVING sum(side) <> 0 LIMIT 1;
                """.formatted(
                differenceOf(position),
                values,
                "%s AS rebuilt(%s)"
                        .formatted(Sql.identifier(table), Sql.commas(all, column -> Sql.identifier(column.name()))),
                published(run, table),
                ClaimedKeys.keys(columns));
    }

    private static String restated(Definition statement, Clock clock) {
        Fragment body = statement.body();
        List<Fragment.Edit> edits = new ArrayList<>(Lists.join(clock.edits(body), clock.ageEdits(body)));
        IntStream.range(0, body.size())
                .filter(at -> body.callAt(at).equals("next_number"))
                .forEach(at -> edits.add(new Fragment.Edit(at, at, OLD_NUMBER)));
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

    /** A pipeline whose table {@link #FINGERPRINT} has a number that follows from the set of the keys, and their count. */
    public static String fingerprint(Keys keys, List<String> columns) {
        return """
                %sCREATE TABLE %s AS SELECT CAST(coalesce(bit_xor(hash(%s)), 0) >> 1 AS BIGINT) AS keys, count(*) AS %s \
                FROM (SELECT DISTINCT * FROM (%s) billed(%3$s))""".formatted(keys.preamble, FINGERPRINT, ClaimedKeys.keys(columns), KEY_COUNT, keys.query);
    }

    /** The output that has the distinct keys of the run at this position. */
    public static String tableOf(int run) {
        return Amendment.Adopted.TABLE_PREFIX + run;
    }

    public static Keys ofConstants(String run, List<KeyColumn> columns, List<List<String>> keys) {
        String casts = each(
                columns,
                i -> "CAST(%s AS %s)"
                        .formatted(ClaimedKeys.key(i), columns.get(i).type()));
        String rows = keys.isEmpty()
                ? "SELECT " + each(columns, _ -> "NULL") + " WHERE false"
                : "VALUES " + Sql.commas(keys, key -> "(" + Sql.commas(key, Sql::literal) + ")");
        return new Keys(run, "", "SELECT %s FROM (%s) constants(%s)".formatted(casts, rows, ClaimedKeys.keys(columns)));
    }

    /**
     * @param columns the names of the index's
     * @param others the standing claims of all other runs, which {@code claimed} must know by their index's name
     */
    public static String pipeline(List<Keys> runs, List<String> columns, IndexHistory others) {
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
                .mapToObj(run -> "SELECT %s, %s AS holder FROM \"billed by %d\""
                        .formatted(keys, Sql.literal(runs.get(run).run), run))
                .collect(Collectors.joining(" UNION ALL "));
        String claimed = others.standing().isEmpty()
                ? ""
                : " UNION ALL SELECT %s, holder FROM (%s) SEMI JOIN (%s) USING (%1$s)"
                        .formatted(keys, ClaimedKeys.standing(others, others.widest(others.columns())), all);
        if (!claimed.isEmpty()) {
            // Only the files of claims that a pipeline names can be read.
            sql.append(
                    "CREATE VIEW \"claimed by others\" AS FROM claimed(%s);\n".formatted(Sql.literal(others.index())));
        }
        return sql
                + """
                CREATE TABLE %s AS SELECT %s, count(*) AS times_billed, min(holder) AS first_run, \
                max(holder) AS last_run FROM (%s) GROUP BY %s HAVING count(*) > 1 OR %s""".formatted(
                                Amendment.Adopted.DUPLICATES,
                                each(columns, i -> ClaimedKeys.key(i) + " AS " + Sql.identifier(columns.get(i))),
                                all + claimed,
                                keys,
                                anyNull);
    }

    /** Refuses a query's columns unless they can be those of an index with these names. */
    public static List<KeyColumn> asKey(List<Column> found, List<String> names) {
        try {
            List<String> given = Lists.map(found, column -> column.name().toLowerCase(Locale.ROOT));
            if (given.size() != names.size()
                    || given.stream()
                            .anyMatch(name -> names.contains(name) && names.indexOf(name) != given.indexOf(name))) {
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

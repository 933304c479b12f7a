package reckon.sql.index;

import static reckon.sql.index.ClaimedKeys.each;
import static reckon.sql.index.ClaimedKeys.key;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import reckon.plan.Column;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Spelling;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.Violation;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;

/**
 * Restates {@code CREATE UNIQUE INDEX} as ordinary statements, which are planned, spread and retried like any other: a
 * hidden table of the run's keys, and a check that joins them with other runs' claims.
 */
public record IndexStatement(
        Definition index, List<KeyColumn> columns, IndexHistory history, List<Violation> violations) {

    /** Refuses columns that cannot be keys, or that are not those of the index's earlier runs. */
    public static IndexStatement of(Definition index, List<Column> ofTable, Histories histories) {
        List<KeyColumn> columns = Lists.map(columnsOf(index, ofTable), IndexStatement::asKey);
        IndexHistory history = histories.byName().apply(index.key());
        for (List<KeyColumn> fixed : List.of(history.columns(), history.shownColumns())) {
            if (!fixed.isEmpty() && !KeyColumn.match(columns, fixed)) {
                throw new Refusal(
                        "the index %s has the columns %s since its first use, and here %s; rename or cast them, or give the index a new name"
                                .formatted(index.key(), KeyColumn.describe(fixed), KeyColumn.describe(columns)));
            }
        }
        return new IndexStatement(index, columns, history, history.possibleViolations(histories.waivers()));
    }

    public static List<Column> columnsOf(Definition index, List<Column> ofTable) {
        return Lists.map(
                index.columns(),
                name -> ofTable.stream()
                        .filter(column -> Spelling.same(column.name(), name))
                        .findFirst()
                        .orElseThrow(() -> new Refusal("the table %s has no column %s; it has %s"
                                .formatted(index.indexedTable(), name, Sql.commas(ofTable, Column::name)))));
    }

    /** Equal values of the remaining types have equal texts and equal bytes in Parquet. No table has a collation. */
    static KeyColumn asKey(Column column) {
        String advice = switch (column.type().kind()) {
            case FLOAT, DOUBLE -> "cast it to an integer or a DECIMAL";
            case LIST, ARRAY, STRUCT, MAP -> "make a column of each part";
            case INTERVAL, TIMETZ -> "its equal values can be written in several ways, so use epoch_us of it";
            default -> "";
        };
        if (!advice.isEmpty()) {
            throw new Refusal(
                    "the column %s is %s, which cannot be a key; %s".formatted(column.name(), column.type(), advice));
        }
        return new KeyColumn(column.name().toLowerCase(Locale.ROOT), column.type());
    }

    String nullKey(String column, String rows) {
        return "The column %s of the index %s is NULL in %s row(s). Give each row a key, or set those rows aside."
                .formatted(column, index.key(), rows);
    }

    public Definition hiddenTable() {
        return statement(Definition.Kind.TABLE, Claims.tableOf(index.key()), ownKeys());
    }

    /**
     * A view of the distinct keys, and the check that reads it.
     *
     * @param hasHiddenTable whose rows lie in ranges of the keys already
     */
    public List<Definition> check(boolean hasHiddenTable) {
        String rows = hasHiddenTable ? "FROM " + Sql.identifier(Claims.tableOf(index.key())) : ownKeys();
        String own = "keys of index " + index.key();
        String keys = ClaimedKeys.keys(columns);
        String report = """
                WITH findings AS (%s), \
                totals AS (SELECT kind, count(*) AS total, sum(n) AS total_rows FROM findings GROUP BY kind), \
                shown AS (SELECT kind, string_agg(%s, ', ' ORDER BY %3$s) AS examples, min(CASE %4$s END) AS null_column \
                FROM (SELECT * FROM findings ORDER BY kind, %3$s LIMIT %5$d) GROUP BY kind) \
                SELECT error(substr(min(message), 2)) \
                FROM (SELECT kind || CASE %6$s END AS message FROM totals JOIN shown USING (kind)) \
                WHERE message IS NOT NULL HAVING count(*) > 0""".formatted(
                findings(Sql.identifier(own), keys), example(), keys, firstNull(), Violation.SHOWN_KEYS, messages());
        return List.of(
                statement(
                        Definition.Kind.VIEW,
                        own,
                        "SELECT %s, count(*) AS n FROM (%s) GROUP BY %1$s".formatted(keys, rows)),
                statement(Definition.Kind.CHECK, "check of index " + index.key(), report));
    }

    private String ownKeys() {
        return "SELECT %s FROM %s"
                .formatted(
                        each(columns, i -> Sql.identifier(index.columns().get(i)) + " AS " + key(i)),
                        Sql.identifier(index.indexedTable()));
    }

    /** A row for each key that is NULL (kind 0), repeated (1), claimed by n runs (2) or dropped (3). */
    private String findings(String own, String keys) {
        List<Type> types = history.widest(columns);
        String former = ClaimedKeys.replaced(history, types);
        String anyNull = ClaimedKeys.anyNull(columns);
        List<String> parts = new ArrayList<>();
        parts.add(
                "SELECT CASE WHEN %s THEN 0 ELSE 1 END AS kind, %s, n, '' AS one, '' AS other FROM %s WHERE n > 1 OR %1$s"
                        .formatted(anyNull, keys, own));
        if (violations.contains(Violation.CLAIMED)) {
            parts.add(
                    "SELECT 2, %s, count(*), min(holder), max(holder) FROM %3$s JOIN (%2$s) USING (%1$s) GROUP BY %1$s"
                            .formatted(keys, ClaimedKeys.standing(history, types), own));
        }
        if (violations.contains(Violation.UNRELATED) || violations.contains(Violation.DROPPED)) {
            parts.add("SELECT 3, %s, 1, '', '' FROM (%s) ANTI JOIN %s USING (%1$s)".formatted(keys, former, own));
        }
        return String.join(" UNION ALL ", parts);
    }

    private String example() {
        String key = "'(', concat_ws(', ', %s), ')'"
                .formatted(each(columns, i -> text(key(i), columns.get(i).type())));
        if (!violations.contains(Violation.CLAIMED)) {
            return "concat(" + key + ")";
        }
        return """
                concat(%s, CASE WHEN kind = 2 THEN concat(' by ''', one, '''', \
                CASE WHEN n > 1 THEN concat(' and ''', other, '''') END, \
                CASE WHEN n > 2 THEN concat(' and ', n - 2, ' more') END) END)""".formatted(key);
    }

    /** The same in every time zone. */
    static String text(String value, Type type) {
        return type.kind() == Type.Kind.TIMESTAMPTZ
                ? "CAST(timezone('UTC', %s) AS VARCHAR) || CASE WHEN isfinite(%1$s) THEN '+00' ELSE '' END"
                        .formatted(value)
                : "CAST(" + value + " AS VARCHAR)";
    }

    private String firstNull() {
        StringBuilder cases = new StringBuilder();
        for (int i = 0; i < columns.size(); i++) {
            cases.append(" WHEN %s IS NULL THEN %s"
                    .formatted(key(i), Sql.literal(columns.get(i).name())));
        }
        return cases.toString();
    }

    private String messages() {
        StringBuilder cases =
                new StringBuilder("WHEN kind = 0 THEN " + filled(nullKey("\1", "\1"), "null_column", "total_rows"));
        for (Violation violation : violations) {
            String condition = switch (violation) {
                case REPEATED -> "kind = 1";
                case CLAIMED -> "kind = 2";
                case UNRELATED ->
                    "kind = 3 AND total = "
                            + Objects.requireNonNull(history.replaced())
                                    .claims()
                                    .count();
                case DROPPED -> "kind = 3";
            };
            cases.append(" WHEN %s THEN %s"
                    .formatted(
                            condition,
                            filled(Violation.MARK + violation.message(history, "\1", "\1"), "total", "examples")));
        }
        return cases.toString();
    }

    /** The message with two values in place of its marks. */
    private static String filled(String message, String first, String second) {
        List<String> parts = Lists.map(List.of(message.split("\1", 3)), Sql::literal);
        return "concat(%s, %s, %s, %s, %s)".formatted(parts.get(0), first, parts.get(1), second, parts.get(2));
    }

    private Definition statement(Definition.Kind kind, String name, String query) {
        return new Definition(
                kind, name, List.of(), false, Fragment.of("\n".repeat(index.line() - 1) + query), index.line());
    }
}

package reckon.acceptance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** A few input tables with NULLs, ties, hot keys, empty files and values at the edges of their types. */
record Dataset(List<Table> tables) {
    /** @param values as text, between bars */
    private record Domain(Family family, List<String> types, String values) {}

    private static final Domain KEY = new Domain(
            Family.INTEGER, List.of("INTEGER", "BIGINT", "SMALLINT", "UINTEGER"), "1|0|2|3|4|5|6|7|9|12|20|33");
    private static final Domain TEXT = new Domain(
            Family.TEXT,
            List.of("VARCHAR"),
            "a||ab|B|é|日本語|shipment-0000000001|shipment-0000000002|shipment-000|it's|a |a,b|12|😀|ｚ|"
                    + "long ".repeat(60));
    private static final List<Domain> DOMAINS = List.of(
            KEY,
            TEXT,
            new Domain(Family.INTEGER, List.of("INTEGER", "BIGINT"), "0|-1|1|-7|2|100|3|-128|5|1000"),
            new Domain(
                    Family.EXTREME,
                    List.of("BIGINT"),
                    "0|-9223372036854775808|9223372036854775807|1|-1|4294967297|2147483647|9007199254740993"),
            new Domain(Family.EXTREME, List.of("UBIGINT"), "1|18446744073709551615|9223372036854775808|0|2"),
            new Domain(
                    Family.DECIMAL,
                    List.of("DECIMAL(4,1)", "DECIMAL(9,2)", "DECIMAL(18,3)", "DECIMAL(30,4)"),
                    "1.5|0|1|2.25|-3.125|2|10|-0.01|99.9|3"),
            new Domain(Family.DOUBLE, List.of("DOUBLE", "FLOAT"), "0|-0.0|1|1.5|2.25|-0.5|nan|-nan|inf|-inf|2|3"),
            new Domain(Family.DOUBLE, List.of("DOUBLE"), "1|0|-0.0|1.5|2.25|-0.5|2|-300.75"),
            new Domain(Family.FRACTION, List.of("DOUBLE"), "0.1|1e16|-1e16|1|0.3|1e-9|-0.0|0|2.5"),
            new Domain(
                    Family.DATE, List.of("DATE"), "2027-01-04|2027-01-03|1969-12-31|2024-02-29|1970-01-01|2027-02-01"),
            new Domain(
                    Family.TIMESTAMP,
                    List.of("TIMESTAMP"),
                    "2027-01-04|2027-01-03 12:30|2027-01-03 23:59:59.999999|1969-12-31 23:59:59.5|2027-01-04 00:20"),
            new Domain(
                    Family.INSTANT,
                    List.of("TIMESTAMPTZ"),
                    "2027-01-04 00:00:00+00|2027-01-04 02:00:00+02|2027-01-03 23:00:00-08|2027-03-14 09:30:00+00"),
            // The last two equal no other, so the judge holds them to their form.
            new Domain(
                    Family.INTERVAL,
                    List.of("INTERVAL"),
                    "1 day|24 hours|30 days|1 month|0 seconds|90 minutes|2 months|48 hours"),
            new Domain(Family.BOOLEAN, List.of("BOOLEAN"), "true|false"),
            new Domain(
                    Family.UUID,
                    List.of("UUID"),
                    "80000000-0000-0000-0000-000000000001|00000000-0000-0000-8000-000000000001"
                            + "|ffffffff-ffff-ffff-ffff-ffffffffffff|00000000-0000-0000-0000-000000000002"),
            new Domain(Family.BLOB, List.of("BLOB"), "a||\\xFF|a\\x00|\\x00|a blob of more than twelve bytes"),
            new Domain(Family.LIST, List.of("INTEGER[]"), "[1, 2]|[]|[0]|[NULL]|[3, 3, 1]|[2, NULL, 5]"),
            new Domain(
                    Family.STRUCT,
                    List.of("STRUCT(n INTEGER, s VARCHAR)"),
                    "{n: 1, s: a}|{n: NULL, s: NULL}|{n: 1, s: B}|{n: 2, s: NULL}"));

    /** Writes {@code folder/t0/*.parquet} and so on. One table has more rows than a DuckDB vector. */
    static Dataset write(long seed, Path folder) throws IOException, SQLException {
        return write(seed, folder, sql -> sql);
    }

    /** The same rows, but no two of their intervals are equal and look different. */
    static void writeWithoutTwins(long seed, Path folder) throws IOException, SQLException {
        write(seed, folder, sql -> sql.replace("'24 hours'", "'72 hours'").replace("'1 month'", "'3 months'"));
    }

    private static Dataset write(long seed, Path folder, UnaryOperator<String> edit) throws IOException, SQLException {
        Dice dice = new Dice(~seed);
        List<Integer> sizes = List.of(
                dice.between(100, 400),
                dice.between(40, 120),
                dice.between(5, 30),
                dice.between(20, 60),
                dice.between(100, 200),
                dice.between(0, 2),
                dice.between(2100, 5000));
        List<Table> tables = new ArrayList<>();
        try (Connection database =
                Databases.open(Databases.Settings.reading(List.of(Files.createDirectories(folder))))) {
            for (int rows : sizes) {
                tables.add(table("t" + tables.size(), rows, dice, database, folder, edit));
            }
        }
        return new Dataset(tables);
    }

    private static Table table(
            String name, int rows, Dice dice, Connection database, Path folder, UnaryOperator<String> edit)
            throws IOException, SQLException {
        boolean unique = dice.percent(55);
        String row = unique ? "i" : dice.of("i // 2", "i // 3", "i // 6");
        List<Term> columns = new ArrayList<>(List.of(new Term(name + "id", Family.INTEGER)));
        List<String> values = new ArrayList<>(List.of((unique ? "i" : "i // 3") + " AS " + name + "id"));
        for (Domain domain : Stream.concat(Stream.of(KEY, TEXT), dice.some(DOMAINS, 3, 5).stream())
                .toList()) {
            Term column = new Term(name + (char) ('a' + columns.size() - 1), domain.family());
            columns.add(column);
            values.add(edit.apply(values(domain, row, dice)) + " AS " + column.sql());
        }
        Path target = Files.createDirectories(folder.resolve(name));
        int files = dice.between(1, 5);
        // Two files of one table get all the rows of a third, which stays empty.
        String file = dice.of("hash(i) % " + files, "i * " + files + " // " + (rows + 1), "hash(i) % 2 * 2 % " + files);
        for (int i = 0; i < files; i++) {
            Databases.execute(
                    database,
                    "COPY (SELECT %s FROM range(%d) rows(i) WHERE %s = %d) TO %s (ROW_GROUP_SIZE 2048, PARQUET_VERSION %s)"
                            .formatted(
                                    String.join(", ", values),
                                    rows,
                                    file,
                                    i,
                                    Sql.literal(target.resolve(i + ".parquet").toString()),
                                    dice.of("V1", "V1", "V2")));
        }
        return new Table(
                "read_parquet('" + name + "/*.parquet')", columns, unique ? columns.subList(0, 1) : columns, rows);
    }

    private static String values(Domain domain, String row, Dice dice) {
        List<String> values = List.of(domain.values().split("\\|"));
        int salt = dice.below(1_000_000);
        int nullPercent = dice.pick(List.of(0, 0, 0, 5, 10, 10, 20, 50, 50, 95));
        int hotPercent = dice.pick(List.of(0, 0, 30, 70));
        return ("CAST(CASE WHEN hash(%1$s + %2$d) %% 100 < %3$d THEN NULL WHEN hash(%1$s + %2$d * 2) %% 100 < %4$d THEN %5$s"
                        + " ELSE %6$s[CAST(hash(%1$s + %2$d * 3) %% %7$d AS INTEGER) + 1] END AS %8$s)")
                .formatted(
                        row,
                        salt,
                        nullPercent,
                        hotPercent,
                        Sql.literal(values.getFirst()),
                        Sql.list(values),
                        values.size(),
                        dice.pick(domain.types()));
    }
}

package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;

/** Seeded expressions, typed by the real binder. Wherever Java gives a value, DuckDB must give the same and no error. */
class ExpressionsTest {
    private static final int SEEDS = Integer.getInteger("expressions.seeds", 200);
    private static final int ROWS = 150;
    private static final List<Type> INTEGERS =
            List.of(Type.of(Kind.TINYINT), Type.of(Kind.SMALLINT), Type.INTEGER, Type.BIGINT, Type.HUGEINT);
    private static final List<String> NAMES = List.of("a", "b", "c", "s", "t");

    /** {@code #} is a number, {@code ?} a condition, {@code $} a text, {@code ~} a date, {@code @} a type and {@code !} a small constant. */
    private static final List<String> NUMBERS = List.of(
            "(# + #)",
            "(# - #)",
            "(# * #)",
            "(-(#))",
            "abs(#)",
            "round(#)",
            "round(#, !)",
            "round(#, !)",
            "(# % !)",
            "(# // !)",
            "(# / #)",
            "CAST(CAST(# AS DECIMAL(38, 18)) * 100::DECIMAL(19, 0) AS DECIMAL(38, 0))",
            "(year(~) * 100 + month(~) - quarter(~) + date_part('day', ~))",
            "(CAST(date_trunc('week', ~) AS DATE) - CAST(date_trunc('quarter', ~) AS DATE) + day(date_trunc('year', ~)))",
            "CAST(# AS DOUBLE)",
            "(DATE '2027-01-04' + CAST(# AS INTEGER) - 3 - DATE '1999-01-01')",
            "CAST(# AS @)",
            "CAST(# AS @)",
            "TRY_CAST(# AS @)",
            "coalesce(#, #)",
            "coalesce(#, NULL, #)",
            "CASE WHEN ? THEN # END",
            "CASE WHEN ? THEN # WHEN ? THEN # ELSE # END");

    private static final List<String> PLAIN_NUMBERS =
            List.of("a", "a", "a", "b", "b", "b", "c", "c", "!", "0.95", "-2.5");
    private static final List<String> CONDITIONS = List.of(
            "a < !",
            "b = !",
            "c IS NULL",
            "a <= b",
            "a + b > c",
            "(a % 2 = 0 OR b * c IS NULL)",
            "s = 'x'",
            "s < t",
            "(a > ! AND t <> '')",
            "(s = t OR NOT c > !)");
    private static final List<String> TEXTS = List.of("s", "t", "'x'", "''", "'é'", "NULL::VARCHAR");
    private static final List<String> ROOTS = List.of(
            "#",
            "#",
            "#",
            "#",
            "#",
            "#",
            "?",
            "CASE WHEN ? THEN $ WHEN ? THEN $ ELSE $ END",
            "coalesce($, $, $)",
            "$ || # || $",
            "CAST(# AS BIGINT) || $");

    @Test
    void computesAsDuckDbDoesOrDeclines() throws SQLException {
        int compared = 0;
        try (Connection database = Databases.open(Databases.Settings.reading(List.of()));
                Statement statement = database.createStatement()) {
            for (int seed = 0; seed < SEEDS; seed++) {
                Random random = new Random(Hashes.mix(seed));
                List<Type> types = List.of(type(random), type(random), type(random), Type.VARCHAR, Type.VARCHAR);
                String sql = expand(any(ROOTS, random), 1 + seed % 3, random);
                compared += check(sql, types, random, statement);
            }
        }
        assertThat(compared).as("rows that Java computed").isGreaterThan(SEEDS * ROWS / 2);
    }

    @Test
    void computesMoney() throws SQLException {
        List<Type> types = List.of(Type.decimal(9, 2), Type.decimal(6, 4), Type.INTEGER, Type.VARCHAR, Type.VARCHAR);
        String sql = "CAST(round(a * b * CASE WHEN c <= 10 THEN 0.95 ELSE 1.00 END, 2) AS DECIMAL(12, 2))";
        try (Connection database = Databases.open(Databases.Settings.reading(List.of()));
                Statement statement = database.createStatement()) {
            assertThat(check(sql, types, new Random(1), statement)).isEqualTo(ROWS);
        }
    }

    /** Returns how many rows Java computed. */
    private static int check(String sql, List<Type> types, Random random, Statement statement) throws SQLException {
        Rel.Project project = bind(sql, types).orElse(null);
        if (project == null) {
            return 0;
        }
        Expr value = project.assignments().getFirst().value();
        List<Column> layout = Lists.map(project.assignments().subList(1, 1 + NAMES.size()), ExpressionsTest::read);
        Function<Batch, Vector> compiled = Expressions.compile(value, layout).orElse(null);
        List<List<String>> taken = new ArrayList<>();
        for (int row = 0; compiled != null && row < ROWS; row++) {
            List<String> texts = types.stream().map(type -> text(type, random)).toList();
            try {
                var _ = compiled.apply(batch(types, List.of(texts), random));
                taken.add(texts);
            } catch (ArithmeticException _) {
                // DuckDB will compute this row.
            }
        }
        if (!taken.isEmpty()) {
            Batch result = new Batch(taken.size(), List.of(compiled.apply(batch(types, taken, random))));
            assertThat(Rows.of(result))
                    .as("%s of %s", sql, types)
                    .isEqualTo(expected(sql, value.type(), types, taken, statement));
        }
        return taken.size();
    }

    private static Column read(Assignment assignment) {
        return assignment.value().reads().getFirst();
    }

    /** Empty if DuckDB has no type for it. */
    private static Optional<Rel.Project> bind(String sql, List<Type> types) {
        List<Source.Field> fields = IntStream.range(0, NAMES.size())
                .mapToObj(i -> new Source.Field(NAMES.get(i), types.get(i), 0))
                .toList();
        try {
            return Binder.bind(
                            "test.sql",
                            "CREATE TABLE o AS SELECT " + sql + " AS v, * FROM 'rows.parquet'",
                            new BindSettings(Map.of(), Instant.EPOCH, "UTC"),
                            spec -> new Source(spec, fields, List.of(), Pinning.NONE))
                    .steps()
                    .stream()
                    .flatMap(step -> step.body().operators())
                    .filter(operator ->
                            operator instanceof Rel.Project && operator.inputs().getFirst() instanceof Rel.Scan)
                    .map(Rel.Project.class::cast)
                    .findFirst();
        } catch (ReckonException _) {
            return Optional.empty();
        }
    }

    private static List<List<Object>> expected(
            String sql, Type result, List<Type> types, List<List<String>> rows, Statement statement)
            throws SQLException {
        String columns = Sql.commas(
                IntStream.range(0, types.size()).boxed().toList(),
                i -> NAMES.get(i) + " " + types.get(i).sql());
        statement.execute("CREATE OR REPLACE TABLE rows (" + columns + ")");
        statement.execute("INSERT INTO rows VALUES "
                + Sql.commas(
                        rows, row -> "(" + Sql.commas(row, text -> text == null ? "NULL" : Sql.literal(text)) + ")"));
        List<List<Object>> expected = new ArrayList<>();
        try (ResultSet values = statement.executeQuery("SELECT (" + sql + ")::VARCHAR FROM rows ORDER BY rowid")) {
            while (values.next()) {
                expected.add(Arrays.asList(new Object[] {value(result, values.getString(1))}));
            }
        } catch (SQLException e) {
            throw new AssertionError(sql + " of " + types, e);
        }
        return expected;
    }

    private static Batch batch(List<Type> types, List<List<String>> rows, Random random) {
        return Rows.batch(
                types,
                Lists.map(
                        rows,
                        row -> IntStream.range(0, types.size())
                                .mapToObj(i -> value(types.get(i), row.get(i)))
                                .toList()),
                random);
    }

    private static Object value(Type type, String text) {
        if (text == null || type.equals(Type.VARCHAR)) {
            return text;
        }
        if (type.equals(Type.BOOLEAN)) {
            return text.equals("true") ? 1L : 0L;
        }
        if (type.isFloatingPoint()) {
            return Double.doubleToLongBits(Double.parseDouble(text));
        }
        BigInteger unscaled = new BigDecimal(text).movePointRight(type.scale()).toBigIntegerExact();
        return Vectors.isWide(type)
                ? List.of(unscaled.longValue(), unscaled.shiftRight(Long.SIZE).longValue())
                : (Object) unscaled.longValueExact();
    }

    /** Of any length, and often at a half, at the end of the type or at the end of 64 bits. */
    private static String text(Type type, Random random) {
        if (random.nextInt(8) == 0) {
            return null;
        }
        if (type.equals(Type.VARCHAR)) {
            return any(List.of("", "x", "y", "a longer text than sixteen bytes"), random);
        }
        boolean isDecimal = type.kind() == Kind.DECIMAL;
        BigInteger beyond = isDecimal
                ? BigInteger.TEN.pow(type.width())
                : BigInteger.TWO.pow(type.equals(Type.HUGEINT) ? 126 : Literals.integerBits(type) - 1);
        BigInteger any = new BigInteger(random.nextInt(1 + Math.min(66, beyond.bitLength())), random);
        BigInteger power = BigInteger.TEN.pow(random.nextInt(1 + Math.min(19, type.scale() + 1)));
        BigInteger near = switch (random.nextInt(8)) {
            case 0 -> beyond;
            case 1 -> BigInteger.TWO.pow(63);
            case 2 -> beyond.subtract(power.shiftRight(1));
            case 3, 4 -> any.divide(power).multiply(power).add(power.shiftRight(1));
            default -> any;
        };
        BigInteger size = near.add(BigInteger.valueOf(random.nextInt(3) - 1));
        BigInteger most = beyond.subtract(BigInteger.ONE);
        BigInteger unscaled = (random.nextBoolean() ? size : size.negate())
                .min(most)
                .max(isDecimal ? most.negate() : beyond.negate());
        return new BigDecimal(unscaled, type.scale()).toPlainString();
    }

    private static Type type(Random random) {
        int width = any(List.of(1, 4, 5, 9, 10, 12, 18, 19, 38), random);
        return random.nextInt(3) == 0
                ? any(INTEGERS, random)
                : Type.decimal(width, random.nextInt(1 + (random.nextBoolean() ? width : Math.min(width, 4))));
    }

    private static String expand(String form, int depth, Random random) {
        StringBuilder sql = new StringBuilder();
        form.chars()
                .forEach(letter -> sql.append(
                        switch (letter) {
                            case '#' -> expand(any(depth == 0 ? PLAIN_NUMBERS : NUMBERS, random), depth - 1, random);
                            case '?' -> expand(any(CONDITIONS, random), 0, random);
                            case '$' -> any(TEXTS, random);
                            case '~' -> "(DATE '2027-01-04' + CAST(" + any(PLAIN_NUMBERS, random) + " AS INTEGER))";
                            case '@' -> type(random).sql();
                            case '!' -> String.valueOf(random.nextInt(9) - 1);
                            default -> Character.toString(letter);
                        }));
        return sql.toString();
    }

    private static <T> T any(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}

package reckon.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** The awkward values of one type, as DuckDB's texts and as the values of {@link Rows}. The first is NULL. */
public record Domain(Type type, List<String> texts, List<Object> values) {
    public static final List<Domain> ALL = List.of(
            of(Type.BOOLEAN, text -> text.equals("true") ? 1L : 0L, "true", "false"),
            exact(Type.of(Kind.UTINYINT), "0", "1", "200", "255"),
            exact(Type.INTEGER, "-2147483648", "-1", "0", "1", "2", "3", "200", "2147483647"),
            exact(Type.BIGINT, "-9223372036854775808", "-1", "0", "1", "9007199254740993", "9223372036854775807"),
            exact(Type.of(Kind.UBIGINT), "0", "1", "9223372036854775808", "18446744073709551615"),
            exact(Type.decimal(9, 2), "-9999999.99", "-0.01", "0", "1.5", "1.50", "2", "9999999.99"),
            exact(Type.decimal(38, 2), "-184467440737095516.16", "-0.01", "0", "92233720368547758.08", "1.5"),
            exact(Type.HUGEINT, "-18446744073709551617", "-1", "0", "9223372036854775808", "18446744073709551616"),
            exact(Type.of(Kind.UHUGEINT), "0", "1", "340282366920938463463374607431768211455"),
            of(
                    Type.DOUBLE,
                    Domain::bits,
                    "0.0",
                    "-0.0",
                    "NaN",
                    "-NaN",
                    "Infinity",
                    "-Infinity",
                    "-1.5",
                    "1e-320",
                    "0.1",
                    "2"),
            of(
                    Type.of(Kind.FLOAT),
                    text -> Double.doubleToLongBits(Float.parseFloat(text)),
                    "0",
                    "-0.0",
                    "NaN",
                    "0.1",
                    "-3"),
            of(Type.of(Kind.DATE), Domain::days, "-infinity", "1969-12-31", "1970-01-01", "2027-01-04", "infinity"),
            of(
                    Type.of(Kind.TIMESTAMP),
                    Domain::micros,
                    "-infinity",
                    "infinity",
                    "1969-12-31 23:59:59.5",
                    "1970-01-01 00:00:00",
                    "2027-01-04 00:00:00",
                    "2027-01-04 23:59:59.999999",
                    "2027-01-05 00:00:00"),
            of(
                    Type.of(Kind.TIMESTAMPTZ),
                    Domain::zonedMicros,
                    "2027-01-04 12:00:00+00",
                    "2027-01-04 13:00:00+01",
                    "2027-01-04 12:00:00-05:30"),
            of(Type.of(Kind.TIMETZ), Domain::zonedTime, "12:00:00+00", "13:00:00+01", "00:00:00+05", "23:00:00-05"),
            of(
                    Type.of(Kind.UUID),
                    Domain::uuid,
                    "00000000-0000-0000-0000-000000000001",
                    "00000000-0000-0000-8000-000000000000",
                    "80000000-0000-0000-0000-000000000000"),
            of(
                    Type.of(Kind.INTERVAL),
                    Domain::interval,
                    "1 months 0 days 0 hours",
                    "0 months 30 days 0 hours",
                    "0 months 29 days 24 hours",
                    "0 months 1 days -1 hours",
                    "0 months 0 days 23 hours",
                    "0 months -1 days 23 hours",
                    "0 months 0 days -1 hours",
                    "-1 months 31 days 0 hours"),
            of(
                    Type.VARCHAR,
                    text -> text,
                    "",
                    "a",
                    "a\0",
                    "ab",
                    "b",
                    "Z",
                    "é",
                    "\uFFFD",
                    "😀",
                    "abcdefg",
                    "abcdefg\0",
                    "abcdefgh",
                    "it's 5%",
                    "x".repeat(130) + "a",
                    "x".repeat(130) + "b"),
            nested(
                    Type.listOf(Type.DOUBLE),
                    List.of("[]", "[NULL]", "[0.0]", "[-0.0]", "[0.0, NULL]", "[0.0, 2]"),
                    list(),
                    list((Object) null),
                    list(0L),
                    list(bits("-0.0")),
                    list(0L, null),
                    list(0L, bits("2"))),
            nested(
                    Type.listOf(Type.listOf(Type.VARCHAR)),
                    List.of("[[]]", "[[a], []]", "[[], [a]]", "[NULL, [b, a]]"),
                    list(list()),
                    list(list("a"), list()),
                    list(list(), list("a")),
                    list(null, list("b", "a"))),
            nested(
                    new Type(Kind.STRUCT, "STRUCT(n INTEGER, s VARCHAR)", 0, 0, List.of(Type.INTEGER, Type.VARCHAR)),
                    List.of("{n: 1, s: a}", "{n: 1, s: NULL}", "{n: NULL, s: NULL}", "{n: -1, s: b}"),
                    list(1L, "a"),
                    list(1L, null),
                    list(null, null),
                    list(-1L, "b")),
            nested(
                    new Type(Kind.MAP, "MAP(VARCHAR, INTEGER)", 0, 0, List.of(Type.VARCHAR, Type.INTEGER)),
                    List.of("{}", "{a=1}", "{a=NULL}", "{a=1, b=2}"),
                    list(),
                    list(list("a", 1L)),
                    list(list("a", null)),
                    list(list("a", 1L), list("b", 2L))));

    public static Domain of(Type type) {
        return ALL.stream()
                .filter(domain -> domain.type.equals(type))
                .findFirst()
                .orElseThrow();
    }

    public Expr.Literal literal(int index) {
        return new Expr.Literal(type, texts.get(index));
    }

    /** Many integers, bunched at zero and spread far, to take a sort past its small cases. */
    public static Domain spread(int count) {
        return exact(
                Type.BIGINT,
                IntStream.range(0, count)
                        .mapToObj(i -> Long.toString(Hashes.mix(i) >> (i % 64)))
                        .toArray(String[]::new));
    }

    private static Domain of(Type type, Function<String, Object> parse, String... texts) {
        return nested(type, List.of(texts), Stream.of(texts).map(parse).toArray());
    }

    private static Domain nested(Type type, List<String> texts, Object... values) {
        Domain domain = new Domain(type, new ArrayList<>(texts), new ArrayList<>(List.of(values)));
        domain.texts.addFirst(null);
        domain.values.addFirst(null);
        return domain;
    }

    private static Domain exact(Type type, String... texts) {
        return of(
                type,
                text -> {
                    BigInteger value =
                            new BigDecimal(text).movePointRight(type.scale()).toBigIntegerExact();
                    return Vectors.isWide(type)
                            ? list(value.longValue(), value.shiftRight(64).longValue())
                            : value.longValue();
                },
                texts);
    }

    private static List<Object> list(Object... values) {
        return Arrays.asList(values);
    }

    private static long bits(String text) {
        return text.equals("-NaN") ? 0xFFF8000000000000L : Double.doubleToRawLongBits(Double.parseDouble(text));
    }

    private static long days(String text) {
        return text.endsWith("infinity")
                ? sign(text) * Integer.MAX_VALUE
                : LocalDate.parse(text).toEpochDay();
    }

    private static long micros(String text) {
        return text.endsWith("infinity")
                ? sign(text) * Long.MAX_VALUE
                : ChronoUnit.MICROS.between(
                        LocalDate.EPOCH.atStartOfDay(), LocalDateTime.parse(text.replace(' ', 'T')));
    }

    private static long sign(String text) {
        return text.startsWith("-") ? -1 : 1;
    }

    private static long zonedMicros(String text) {
        return micros(text.substring(0, 19)) - ZoneOffset.of(text.substring(19)).getTotalSeconds() * 1_000_000L;
    }

    private static long zonedTime(String text) {
        long micros = Long.parseLong(text.substring(0, 2)) * 3_600_000_000L;
        return micros << 24 | (16 * 3600 - 1 - ZoneOffset.of(text.substring(8)).getTotalSeconds());
    }

    private static List<Object> uuid(String text) {
        UUID uuid = UUID.fromString(text);
        return list(uuid.getLeastSignificantBits(), uuid.getMostSignificantBits() ^ Long.MIN_VALUE);
    }

    private static List<Object> interval(String text) {
        String[] words = text.split(" ");
        long monthsAndDays = Long.parseLong(words[2]) << 32 | (Long.parseLong(words[0]) & 0xFFFFFFFFL);
        return list(monthsAndDays, Long.parseLong(words[4]) * 3_600_000_000L);
    }
}

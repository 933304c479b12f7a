package reckon.sql.dialect;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MICROS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.MONTHS;
import static java.time.temporal.ChronoUnit.WEEKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.sql.Workbench;
import reckon.sql.database.Databases;
import reckon.sql.database.Session;
import reckon.sql.reference.ReferenceRun;

/** The functions of time around past changes of offset, as planned and in the reference, against {@code java.time}. */
class OffsetChangesTest {
    private static final int[] MINUTES_AFTER = {
        -1500, -1430, -1390, -130, -70, -40, -10, 0, 5, 20, 40, 70, 130, 1390, 1430, 1500, 4400
    };

    /** Each gives a number, from the instants a and b. */
    private final Map<String, BiFunction<ZonedDateTime, ZonedDateTime, Number>> formulas = new LinkedHashMap<>();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "Europe/Berlin, 2021-03-01", // An hour is skipped,
        "Europe/Berlin, 2021-10-01", // and repeated.
        "Australia/Lord_Howe, 2021-04-01", // Half an hour
        "Australia/Lord_Howe, 2021-10-01",
        "Pacific/Chatham, 2021-04-01", // At a quarter to the hour
        "Pacific/Chatham, 2021-09-01",
        "America/Santiago, 2021-09-01", // No midnight
        "America/Santiago, 2021-04-01", // Back at midnight
        "America/Asuncion, 2017-09-01", // No midnight on the first of a month
        "America/Havana, 2020-10-01", // Two midnights on the first of a month
        "America/St_Johns, 2009-10-01", // Back into the day before
        "Pacific/Apia, 2011-12-01", // A day is skipped.
        "Antarctica/Troll, 2021-10-01", // Two hours
        "Asia/Kathmandu, 1985-12-01" // A quarter of an hour, at the start of a year
    })
    void functionsOfTimeFollowTheClocks(ZoneId zone, LocalDate before) throws SQLException {
        Instant change = zone.getRules()
                .nextTransition(before.atStartOfDay(zone).toInstant())
                .getInstant();
        List<ZonedDateTime> times = IntStream.of(MINUTES_AFTER)
                .mapToObj(minutes -> change.plusSeconds(60L * minutes).atZone(zone))
                .toList();
        truncations("'" + zone + "'");
        fields("'" + zone + "'");
        shifts();
        differences();
        List<String> texts = List.copyOf(formulas.keySet());
        String sql = IntStream.range(0, texts.size())
                .mapToObj(index -> "(%s)::BIGINT AS f%d".formatted(texts.get(index), index))
                .collect(Collectors.joining(", ", "CREATE TABLE x AS SELECT i, j, ", " FROM 'pairs.parquet'"));
        try (Workbench bench = new Workbench(folder, zone.getId())) {
            bench.write("pairs.parquet", """
                    WITH t AS (SELECT i, make_timestamptz(%s[i + 1]) AS t FROM range(%d) r(i))
                    SELECT l.i, r.i AS j, l.t AS a, r.t AS b FROM t l, t r""".formatted(
                            times.stream().map(OffsetChangesTest::micros).toList(), times.size()));
            assertThat(faults(bench.run(sql), times)).as("as planned").isEmpty();
        }
        assertThat(faults(byReference(sql, zone), times)).as("in the reference").isEmpty();
    }

    /** DuckDB turns some of these filters into a range of instants. The last ones show that other types keep working. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Europe/Berlin    ; 2021-10-30 23:00 ; date_trunc('hour', t) >= TIMESTAMPTZ '2021-10-31 01:00:00+00' ; 8
            Europe/Berlin    ; 2021-10-30 23:00 ; date_trunc('hour', t) = date_trunc('hour', TIMESTAMPTZ '2021-10-31 00:15:00+00') ; 4
            America/Havana   ; 2020-11-01 03:00 ; date_trunc('day', t) = DATE '2020-11-01' ; 12
            America/Havana   ; 2020-11-01 03:00 ; t::DATE >= DATE '2020-11-01' ; 12
            America/St_Johns ; 2009-11-01 01:30 ; t::DATE = DATE '2009-10-31' ; 7
            Europe/Berlin    ; 2021-10-30 23:00 ; t::TIMESTAMP < TIMESTAMP '2021-10-31 02:30' ; 8
            Europe/Berlin    ; 2021-10-30 23:00 ; minute(date_trunc('hour', t + to_minutes((random() * 500)::INT))) = 0 ; 16
            Europe/Berlin    ; 2021-10-30 23:00 ; date_diff('day', '2021-10-30', t) = date_diff('day', DATE '2021-10-30', t::DATE) ; 16
            Europe/Berlin    ; 2021-10-30 23:00 ; date_trunc('hour', t - t) = INTERVAL 0 DAY AND date_diff('hour', TIME '01:00', TIME '03:00') = 2 ; 16
            Europe/Berlin    ; 2021-10-30 23:00 ; date_diff('day', t::DATE, '2021-11-01 10:00') = 1 AND typeof(date_trunc('month', t::DATE)) = 'TIMESTAMP' ; 16
            UTC              ; 2020-11-01 03:00 ; time_bucket('1 day', t, 'America/Havana') = TIMESTAMPTZ '2020-11-01 05:00:00+00' ; 12
            Europe/Berlin    ; 2021-10-30 23:00 ; time_bucket(INTERVAL 1 DAY, t, INTERVAL 1 HOUR) = TIMESTAMPTZ '2021-10-31 01:00:00+00' ; 8
            UTC              ; 2021-10-30 23:00 ; time_bucket(INTERVAL 7 DAY, t::DATE, DATE '2021-10-24') = DATE '2021-10-31' ; 12
            """)
    void aFilterKeepsTheRowsThatItsValuesPass(ZoneId zone, String first, String filter, long kept) throws SQLException {
        String sql = "CREATE TABLE x AS SELECT count(*) AS n FROM 'meter.parquet' WHERE " + filter;
        try (Workbench bench = new Workbench(folder, zone.getId())) {
            bench.write(
                    "meter.parquet",
                    "SELECT TIMESTAMPTZ '%s:00+00' + to_minutes(15 * i) AS t FROM range(16) r(i)".formatted(first));
            assertThat(numbers(bench.run(sql).getFirst())).as("as planned").containsExactly(kept);
        }
        assertThat(numbers(byReference(sql, zone).getFirst()))
                .as("in the reference")
                .containsExactly(kept);
    }

    private void truncations(String zone) {
        instant("date_trunc('minute', a)", a -> a.truncatedTo(MINUTES));
        instant("date_trunc('hour', a)", OffsetChangesTest::hour);
        instant("datetrunc(if(i < 99, 'hr', 'day'), a)", OffsetChangesTest::hour);
        instant("date_trunc('day', a)", a -> midnight(a, a.toLocalDate()));
        instant("date_trunc('week', a)", a -> midnight(a, monday(a)));
        instant("date_trunc('month', a)", a -> midnight(a, first(a)));
        instant("date_trunc('year', a)", a -> midnight(a, a.toLocalDate().withDayOfYear(1)));
        instant("time_bucket(INTERVAL 15 MINUTE, a)", a -> a.minusSeconds(a.toEpochSecond() % 900));
        instant("time_bucket(INTERVAL 1 DAY, a)", a -> a.minusSeconds(a.toEpochSecond() % 86_400));
        instant("time_bucket(INTERVAL 1 DAY, a, " + zone + ")", a -> midnight(a, a.toLocalDate()));
        instant("time_bucket(INTERVAL 1 WEEK, a, " + zone + ")", a -> midnight(a, monday(a)));
        instant("time_bucket(INTERVAL 1 MONTH, a, " + zone + ")", a -> midnight(a, first(a)));
    }

    private void fields(String zone) {
        number("year(a) * 10000 + month(a) * 100 + day(a)", a -> digits(a, "yyyyMMdd"));
        number("date_part('hour', a) * 100 + extract(minute FROM a)", a -> digits(a, "HHmm"));
        number("strftime(a, '%Y%m%d%H%M')", a -> digits(a, "yyyyMMddHHmm"));
        number(
                "dayofyear(a) * 10 + isodow(a)",
                a -> a.getDayOfYear() * 10 + a.getDayOfWeek().getValue());
        number("week(a)", a -> a.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
        number("date_part('timezone', a)", a -> a.getOffset().getTotalSeconds());
        number("epoch(a)", ZonedDateTime::toEpochSecond);
        number("a::DATE - DATE '1970-01-01'", a -> a.toLocalDate().toEpochDay());
        number(
                "last_day(a) - DATE '1970-01-01'",
                a -> a.toLocalDate().with(TemporalAdjusters.lastDayOfMonth()).toEpochDay());
        number("strftime(a AT TIME ZONE " + zone + ", '%d%H%M')", a -> digits(a, "ddHHmm"));
        instant("a::VARCHAR::TIMESTAMPTZ", a -> a);
        instant("strptime(strftime(a, '%Y-%m-%d %H:%M %z'), '%Y-%m-%d %H:%M %z')", a -> a);
        instant("a::DATE::TIMESTAMPTZ", a -> midnight(a, a.toLocalDate()));
        instant(
                "(a::TIMESTAMP + INTERVAL 1 HOUR) AT TIME ZONE " + zone,
                a -> resolved(a, a.toLocalDateTime().plusHours(1)));
        instant(
                "make_timestamptz(year(a), month(a), day(a), 2, 15, 0)",
                a -> resolved(a, a.toLocalDate().atTime(2, 15)));
    }

    private void shifts() {
        instant("a + INTERVAL 24 HOUR", a -> a.plusHours(24));
        instant("a - INTERVAL 90 MINUTE", a -> a.minusMinutes(90));
        instant("a + INTERVAL 1 DAY", a -> a.plusDays(1));
        instant("a - INTERVAL 1 DAY", OffsetChangesTest::dayBefore);
        instant("a + INTERVAL 1 MONTH", a -> resolved(a, a.toLocalDateTime().plusMonths(1)));
        instant(
                "(a - INTERVAL 744 HOUR) + INTERVAL 1 MONTH",
                a -> resolved(a, a.minusHours(744).toLocalDateTime().plusMonths(1)));
        instant("range(a, a + INTERVAL 9 HOUR, INTERVAL 1 HOUR)[4]", a -> a.plusHours(3));
        instant(
                "generate_series(a, a + INTERVAL 9 DAY, INTERVAL 1 DAY)[5]",
                a -> a.plusDays(1).plusDays(1).plusDays(1).plusDays(1));
    }

    private void differences() {
        formulas.put("date_diff('minute', a, b)", MINUTES::between);
        formulas.put("date_diff('hour', a, b)", (a, b) -> HOURS.between(hour(a), hour(b)));
        formulas.put("date_diff('day', a, b)", (a, b) -> DAYS.between(a.toLocalDate(), b.toLocalDate()));
        formulas.put("datediff('week', a, b)", (a, b) -> WEEKS.between(monday(a), monday(b)));
        formulas.put(
                "date_diff('month', a, b + INTERVAL 999 HOUR)",
                (a, b) -> MONTHS.between(first(a), first(b.plusHours(999))));
        formulas.put("date_diff('year', a, b)", (a, b) -> b.getYear() - a.getYear());
        formulas.put("date_sub('minute', a, b)", MINUTES::between);
        formulas.put("date_sub('hour', a, b)", HOURS::between);
        formulas.put("date_sub('day', least(a, b), greatest(a, b))", OffsetChangesTest::wholeDays);
        formulas.put(
                "epoch(age(b, a))",
                (a, b) -> Duration.between(a.toLocalDateTime(), b.toLocalDateTime())
                        .toSeconds());
        formulas.put(
                "epoch_us(least(a, b) + (greatest(a, b) - least(a, b)))", (a, b) -> Math.max(micros(a), micros(b)));
    }

    /** One wrong value of each formula that has any. */
    private Map<String, String> faults(List<String> rows, List<ZonedDateTime> times) {
        assertThat(rows).hasSize(times.size() * times.size());
        Map<String, String> wrong = new TreeMap<>();
        for (String row : rows) {
            List<Long> values = numbers(row);
            ZonedDateTime a = times.get(values.get(0).intValue());
            ZonedDateTime b = times.get(values.get(1).intValue());
            int column = 2;
            for (var formula : formulas.entrySet()) {
                long off = values.get(column++) - formula.getValue().apply(a, b).longValue();
                if (off != 0) {
                    wrong.putIfAbsent(
                            formula.getKey(),
                            "%s, %s: off by %d%n".formatted(a.toOffsetDateTime(), b.toOffsetDateTime(), off));
                }
            }
        }
        return wrong;
    }

    private List<String> byReference(String sql, ZoneId zone) throws SQLException {
        Path out = folder.resolve("out");
        new ReferenceRun(folder, null, Map.of(), Map.of(), zone.getId(), 1, true).run("test.sql", sql, out);
        try (Session session = new Session(Databases.open(Databases.Settings.reading(List.of(folder))))) {
            List<String> rows = Workbench.rows(session, "'" + out + "/x/*.parquet'");
            return rows.subList(1, rows.size());
        }
    }

    private static List<Long> numbers(String row) {
        return Pattern.compile("-?\\d+")
                .matcher(row)
                .results()
                .map(found -> Long.valueOf(found.group()))
                .toList();
    }

    private void number(String formula, Function<ZonedDateTime, Number> right) {
        formulas.put(formula, (a, _) -> right.apply(a));
    }

    private void instant(String formula, Function<ZonedDateTime, ZonedDateTime> right) {
        number("epoch_us(" + formula + ")", right.andThen(OffsetChangesTest::micros));
    }

    /** On the Chatham Islands, java.time cuts 03:50 to 04:00. */
    private static ZonedDateTime hour(ZonedDateTime time) {
        ZonedDateTime cut = time.truncatedTo(HOURS);
        return cut.isAfter(time) ? time.minusMinutes(time.getMinute()) : cut;
    }

    /** Where a whole day was skipped, java.time stays where it is. */
    private static ZonedDateTime dayBefore(ZonedDateTime time) {
        return time.minusDays(time.minusDays(1).equals(time) ? 2 : 1);
    }

    /** How many days can be added to the earlier without passing the later. A skipped day is none. */
    private static long wholeDays(ZonedDateTime a, ZonedDateTime b) {
        return a.isAfter(b)
                ? wholeDays(b, a)
                : IntStream.range(1, 9)
                        .mapToObj(a::plusDays)
                        .distinct()
                        .takeWhile(time -> !time.isAfter(b))
                        .count();
    }

    /** As in PostgreSQL, a repeated local time means its later instant, and a skipped one moves on by the gap. */
    private static ZonedDateTime resolved(ZonedDateTime near, LocalDateTime local) {
        return local.atZone(near.getZone()).withLaterOffsetAtOverlap();
    }

    private static ZonedDateTime midnight(ZonedDateTime near, LocalDate day) {
        return resolved(near, day.atStartOfDay());
    }

    private static LocalDate monday(ZonedDateTime time) {
        return time.toLocalDate().with(DayOfWeek.MONDAY);
    }

    private static LocalDate first(ZonedDateTime time) {
        return time.toLocalDate().withDayOfMonth(1);
    }

    private static long digits(ZonedDateTime time, String pattern) {
        return Long.parseLong(DateTimeFormatter.ofPattern(pattern).format(time));
    }

    private static long micros(ZonedDateTime time) {
        return MICROS.between(Instant.EPOCH, time.toInstant());
    }
}

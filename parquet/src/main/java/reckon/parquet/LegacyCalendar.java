package reckon.parquet;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Spark 2, and later ones in their LEGACY mode, count as {@link GregorianCalendar} does: in Julian days before 1582, and
 * without the local mean times that zones had before 1900. Their footers say so. Read plainly, the 0001-01-01 that
 * stands for "always" would be two days earlier.
 *
 * @param dates whether dates and ordinary instants are counted so
 * @param zone the writer's, on whose clocks the instants were meant
 */
public record LegacyCalendar(
        boolean dates, boolean int96, @Nullable String zone) {
    static final LegacyCalendar NONE = new LegacyCalendar(false, false, null);

    private static final String VERSION = "org.apache.spark.version";
    private static final String DATES = "org.apache.spark.legacyDateTime";
    private static final String INT96 = "org.apache.spark.legacyINT96";
    private static final String ZONE = "org.apache.spark.timeZone";
    private static final long DAY_OF_1582_10_15 = -141_427;
    private static final long MICROSECONDS_OF_1900 = -2_208_988_800_000_000L;
    private static final long MILLISECONDS_A_DAY = 86_400_000;

    /** From a footer's list of keys and values. */
    static LegacyCalendar parse(Thrift thrift) {
        Map<String, String> marks = new HashMap<>();
        for (int left = thrift.list(); left > 0; left--) {
            String key = "";
            for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
                if (id == 1) {
                    key = thrift.string();
                    marks.put(Set.of(DATES, INT96).contains(key) ? key : "", "");
                } else if (id == 2 && Set.of(VERSION, ZONE).contains(key)) {
                    marks.put(key, thrift.string());
                } else {
                    thrift.skip();
                }
            }
        }
        return of(marks::get);
    }

    /** @param marks by key, what a Parquet file's footer or an Avro file's header has */
    public static LegacyCalendar of(Function<String, @Nullable String> marks) {
        String version = Objects.requireNonNullElse(marks.apply(VERSION), "");
        boolean second = version.startsWith("2.");
        return new LegacyCalendar(
                second || marks.apply(DATES) != null,
                second || version.startsWith("3.0.") || marks.apply(INT96) != null,
                marks.apply(ZONE));
    }

    /** The stored value from which on both calendars agree. Empty if they do for all values of this leaf. */
    public OptionalLong agreesFrom(Leaf leaf) {
        return switch (leaf) {
            case DATE -> dates ? OptionalLong.of(DAY_OF_1582_10_15) : OptionalLong.empty();
            case INSTANT, OLD_INSTANT -> dates ? OptionalLong.of(MICROSECONDS_OF_1900) : OptionalLong.empty();
            case INT96 -> int96 ? OptionalLong.of(MICROSECONDS_OF_1900) : OptionalLong.empty();
            case ORDINARY, NOTHING, NANOSECOND_INSTANT, NANOSECOND_TIME, WIDE_DECIMAL, IN_LEGACY_LIST ->
                OptionalLong.empty();
        };
    }

    /** Replaces stored days or microseconds by those that the writer meant. */
    void rebase(Leaf leaf, long[] values, int count) {
        agreesFrom(leaf).ifPresent(limit -> {
            // Early values are nearly always one stand-in, over and over.
            long stored = limit;
            long meant = limit;
            for (int row = 0; row < count; row++) {
                if (values[row] < limit) {
                    if (values[row] != stored) {
                        stored = values[row];
                        meant = meant(leaf, stored);
                    }
                    values[row] = meant;
                }
            }
        });
    }

    /** The same for one value. */
    public long meant(Leaf leaf, long stored) {
        if (stored >= agreesFrom(leaf).orElse(Long.MIN_VALUE)) {
            return stored;
        }
        return leaf == Leaf.DATE ? day(stored) : instant(stored);
    }

    private static long day(long stored) {
        return clock(stored * MILLISECONDS_A_DAY, ZoneOffset.UTC).toLocalDate().toEpochDay();
    }

    private long instant(long stored) {
        if (zone == null
                || !(ZoneId.getAvailableZoneIds().contains(zone) || zone.matches("Z|(GMT)?[+-]\\d\\d:\\d\\d"))) {
            throw new MalformedParquetException(
                    "an instant before 1900 is in Spark's legacy calendar, and the file names"
                            + " no known time zone for it. Write the file again with Spark's rebase modes set to CORRECTED");
        }
        ZoneId id = ZoneId.of(zone);
        Instant second = clock(Math.floorDiv(stored, 1000), id)
                .atZone(id)
                .withLaterOffsetAtOverlap()
                .toInstant();
        return ChronoUnit.SECONDS.between(Instant.EPOCH, second) * 1_000_000 + Math.floorMod(stored, 1_000_000);
    }

    /** A 29 February that only the Julian calendar has becomes 1 March, as in Spark. */
    private static LocalDateTime clock(long millis, ZoneId id) {
        Calendar old = new GregorianCalendar(TimeZone.getTimeZone(id));
        old.setTimeInMillis(millis);
        int year = old.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - old.get(Calendar.YEAR) : old.get(Calendar.YEAR);
        return LocalDateTime.of(
                        year,
                        old.get(Calendar.MONTH) + 1,
                        1,
                        old.get(Calendar.HOUR_OF_DAY),
                        old.get(Calendar.MINUTE),
                        old.get(Calendar.SECOND))
                .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L);
    }
}

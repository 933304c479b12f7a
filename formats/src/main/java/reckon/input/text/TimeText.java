package reckon.input.text;

import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.ZoneTable;

/** Reads dates and times as one type. It refuses what the type has no room for: a time of day, a zone or nanoseconds. */
final class TimeText {
    private static final Pattern INFINITY = Pattern.compile("(?i)-?infinity");
    private static final Pattern ONE_DIGIT_HOUR = Pattern.compile("(?<=[-+])\\d(?=:|$)");
    private static final Pattern UTC_REGIONS = Pattern.compile("Etc/(UTC|UCT|Universal|Zulu|Greenwich|GMT([-+]?0)?)");
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    /** As in strptime, %y reads 69 as 1969 and 68 as 2068. */
    private static final int FIRST_SHORT_YEAR = 69;

    private final Kind kind;
    private final Strictness strictness;
    private final List<Pattern> patterns;

    TimeText(Type type, Spelling spelling, Strictness strictness) {
        kind = type.kind();
        this.strictness = strictness;
        patterns = kind == Kind.TIME || kind == Kind.TIMETZ
                ? List.of(TimeFormats.TIME)
                : TimeFormats.ofDates(format(type, spelling), spelling);
    }

    private static String format(Type type, Spelling spelling) {
        return switch (type.kind()) {
            case DATE -> spelling.dateFormat();
            case TIMESTAMPTZ -> TimeFormats.readingZone(spelling.timestampFormat());
            default -> spelling.timestampFormat();
        };
    }

    static boolean readsIso(Type type, Spelling spelling) {
        return TimeFormats.readsIso(format(type, spelling), spelling);
    }

    /** The option for the type's format, unless it is given. */
    static Optional<String> missingFormat(Type type, Spelling spelling) {
        return Optional.of(type.kind() == Kind.DATE ? "dateformat" : "timestampformat")
                .filter(_ -> format(type, spelling).isEmpty());
    }

    @Nullable
    Exact read(String text) {
        for (Pattern pattern : patterns) {
            Matcher parts = pattern.matcher(text);
            if (parts.matches()) {
                try {
                    return value(parts);
                } catch (DateTimeException noSuchDay) {
                    return null;
                }
            }
        }
        return strictness != Strictness.DETECTING && INFINITY.matcher(text).matches() ? new Exact(text, null) : null;
    }

    private @Nullable Exact value(Matcher parts) {
        LocalDateTime local = date(parts).atTime(time(parts));
        String offset = part(parts, "o");
        String name = offset.isEmpty() ? part(parts, "z") : offset;
        // Only DuckDB knows a region's offset.
        boolean inRegion = name.contains("/") && !UTC_REGIONS.matcher(name).matches();
        ZoneOffset zone = name.isEmpty() || inRegion ? null : offsetOf(name);
        // Where other values are local times, an instant among them is put on the same clock.
        boolean toRunsZone =
                !name.isEmpty() && offset.isEmpty() && strictness == Strictness.DETECTED && kind == Kind.TIMESTAMP;
        if (inRegion && !((kind == Kind.TIMESTAMPTZ || toRunsZone) && ZoneTable.has(name))) {
            return null;
        }
        if (zone != null && (kind == Kind.TIMESTAMPTZ || toRunsZone || (!offset.isEmpty() && kind != Kind.DATE))) {
            local = local.minusSeconds(zone.getTotalSeconds());
        } else if (zone != null
                && kind != Kind.TIMETZ
                && (strictness == Strictness.DETECTING
                        || (strictness == Strictness.DETECTED && kind == Kind.TIMESTAMP_NS)
                        || !zone.equals(ZoneOffset.UTC))) {
            return null;
        }
        long tickNanos = switch (kind) {
            case DATE -> 86_400 * NANOS_PER_SECOND;
            case TIMESTAMP_S -> NANOS_PER_SECOND;
            case TIMESTAMP_MS -> 1_000_000;
            case TIMESTAMP_NS -> 1;
            default -> 1000;
        };
        BigInteger[] ticks = BigInteger.valueOf(local.toEpochSecond(ZoneOffset.UTC))
                .multiply(BigInteger.valueOf(NANOS_PER_SECOND))
                .add(BigInteger.valueOf(local.get(ChronoField.NANO_OF_SECOND)))
                .divideAndRemainder(BigInteger.valueOf(tickNanos));
        if (ticks[1].signum() != 0 || ticks[0].bitLength() >= Long.SIZE || showsAnotherType(parts)) {
            return null;
        }
        String day = local.toLocalDate().toString();
        String clock = DateTimeFormatter.ISO_LOCAL_TIME.format(local);
        if (inRegion) {
            return new Exact(day + " " + clock + " " + name, null);
        }
        return switch (kind) {
            case DATE -> new Exact(day, ticks[0]);
            case TIME -> new Exact(clock, ticks[0]);
            case TIMETZ -> new Exact(clock + (zone == null ? "" : zone.getId().replace("Z", "+00")), null);
            // Without a zone it is in the run's, which DuckDB knows.
            case TIMESTAMPTZ ->
                zone == null ? new Exact(day + " " + clock, null) : new Exact(day + " " + clock + "+00", ticks[0]);
            default -> toRunsZone ? new Exact(day + " " + clock + "+00", null) : new Exact(day + " " + clock, ticks[0]);
        };
    }

    /** Midnight shows a timestamp, and 3:15 may be a score. */
    private boolean showsAnotherType(Matcher parts) {
        return strictness == Strictness.DETECTING
                && ((kind == Kind.DATE && !part(parts, "H").isEmpty())
                        || (kind == Kind.TIME && parts.group().length() < "03:15".length()));
    }

    private LocalDate date(Matcher parts) {
        if (kind == Kind.TIME || kind == Kind.TIMETZ) {
            return LocalDate.EPOCH;
        }
        int shortYear = number(parts, "y", FIRST_SHORT_YEAR);
        int year = number(
                parts,
                "Y",
                part(parts, "y").isEmpty() ? 1900 : shortYear + (shortYear < FIRST_SHORT_YEAR ? 2000 : 1900));
        String monthName = part(parts, "b");
        int month = monthName.isEmpty()
                ? number(parts, "m", 1)
                : Arrays.stream(Month.values())
                        .filter(each -> isCalled(each, monthName))
                        .mapToInt(Month::getValue)
                        .sum();
        LocalDate date = part(parts, "j").isEmpty()
                ? LocalDate.of(year, month, number(parts, "d", 1))
                : LocalDate.ofYearDay(year, number(parts, "j", 1));
        if (year == 0 || !isCalled(date.getDayOfWeek(), part(parts, "a"))) {
            throw new DateTimeException("no such day");
        }
        return date;
    }

    private static boolean isCalled(Enum<?> monthOrDay, String start) {
        return monthOrDay.name().startsWith(start.toUpperCase(Locale.ROOT));
    }

    private static LocalTime time(Matcher parts) {
        int hour = number(parts, "H", 0);
        String half = part(parts, "p");
        if (!half.isEmpty()) {
            if (hour < 1 || hour > 12) {
                throw new DateTimeException("no such hour");
            }
            hour = hour % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0);
        }
        int nanos = Integer.parseInt(part(parts, "f") + "000000000", 0, 9, 10);
        return LocalTime.of(hour, number(parts, "M", 0), number(parts, "S", 0), nanos);
    }

    private static ZoneOffset offsetOf(String name) {
        String offset = name.toUpperCase(Locale.ROOT).replace("UTC", "").replace("GMT", "");
        return offset.isEmpty() || name.contains("/")
                ? ZoneOffset.UTC
                : ZoneOffset.of(ONE_DIGIT_HOUR.matcher(offset).replaceAll("0$0"));
    }

    private static int number(Matcher parts, String group, int otherwise) {
        String digits = part(parts, group);
        return digits.isEmpty() ? otherwise : Integer.parseInt(digits);
    }

    private static String part(Matcher parts, String group) {
        Integer index = parts.namedGroups().get(group);
        String text = index == null ? null : parts.group(index);
        return text == null ? "" : text;
    }
}

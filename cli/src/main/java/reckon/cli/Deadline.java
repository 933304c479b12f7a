package reckon.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.ReckonException;
import reckon.plan.Zones;

/** The ways to write a deadline. */
final class Deadline {
    private static final Pattern SPAN = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]+)?)(ms|s|m|min|h|)");

    private Deadline() {}

    static ZoneId zoneOf(String name) {
        return Zones.find(name)
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "the time zone '" + name + "' is unknown; Europe/Berlin is one"));
    }

    /** Says which instant was taken, since a time of day that has just passed means tomorrow. */
    static String describe(Instant deadline, ZonedDateTime now) {
        ZonedDateTime local = deadline.atZone(now.getZone());
        Duration left = Duration.between(now, local);
        String when = left.isNegative()
                ? "which has passed"
                : String.format(
                        Locale.ROOT, "in %d h %d min %d s", left.toHours(), left.toMinutesPart(), left.toSecondsPart());
        boolean tomorrow = local.toLocalDate().equals(now.toLocalDate().plusDays(1));
        return "The deadline is " + local.truncatedTo(ChronoUnit.SECONDS).toOffsetDateTime() + " (" + now.getZone()
                + "), " + (tomorrow ? "tomorrow, " : "") + when + ".";
    }

    static Optional<Duration> span(String text) {
        Matcher span = SPAN.matcher(text);
        if (!span.matches()) {
            return Optional.empty();
        }
        long unitMillis = switch (span.group(2)) {
            case "ms" -> 1;
            case "m", "min" -> 60_000;
            case "h" -> 3_600_000;
            default -> 1000;
        };
        return Optional.of(Duration.ofMillis(Math.round(Double.parseDouble(span.group(1)) * unitMillis)));
    }

    /** A span from now, the next such time of day, or a date and time, in the zone of {@code now} unless it has one. */
    static Instant parse(String text, ZonedDateTime now) {
        Optional<Duration> span = span(text);
        if (span.isPresent()) {
            return now.toInstant().plus(span.get());
        }
        try {
            if (!text.contains("T")) {
                return next(LocalTime.parse(text), now);
            }
            return text.matches(".*T.*[Z+-].*")
                    ? OffsetDateTime.parse(text).toInstant()
                    : LocalDateTime.parse(text).atZone(now.getZone()).toInstant();
        } catch (DateTimeParseException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the deadline '" + text + "' is not like 90s, 15m, 06:00 or 2027-01-05T06:00Z",
                    e);
        }
    }

    /** When summer time ends, an hour's times come twice in a day. */
    private static Instant next(LocalTime time, ZonedDateTime now) {
        return Stream.iterate(now.toLocalDate(), day -> day.plusDays(1))
                .map(day -> ZonedDateTime.of(day, time, now.getZone()))
                .flatMap(first -> Stream.of(first, first.withLaterOffsetAtOverlap()))
                .filter(now::isBefore)
                .findFirst()
                .orElseThrow()
                .toInstant();
    }
}

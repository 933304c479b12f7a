package reckon.acceptance.faults;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run may fail only for a cause that promise 6 lists, and only if the history shows that cause while the run lived. */
final class FailureCheck {

    /** From the leader's verdict until a status shows it. */
    private static final long TO_BE_RECORDED = micros(10);

    private static final Pattern FIVE_FAILURES = Pattern.compile("(?s)Gave up on .* after 5 failures: .*");
    private static final Pattern DEADLINE = Pattern.compile("(?s)The deadline (\\S+) passed while .*");

    private record Failure(Event.Run run, long heardAt) {}

    private final List<Event> events;
    private final List<Event.Away> absences;

    private FailureCheck(List<Event> events) {
        this.events = events;

        absences = History.only(Event.Away.class, events);
    }

    /** No trial lasts the hour for which a run waits for absent workers, so their absence excuses nothing. */
    static List<Violation> of(List<Event> events) {
        FailureCheck check = new FailureCheck(events);
        return check.failures().stream()
                .filter(failure -> !check.hasCause(failure))
                .map(failure -> new Violation(
                        Violation.Promise.FINISHES,
                        "%s failed needlessly, by %d: %s"
                                .formatted(
                                        failure.run().key(),
                                        failure.heardAt(),
                                        failure.run().error())))
                .toList();
    }

    /** Also those that only a status showed. Refusals are judged with the nights that they concern. */
    private List<Failure> failures() {
        List<Failure> heard = new ArrayList<>();
        for (Event.Told told : History.only(Event.Told.class, events)) {
            heard.add(new Failure(told.run(), told.span().end()));
        }
        for (Event.Status status : History.only(Event.Status.class, events)) {
            status.runs()
                    .forEach(run -> heard.add(new Failure(run, status.span().end())));
        }
        // Only the latest refusals keep their flag.
        Set<List<String>> refusals = heard.stream()
                .map(Failure::run)
                .filter(Event.Run::refused)
                .map(run -> List.of(run.key(), run.error()))
                .collect(Collectors.toSet());
        Map<Event.Run, Failure> first = new LinkedHashMap<>();
        heard.stream()
                .filter(failure -> failure.run().state().equals("failed")
                        && !refusals.contains(
                                List.of(failure.run().key(), failure.run().error())))
                .sorted(Comparator.comparingLong(Failure::heardAt))
                .forEach(failure -> first.putIfAbsent(failure.run(), failure));
        return List.copyOf(first.values());
    }

    private boolean hasCause(Failure failure) {
        Event.Run run = failure.run();
        String error = run.error();
        Event.Span life = new Event.Span(lastSeenOpen(run) - TO_BE_RECORDED, failure.heardAt());

        if (History.only(Event.Doomed.class, events).contains(new Event.Doomed(run.id()))) {
            return true;
        } else if (error.equals("Cancelled")) {
            return wasAsked("cancel " + run.key(), life);
        } else if (error.startsWith("The ledger was recovered")) {
            return wasAsked("recover", life);

        } else if (FIVE_FAILURES.matcher(error).matches()) {
            // No other fault makes a task fail: one that loses its worker or its input is only run again.
            return awayOf(Bucket.ID).anyMatch(life::overlaps);
        }
        return missedItsDeadline(events, run.key(), error, failure.heardAt());
    }

    /** Whether the error names the key's own deadline, and was heard after it. */
    static boolean missedItsDeadline(List<Event> events, String key, String error, long heardAt) {
        Matcher deadline = DEADLINE.matcher(error);
        return deadline.matches()
                && History.only(Event.Due.class, events).stream()
                        .anyMatch(due -> due.key().equals(key)
                                && due.deadline().equals(Instant.parse(deadline.group(1)))
                                && due.at() <= heardAt);
    }

    private long lastSeenOpen(Event.Run run) {
        return History.only(Event.Status.class, events).stream()
                .filter(status -> status.runs().stream()
                        .anyMatch(seen ->
                                seen.id().equals(run.id()) && !seen.state().equals("failed")))
                .mapToLong(status -> status.span().start())
                .max()
                .orElseGet(() -> HistoryCheck.firstSent(events).getOrDefault(run.key(), 0L));
    }

    /** A request can take effect long after it was sent. */
    private boolean wasAsked(String what, Event.Span life) {
        return History.only(Event.Asked.class, events).stream()
                .anyMatch(asked -> asked.what().equals(what) && asked.at() <= life.end());
    }

    private Stream<Event.Span> awayOf(String node) {
        return absences.stream().filter(away -> away.node().equals(node)).map(Event.Away::span);
    }

    static long micros(int seconds) {
        return Duration.ofSeconds(seconds).toNanos() / 1000;
    }
}

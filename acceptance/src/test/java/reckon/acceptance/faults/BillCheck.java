package reckon.acceptance.faults;

import static reckon.acceptance.faults.Violation.Promise.BILLED_ONCE;
import static reckon.acceptance.faults.Violation.Promise.EQUAL_TO_ONE_MACHINE;
import static reckon.acceptance.faults.Violation.Promise.FINISHES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import reckon.acceptance.faults.Delivery.Charge;

/**
 * Holds the published rows of one {@link Book} against what its clients delivered and were told: every shipment is billed
 * once and at its price by the runs that stand, and nothing was refused without cause.
 */
final class BillCheck {
    private final List<Event> events;
    private final List<Job> published;
    private final List<Job> standing;
    private final Map<String, List<Charge>> rows;
    private final List<Violation> violations = new ArrayList<>();

    private BillCheck(List<Event> events, List<Job> published, Function<Job, List<Charge>> rowsOf) {
        this.events = events;
        this.published = published;
        rows = published.stream().collect(Collectors.toMap(Job::key, rowsOf));
        standing = published.stream()
                .filter(job -> job.pipeline() != Pipeline.ROLL_UP
                        && replacementsOf(job.key()).isEmpty())
                .toList();
    }

    /** @param rowsOf what a published job has billed, or a roll-up has seen */
    static List<Violation> of(List<Event> events, Function<Job, List<Charge>> rowsOf) {
        SortedMap<String, Job> published = HistoryCheck.jobsOf(events);
        SortedMap<String, List<Job>> books = History.only(Event.Submitted.class, events).stream()
                .map(Event.Submitted::job)
                .filter(job -> job.order().isPresent())
                .distinct()
                .collect(Collectors.groupingBy(job -> orderOf(job).book(), TreeMap::new, Collectors.toList()));
        List<Violation> violations = new ArrayList<>();
        for (List<Job> sent : books.values()) {
            BillCheck check = new BillCheck(
                    events,
                    sent.stream()
                            .filter(job -> job.equals(published.get(job.key())))
                            .toList(),
                    rowsOf);
            check.eachShipmentIsBilledOnce();
            check.published.forEach(check::rowsAreRight);
            sent.forEach(check::answerIsRight);
            violations.addAll(check.violations);
        }
        return violations;
    }

    private void eachShipmentIsBilledOnce() {
        Map<Long, String> billedBy = new HashMap<>();
        for (Job job : standing) {
            List<String> twice = new ArrayList<>();
            for (Charge charge : rowsOf(job)) {
                String earlier = billedBy.putIfAbsent(charge.shipment(), job.key());
                if (earlier != null) {
                    twice.add(earlier);
                }
            }
            if (!twice.isEmpty()) {
                broke(BILLED_ONCE, job, "billed " + twice.size() + " shipments twice, as did " + twice.getFirst());
            }
        }
        for (Job job : standing) {
            long never = orderOf(job)
                    .delivery()
                    .charges()
                    .filter(charge -> !billedBy.containsKey(charge.shipment()))
                    .count();
            if (never > 0 || !orderOf(job).missing().isEmpty()) {
                broke(
                        BILLED_ONCE,
                        job,
                        "never billed " + never + " shipments, nor the files "
                                + orderOf(job).missing());
            }
        }
    }

    private void rowsAreRight(Job job) {
        if (replacementsOf(job.key()).size() > 1) {
            broke(BILLED_ONCE, job, "was replaced twice");
        }
        if (job.pipeline() == Pipeline.ROLL_UP) {
            rollUpSawWholeRuns(job);
        } else if (!orderOf(job)
                .delivery()
                .charges()
                .collect(Collectors.toSet())
                .containsAll(rowsOf(job))) {
            broke(EQUAL_TO_ONE_MACHINE, job, "billed what was not delivered to it, or at another price");
        }
    }

    /** A book's roll-ups follow all of its nights. Only a retirement can race with them. */
    private void rollUpSawWholeRuns(Job rollUp) {
        Set<Charge> seen = new HashSet<>(rowsOf(rollUp));
        long sent = Objects.requireNonNull(HistoryCheck.firstSent(events).get(rollUp.key()));
        long told = History.only(Event.Told.class, events).stream()
                .filter(answer -> answer.job().equals(rollUp))
                .mapToLong(answer -> answer.span().end())
                .max()
                .orElse(Long.MAX_VALUE);
        Set<Charge> due = new HashSet<>();
        for (Job night : standing) {
            Optional<Event.Span> retirement = History.only(Event.Retired.class, events).stream()
                    .filter(retired -> retired.key().equals(night.key()))
                    .map(Event.Retired::span)
                    .findFirst();
            boolean gone = retirement.filter(span -> span.end() < sent).isPresent()
                    || (retirement.filter(span -> span.start() < told).isPresent() && !seen.containsAll(rowsOf(night)));
            if (!gone) {
                due.addAll(rowsOf(night));
            }
        }
        if (!seen.equals(due) || seen.size() != rowsOf(rollUp).size()) {
            broke(
                    EQUAL_TO_ONE_MACHINE,
                    rollUp,
                    "saw " + rowsOf(rollUp).size() + " rows, which are not the " + due.size()
                            + " of the runs that stood");
        }
    }

    private void answerIsRight(Job job) {
        for (Event.Refused refused : History.only(Event.Refused.class, events)) {
            if (refused.job().equals(job) && !hasCause(job, refused.reason())) {
                broke(FINISHES, job, "was refused without a cause, or without naming it: " + refused.reason());
            }
        }
        for (Event.Told told : History.only(Event.Told.class, events)) {
            String error = told.run().error();
            if (told.job().equals(job)
                    && History.only(Event.Retired.class, events).stream()
                            .anyMatch(retired -> error.contains(retired.key() + "/"))) {
                broke(FINISHES, job, "lost a file to a retirement: " + error);
            }
        }
    }

    /** A rival counts only if it is published in the end, or else the night would never be billed. */
    private boolean hasCause(Job job, String reason) {
        Order order = orderOf(job);
        if (!order.missing().isEmpty()) {
            return order.missing().stream().allMatch(reason::contains);
        }
        boolean retired = History.only(Event.Retired.class, events).stream()
                .anyMatch(retirement -> retirement.key().equals(job.key()));
        return retired
                || published.stream()
                        .filter(rival -> !rival.equals(job) && reason.contains(rival.key()))
                        .anyMatch(rival -> rival.key().equals(job.key())
                                || (order.replaces().isPresent()
                                        && order.replaces()
                                                .equals(orderOf(rival).replaces()))
                                || (job.pipeline() == Pipeline.SHIPMENTS
                                        && order.delivery()
                                                .sharesAShipmentWith(
                                                        orderOf(rival).delivery())
                                        && !order.replaces().equals(Optional.of(rival.key()))
                                        && reason.contains("--replaces")));
    }

    private List<Job> replacementsOf(String key) {
        return published.stream()
                .filter(job -> orderOf(job).replaces().equals(Optional.of(key)))
                .toList();
    }

    private List<Charge> rowsOf(Job job) {
        return Objects.requireNonNull(rows.get(job.key()));
    }

    private static Order orderOf(Job job) {
        return job.order().orElseThrow();
    }

    private void broke(Violation.Promise promise, Job job, String how) {
        violations.add(new Violation(promise, job.key() + " " + how));
    }
}

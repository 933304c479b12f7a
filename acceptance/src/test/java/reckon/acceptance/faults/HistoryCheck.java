package reckon.acceptance.faults;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds a history against the promises. The history must end with a status and a listing that were taken after the last
 * run ended: whatever anyone was told earlier must agree with those.
 */
final class HistoryCheck {
    /** Someone learnt, within the span, that this key is committed, or that it is visible too. */
    private record Knowledge(Event.Span span, String key, boolean visible) {}

    private record Report(Event.Span span, Event.Run run) {}

    private final List<Event> events;
    private final List<Event.Status> statuses;
    private final List<Event.Listing> listings;
    private final List<Event.Retired> retirements;
    private final List<Event.OldLedger> oldLedgers;
    private final Set<String> voided;
    private final Map<String, Long> startedSeries;
    private final List<Report> reports = new ArrayList<>();
    private final SortedMap<String, Event.Run> finalRuns = new TreeMap<>();
    private final SortedMap<String, SortedMap<String, Long>> finalFiles;
    private final Map<String, Knowledge> firstCommitted = new TreeMap<>();
    private final Map<String, Knowledge> firstVisible = new TreeMap<>();
    private final Map<String, Violation> violations = new LinkedHashMap<>();

    private HistoryCheck(List<Event> events) {
        this.events = events;
        statuses = History.only(Event.Status.class, events);
        listings = History.only(Event.Listing.class, events);
        retirements = History.only(Event.Retired.class, events);
        oldLedgers = History.only(Event.OldLedger.class, events);
        voided = askedTo("void ", events).keySet();
        startedSeries = askedTo("series start ", events);
        statuses.getLast().runs().forEach(run -> finalRuns.put(run.key(), run));
        finalFiles = finalFilesOf(events);
        events.forEach(this::gather);
    }

    /** When it was first asked, for each name. */
    private static Map<String, Long> askedTo(String command, List<Event> events) {
        return History.only(Event.Asked.class, events).stream()
                .filter(asked -> asked.what().startsWith(command))
                .collect(Collectors.toMap(
                        asked -> asked.what().substring(command.length()), Event.Asked::at, Math::min));
    }

    static List<Violation> of(List<Event> events) {
        HistoryCheck check = new HistoryCheck(withoutOldViews(events));
        check.listingsShowWholeRunsForGood();
        check.outputNamesWholeRunsForGood();
        check.retiredRunsAreGone();
        check.statusNeverGoesBack();
        check.publishedStaysPublished();
        check.outcomesAreFinal();
        check.numbersFollowEachOther();
        check.aMinorityDecidesNothing();
        check.eachNightIsBilledOnce();
        check.cancellingDecides();
        check.everyRunEnds();
        return List.copyOf(check.violations.values());
    }

    /** What an old ledger or an old copy of the warehouse showed. What clients were told meanwhile still counts. */
    private static List<Event> withoutOldViews(List<Event> events) {
        List<Event.Span> oldWarehouse = History.only(Event.OldWarehouse.class, events).stream()
                .map(Event.OldWarehouse::span)
                .toList();
        List<Event.Span> oldLedger = History.only(Event.OldLedger.class, events).stream()
                .map(Event.OldLedger::span)
                .toList();
        return events.stream()
                .filter(event -> switch (event) {
                    case Event.Listing listing -> oldWarehouse.stream().noneMatch(listing.span()::overlaps);
                    case Event.Output output -> oldWarehouse.stream().noneMatch(output.span()::overlaps);
                    case Event.Status status ->
                        Stream.concat(oldWarehouse.stream(), oldLedger.stream()).noneMatch(status.span()::overlaps);
                    default -> true;
                })
                .toList();
    }

    /** For each published key, the job whose client was told so, or failing that the first job with the key. */
    static SortedMap<String, Job> jobsOf(List<Event> events) {
        SortedMap<String, Job> jobs = new TreeMap<>();
        History.only(Event.Submitted.class, events)
                .forEach(sent -> jobs.putIfAbsent(sent.job().key(), sent.job()));
        History.only(Event.Told.class, events).stream()
                .filter(told -> told.run().committed())
                .forEach(told -> jobs.put(told.job().key(), told.job()));
        jobs.keySet().retainAll(finalFilesOf(events).keySet());
        return jobs;
    }

    /** Of a retired run, those that it had before. */
    private static SortedMap<String, SortedMap<String, Long>> finalFilesOf(List<Event> events) {
        SortedMap<String, SortedMap<String, Long>> files = new TreeMap<>(
                History.only(Event.Listing.class, events).getLast().runs());
        History.only(Event.Retired.class, events).forEach(retired -> files.put(retired.key(), retired.files()));
        return files;
    }

    /** When each key was first submitted. */
    static Map<String, Long> firstSent(List<Event> events) {
        return History.only(Event.Submitted.class, events).stream()
                .collect(Collectors.toMap(sent -> sent.job().key(), Event.Submitted::at, Math::min));
    }

    private void gather(Event event) {
        switch (event) {
            case Event.Told told -> report(told.span(), told.run());
            case Event.Cancelled cancelled -> report(cancelled.span(), cancelled.run());
            case Event.Status status -> status.runs().forEach(run -> report(status.span(), run));
            case Event.Listing listing ->
                listing.runs().keySet().forEach(key -> learn(new Knowledge(listing.span(), key, true)));
            case Event.Output output -> {
                if (!output.files().isEmpty()) {
                    learn(new Knowledge(output.span(), output.key(), true));
                }
            }
            case Event.Submitted _,
                    Event.Refused _,
                    Event.Unanswered _,
                    Event.Retired _,
                    Event.Fault _,
                    Event.Asked _,
                    Event.Due _,
                    Event.Doomed _,
                    Event.Away _,
                    Event.FullDisks _,
                    Event.OldLedger _,
                    Event.OldWarehouse _,
                    Event.Alone _,
                    Event.Outage _ -> {}
        }
    }

    private boolean isBeforeARecovery(Event.Span span) {
        return oldLedgers.stream().anyMatch(old -> span.start() <= old.span().end());
    }

    /** A recovery may lose a run until the warehouse has recorded its commit. */
    private void report(Event.Span span, Event.Run run) {
        if (run.committed() && !run.state().equals("published") && !run.series().isEmpty()) {
            broke(Violation.Promise.NEVER_CHANGES_OR_REPEATS, run + " has numbers, and is not published", span);
        }
        if (run.isWithheld() && isBeforeARecovery(span)) {
            return;
        }
        reports.add(new Report(span, run));
        if (run.committed()) {
            learn(new Knowledge(span, run.key(), run.state().equals("published")));
        }
    }

    private void learn(Knowledge knowledge) {
        firstCommitted.merge(knowledge.key(), knowledge, HistoryCheck::earlier);
        if (knowledge.visible()) {
            firstVisible.merge(knowledge.key(), knowledge, HistoryCheck::earlier);
        }
    }

    private static Knowledge earlier(Knowledge one, Knowledge other) {
        return one.span().end() <= other.span().end() ? one : other;
    }

    private static Stream<String> knownBefore(Map<String, Knowledge> first, Event.Span span) {
        return first.values().stream()
                .filter(known -> known.span().precedes(span))
                .map(Knowledge::key);
    }

    private void listingsShowWholeRunsForGood() {
        for (Event.Listing listing : listings) {
            listing.runs().forEach((key, files) -> {
                boolean whole = files.equals(finalFiles.get(key)) && !files.containsValue(Shelves.UNREADABLE);
                if (!whole && !mayBeRetired(key, listing.span())) {
                    broke(
                            Violation.Promise.WHOLE_AND_AFTER_COMMIT,
                            key + " was seen with other files than it has in the end",
                            listing.span());
                }
            });
            knownBefore(firstVisible, listing.span())
                    .filter(key -> !listing.runs().containsKey(key) && !mayBeRetired(key, listing.span()))
                    .forEach(key -> broke(
                            Violation.Promise.WHOLE_AND_AFTER_COMMIT,
                            key + " was published, yet is not in the warehouse",
                            listing.span()));
        }
    }

    private void outputNamesWholeRunsForGood() {
        for (Event.Output output : History.only(Event.Output.class, events)) {
            boolean due = !output.files().isEmpty()
                    || (knownBefore(firstVisible, output.span()).anyMatch(output.key()::equals)
                            && !mayBeRetired(output.key(), output.span()));
            if (due
                    && !output.files()
                            .equals(finalFiles
                                    .getOrDefault(output.key(), new TreeMap<>())
                                    .keySet())) {
                broke(
                        Violation.Promise.WHOLE_AND_AFTER_COMMIT,
                        "the output of " + output.key() + " is not what the warehouse holds",
                        output.span());
            }
        }
    }

    private boolean mayBeRetired(String key, Event.Span span) {
        return retirements.stream().anyMatch(retired -> retired.key().equals(key) && !span.precedes(retired.span()));
    }

    private void retiredRunsAreGone() {
        Event.Listing last = listings.getLast();
        for (Event.Retired retired : retirements) {
            if (!last.runs().getOrDefault(retired.key(), new TreeMap<>()).isEmpty()) {
                broke(Violation.Promise.FINISHES, retired.key() + " was retired, and still has files", last.span());
            }
        }
    }

    private void statusNeverGoesBack() {
        Map<String, Report> firstAdmitted = new TreeMap<>();
        Map<String, Report> firstFailed = new TreeMap<>();
        for (Report report : reports) {
            // A submission that is being planned, or was cancelled then, has no id, and was never admitted.
            if (report.run().id().isEmpty()) {
                continue;
            }
            if (!isBeforeARecovery(report.span())) {
                firstAdmitted.putIfAbsent(report.run().key(), report);
            }
            if (report.run().state().equals("failed")) {
                firstFailed.putIfAbsent(report.run().id(), report);
            }
        }
        for (Event.Status status : statuses) {
            Set<String> known = status.runs().stream().map(Event.Run::key).collect(Collectors.toSet());
            Set<String> committed = status.runs().stream()
                    .filter(Event.Run::committed)
                    .map(Event.Run::key)
                    .collect(Collectors.toSet());
            knownBefore(firstVisible, status.span())
                    .filter(key -> !committed.contains(key))
                    .forEach(key -> broke(
                            Violation.Promise.WHOLE_AND_AFTER_COMMIT,
                            key + " was visible, yet is not committed",
                            status.span()));
            knownBefore(firstCommitted, status.span())
                    .filter(key -> !committed.contains(key))
                    .forEach(key -> broke(
                            Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                            key + " was committed, and no longer is",
                            status.span()));
            firstAdmitted.forEach((key, report) -> {
                if (report.span().precedes(status.span()) && !known.contains(key)) {
                    broke(
                            Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                            key + " was admitted, and is forgotten",
                            status.span());
                }
            });
            for (Event.Run run : status.runs()) {
                Report failed = firstFailed.get(run.id());
                if (failed != null
                        && failed.span().precedes(status.span())
                        && !run.state().equals("failed")) {
                    broke(
                            Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                            run.id() + " had failed, and goes on",
                            status.span());
                }
            }
        }
    }

    /**
     * No leader calls it committed again, or withholds its numbers. It may withhold those of a run that is only committed,
     * while it cannot read the logbook.
     */
    private void publishedStaysPublished() {
        Map<String, Knowledge> firstPublished = new TreeMap<>();
        reports.stream()
                .filter(report -> report.run().state().equals("published") && !isBeforeARecovery(report.span()))
                .forEach(report -> firstPublished.merge(
                        report.run().key(),
                        new Knowledge(report.span(), report.run().key(), true),
                        HistoryCheck::earlier));
        for (Event.Status status : statuses) {
            Set<String> published = knownBefore(firstPublished, status.span()).collect(Collectors.toSet());
            status.runs().stream()
                    .filter(run -> published.contains(run.key()) && !run.state().equals("published"))
                    .forEach(run -> broke(
                            Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                            run.key() + " was published, and is " + run.state() + " again",
                            status.span()));
        }
    }

    private void outcomesAreFinal() {
        for (Report report : reports) {
            Event.Run run = report.run();
            Event.Run last = finalRuns.get(run.key());
            boolean wonInTheEnd = last != null && last.committed() && last.id().equals(run.id());
            if (run.committed()
                    && !(wonInTheEnd
                            && (!run.state().equals("published")
                                    || Objects.requireNonNull(last).series().equals(run.series())))) {
                broke(Violation.Promise.NEVER_CHANGES_OR_REPEATS, run + " ended as " + last, report.span());
            } else if (run.state().equals("failed") && wonInTheEnd) {
                broke(
                        Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                        run.id() + " failed, and was published",
                        report.span());
            }
        }
    }

    /**
     * At every moment, each series runs from 1 to its end through the numbers that are shown, without a gap or an overlap.
     * Only published runs show any, so a void run must leave no gap.
     */
    private void numbersFollowEachOther() {
        for (Event.Status status : statuses) {
            SortedMap<String, List<Event.Numbers>> drawn = new TreeMap<>();
            status.runs().stream()
                    .filter(Event.Run::committed)
                    .forEach(run -> run.series()
                            .forEach((name, numbers) -> drawn.computeIfAbsent(name, _ -> new ArrayList<>())
                                    .add(numbers)));
            SortedMap<String, Long> ends = new TreeMap<>();
            drawn.forEach((name, ranges) -> {
                ranges.sort(Comparator.comparingLong(Event.Numbers::first));
                for (Event.Numbers range : ranges) {
                    if (range.first() != ends.getOrDefault(name, 0L) + 1) {
                        broke(
                                Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                                name + " has a gap or a repeat before " + range,
                                status.span());
                    }
                    ends.put(name, range.last());
                }
            });
            startedSeries.forEach((name, askedAt) -> {
                if (askedAt <= status.span().end() && status.series().containsKey(name)) {
                    ends.putIfAbsent(name, 0L);
                }
            });
            if (!ends.equals(status.series())) {
                broke(
                        Violation.Promise.NEVER_CHANGES_OR_REPEATS,
                        "the series do not end where their runs do",
                        status.span());
            }
        }
    }

    private void aMinorityDecidesNothing() {
        List<Event.Answer> answers = History.only(Event.Answer.class, events);
        for (Event.Alone alone : History.only(Event.Alone.class, events)) {
            answers.stream()
                    .filter(answer -> answer.coordinator().equals(alone.coordinator())
                            && alone.span().contains(answer.span()))
                    .forEach(answer -> broke(
                            Violation.Promise.NO_MINORITY_COMMIT,
                            alone.coordinator() + " answered for a majority while alone",
                            answer.span()));
        }
        Map<String, Long> firstSent = firstSent(events);
        List<Knowledge> decided = new ArrayList<>(firstCommitted.values());
        reports.forEach(
                report -> decided.add(new Knowledge(report.span(), report.run().key(), false)));
        for (Event.Outage outage : History.only(Event.Outage.class, events)) {
            for (Knowledge known : decided) {
                if (outage.span()
                        .contains(new Event.Span(
                                firstSent.getOrDefault(known.key(), 0L),
                                known.span().end()))) {
                    broke(
                            Violation.Promise.NO_MINORITY_COMMIT,
                            known.key() + " was admitted or committed without a majority",
                            known.span());
                }
            }
        }
    }

    private void eachNightIsBilledOnce() {
        SortedMap<String, Job> published = jobsOf(events);
        Map<String, String> keyOfNight = new HashMap<>();
        for (Event.Told told : History.only(Event.Told.class, events)) {
            Job job = told.job();
            if (told.run().committed()
                    && !voided.contains(job.key())
                    && !(told.run().isWithheld() && isBeforeARecovery(told.span()))) {
                Job winner = published.getOrDefault(job.key(), job);
                if (!winner.night().equals(job.night()) || !winner.order().equals(job.order())) {
                    broke(Violation.Promise.BILLED_ONCE, job.key() + " was published for two nights", told.span());
                }
                if (!told.run().series().isEmpty()
                        && !keyOfNight
                                .computeIfAbsent(job.night(), _ -> job.key())
                                .equals(job.key())) {
                    broke(Violation.Promise.BILLED_ONCE, job.night() + " was billed under two keys", told.span());
                }
            }
        }
        List<Job> sent = History.only(Event.Submitted.class, events).stream()
                .map(Event.Submitted::job)
                .distinct()
                .toList();
        for (Event.Refused refused : History.only(Event.Refused.class, events)) {
            Job job = refused.job();
            // BillCheck knows what a book's jobs may be refused for.
            if (job.order().isEmpty()
                    && !FailureCheck.missedItsDeadline(
                            events, job.key(), refused.reason(), refused.span().end())
                    && sent.stream()
                            .noneMatch(rival -> rival.key().equals(job.key())
                                    != rival.night().equals(job.night()))) {
                broke(
                        Violation.Promise.FINISHES,
                        job.key() + " has no rival, yet was refused: " + refused.reason(),
                        refused.span());
            }
        }
    }

    private void cancellingDecides() {
        for (Event.Cancelled cancelled : History.only(Event.Cancelled.class, events)) {
            Event.Run run = cancelled.run();
            if (!run.committed() && !run.state().equals("failed")) {
                broke(
                        Violation.Promise.BILLED_ONCE,
                        run.key() + " was cancelled, and is still " + run.state(),
                        cancelled.span());
            }
        }
    }

    private void everyRunEnds() {
        Event.Span end = statuses.getLast().span();
        for (Event.Run run : finalRuns.values()) {
            List<String> ends = voided.contains(run.key()) ? List.of("void") : List.of("published", "failed");
            if (!ends.contains(run.state())) {
                broke(Violation.Promise.FINISHES, run.key() + " is still " + run.state(), end);
            }
        }
        finalFiles.keySet().stream()
                .filter(key ->
                        !finalRuns.containsKey(key) || !finalRuns.get(key).committed() || voided.contains(key))
                .forEach(key -> broke(
                        Violation.Promise.WHOLE_AND_AFTER_COMMIT, key + " is visible, and was never committed", end));
    }

    /** Only the first time that a thing was seen is kept. */
    private void broke(Violation.Promise promise, String what, Event.Span when) {
        violations.putIfAbsent(what, new Violation(promise, what + ", in " + when));
    }
}

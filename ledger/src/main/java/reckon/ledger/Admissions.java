package reckon.ledger;

import java.util.Collections;
import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.ledger.Run.State;
import reckon.plan.Retention;
import reckon.plan.Trials;
import reckon.plan.night.Night;
import reckon.plan.published.RunProfile;

/** The rules by which a submission becomes a run. */
final class Admissions {
    private final Book book;
    private final Turns turns;

    Admissions(Book book, Turns turns) {
        this.book = book;
        this.turns = turns;
    }

    Reply admit(Command.Admit admit, int entries) {
        Optional<Run> earlier = book.unfailedRun(admit.key());
        if (earlier.isPresent()) {
            return attach(admit, earlier.get());
        }
        Optional<Refused> refused = unlessReplaceable(admit.key(), admit.profile())
                .or(() -> unlessFirstBill(admit))
                .or(() -> book.unlessRoomFor(
                        admit.terms().priority(), admit.profile().project()));
        if (refused.isPresent()) {
            return refused.get();
        }

        String id = book.newRunId(admit.admittedAtMillis());
        id = admit.terms().isTrial() ? Trials.idOf(id) : id;
        Run run = Run.queued(id, admit).plus(0, entries);
        queue(StaleReaders.admitted(run, book.publishedBeside(run)), admit);
        return new Reply.Admitted(book.runById(id).orElseThrow(), false);
    }

    private static Reply attach(Command.Admit admit, Run run) {
        if (run.isTrial() != admit.terms().isTrial()) {
            return new Refused(Reason.KEY_TAKEN, "'%s' is the name of a trial. Use another key.".formatted(run.key()));
        }
        if (run.retention() != Retention.KEPT) {
            return run.state() == State.VOID ? Refused.isVoid(run.key()) : Refused.retired(run.key());
        }
        String replaces = admit.profile().replaces();
        if (replaces != null && !replaces.equals(run.profile().replaces())) {
            return new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run, which does not replace '%s'. A replacement needs a key of its own."
                            .formatted(run.key(), replaces));
        }
        return unlessRepeated(admit, run).<Reply>map(refused -> refused).orElse(new Reply.Admitted(run, true));
    }

    /** The run keeps its id, its terms and its place in the queue. */
    Reply replan(Run run, Command.Admit admit) {
        if (run.state() != State.QUEUED) {
            return new Reply.Changed(run);
        }
        Optional<Refused> refused = unlessReplaceable(admit.key(), admit.profile());
        if (refused.isPresent()) {
            return refused.get();
        }
        queue(Run.queued(run.id(), admit.on(run.terms())).plus(run.rounds() + 1, run.logEntries()), admit);
        return new Reply.Changed(book.runById(run.id()).orElseThrow());
    }

    private void queue(Run run, Command.Admit admit) {
        book.put(run);
        int number = book.execution(run.id()).map(Execution::number).orElse(0);
        book.plan(run.id(), admit.plan(), admit.seen());
        if (number != 0) {
            book.begin(run.id(), number, Collections.emptySortedMap());
        }
        turns.startWhatMayRun();
    }

    /** A key's run that has not failed keeps its record, whatever is submitted under that key. */
    Reply refuse(Refusal refusal, int entries) {
        Run.Result result = Run.Result.refusal(refusal.error(), "");
        book.note(new Refusal(refusal.key(), refusal.submittedAtMillis(), result.error()));
        if (book.unfailedRun(refusal.key()).isEmpty()) {
            var bare = new Command.Admit(refusal.key(), "", false, refusal.submittedAtMillis(), 0, new byte[0]);
            book.put(Run.queued(book.newRunId(refusal.submittedAtMillis()), bare)
                    .plus(0, entries)
                    .in(State.FAILED, result));
        }
        return new Reply.Done();
    }

    Optional<Refused> unlessReplaceable(String key, RunProfile profile) {
        return new ProjectRules(book)
                .unlessInPlace(key, profile)
                .or(() -> Replacements.unlessReplaceable(key, profile, book.published(profile.project())));
    }

    /** It is left to the run's turn if a replacement under way may release keys, or a new plan may claim other ones. */
    private Optional<Refused> unlessFirstBill(Command.Admit admit) {
        boolean mayChange =
                book.undecided().stream().anyMatch(open -> open.profile().replaces() != null)
                        || !book.published(admit.profile().project()).isCurrent(admit.profile(), admit.seen());
        return mayChange
                ? Optional.empty()
                : IndexRules.beforeStart(
                        book, admit.key(), admit.profile(), admit.terms().isTrial());
    }

    /** What the ledger can tell of a repeated key. Whether its files have the same content is for the leader to check. */
    private static Optional<Refused> unlessRepeated(Command.Admit admit, Run run) {
        Night night = admit.profile().night();
        Night first = run.profile().night();
        if (night == null || first == null) {
            boolean same = run.digest().equals(admit.digest())
                    || (night != null && run.digest().equals(night.formerDigest()));
            return same ? Optional.empty() : Optional.of(Refused.keyTaken(run.key(), admit.profile()));
        }
        if (!night.timeZone().equals(first.timeZone())) {
            return Optional.of(new Refused(
                    Reason.KEY_TAKEN,
                    "Key '%s' already has a run in another time zone, %s.".formatted(run.key(), first.timeZone())));
        }
        return night.request().equals(first.request())
                ? Optional.empty()
                : Optional.of(Refused.keyTaken(run.key(), admit.profile()));
    }
}

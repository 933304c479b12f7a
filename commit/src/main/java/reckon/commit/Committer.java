package reckon.commit;

import java.util.function.Function;
import reckon.ledger.Command;
import reckon.ledger.Reply;

/**
 * One term's commit protocol: from the last report of a run to the note in the ledger that it is visible.
 *
 * <pre>
 * finished   RunCommit     complete its files; look for them and record its input; Publish in the ledger
 * committed  Publications  an entry in the logbook; its manifest; an entry that moves its series; MarkPublished
 * a trial    RunCommit     as far as its input; its tables within its staging; EndTrial; and a day later Expire
 * </pre>
 *
 * {@link Custody} lets those writes happen only while the warehouse is this leader's, and {@link Health} hands over when it
 * fails. The machine has no I/O, thread or clock. Its host calls it from one thread, and carries out its {@link Effects}.
 */
public final class Committer {
    public static final int TICK_MILLIS = 50;

    private static final long BETWEEN_CHORES_MILLIS = 250;

    private final Term term;
    private final Custody custody;
    private final Health health;
    private final Confirmations confirmations = new Confirmations();
    private final Publications publications;
    private final FailureRecords failures;
    private final TrialExpiry trials;
    private final Errands errands;
    private Status status = Status.UNKNOWN;
    private long nextChoresMillis;

    /** @param hasComeRound whether this coordinator has just handed over for its warehouse, and leads again */
    public Committer(long termNumber, String warehouseAddress, boolean hasComeRound, Now now, Effects effects) {
        term = new Term(termNumber, warehouseAddress, now, effects);
        custody = new Custody(term);
        health = new Health(term, custody, hasComeRound);
        publications = new Publications(term, custody, health, confirmations);
        failures = new FailureRecords(term, custody);
        trials = new TrialExpiry(term);
        errands = new Errands(term, custody, health);
        nextChoresMillis = now.millis();
    }

    public void tick(Now now) {
        step(now, () -> {
            term.ringAlarms();
            health.tick();
            publications.tick();
            if (term.isPast(nextChoresMillis)) {
                nextChoresMillis = now.millis() + BETWEEN_CHORES_MILLIS;
                failures.writeWhatIsDue();
                trials.expireWhatIsDue();
            }
        });
    }

    public void ledgerChanged(Now now) {
        step(now, () -> {
            publications.wake();
            failures.writeWhatIsDue();
        });
    }

    public <T> void answered(Later<T> question, T answer, Now now) {
        step(now, () -> question.complete(answer));
    }

    public void failed(Later<?> question, RuntimeException failure, Now now) {
        step(now, () -> question.fail(failure));
    }

    /** Another coordinator has just used the warehouse. */
    public void worksElsewhere(Now now) {
        step(now, health::worksElsewhere);
    }

    public void commit(Finished finished, Now now) {
        step(now, () -> term.detach(new RunCommit(term, custody, health, confirmations, finished).perform()));
    }

    public void fail(String runId, int execution, String error, String summary, Now now) {
        step(now, () -> term.detach(new Steps(term).fail(runId, execution, error, summary)));
    }

    /** Submits the step until the ledger has answered. One that cannot be stored fails its run, and has no reply. */
    public Later<Reply> insist(Command.Step step, Now now) {
        return start(now, _ -> new Steps(term).insist(step));
    }

    public <T> Later<T> errand(Function<Errands, Later<T>> errand, Now now) {
        return start(now, _ -> errand.apply(errands));
    }

    public <T> Later<T> inCustody(Function<Custody, Later<T>> steps, Now now) {
        return start(now, _ -> steps.apply(custody));
    }

    private <T> Later<T> start(Now now, Function<Later.Done, Later<T>> steps) {
        Later<Later.Done> begun = new Later<>();
        Later<T> result = begun.then(steps);
        answered(begun, Later.Done.DONE, now);
        return result;
    }

    private void step(Now now, Runnable input) {
        term.now = now;
        input.run();
        Status next = new Status(
                custody.standing(),
                health.trouble(),
                health.isFull(),
                custody.recorded(),
                custody.recordedFailures(),
                publications.visibleAtMillis(),
                publications.lost(),
                publications.hasWorked());
        if (!next.equals(status)) {
            status = next;
            term.effects.changed(next);
        }
        term.send();
    }
}

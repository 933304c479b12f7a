package reckon.commit;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.commit.Later.Done;
import reckon.plan.ReckonException;

/**
 * Whether the warehouse fails or hangs for this leader, and whether another should take over. A hang, as of a lost mount,
 * is told from much work by a trivial request beside one that takes long.
 */
final class Health {
    /** Another coordinator may reach a warehouse that this one cannot. */
    static final Duration HAND_OVER_AFTER = Duration.ofSeconds(15);

    private static final long LONG_REQUEST_MILLIS = HAND_OVER_AFTER.toMillis() / 3;
    private static final long LONGEST_PROBE_MILLIS = HAND_OVER_AFTER.toMillis() - LONG_REQUEST_MILLIS;
    private static final long BETWEEN_PROBES_MILLIS = 1000;

    private final Term term;
    private final Custody custody;
    private final HandOverClock handOver;
    private boolean hasComeRound;
    private boolean lackedRoom;
    private @Nullable String trouble;
    private Later<Done> probe = Later.done();
    private long probedMillis;

    /** @param hasComeRound whether this coordinator has just handed over, so that the others have done no better */
    Health(Term term, Custody custody, boolean hasComeRound) {
        this.term = term;
        this.custody = custody;
        this.hasComeRound = hasComeRound;
        handOver = new HandOverClock(HAND_OVER_AFTER.toMillis(), term.now.millis());
    }

    @Nullable
    String trouble() {
        return trouble;
    }

    boolean isFull() {
        return trouble != null && lackedRoom;
    }

    Optional<String> problem() {
        return Status.problemOf(custody.standing(), trouble);
    }

    long workedHereMillis() {
        return handOver.workedHereMillis();
    }

    void tick() {
        long sinceProbeMillis = term.now.millis() - probedMillis;
        if (term.longestWaitMillis().orElse(0) <= LONG_REQUEST_MILLIS) {
            probedMillis = probe.isDone() ? probedMillis : term.now.millis();
        } else if (probe.isDone() && sinceProbeMillis >= BETWEEN_PROBES_MILLIS) {
            probedMillis = term.now.millis();
            term.effects.askForSecondOpinion();
            probe = term.askAside(new Request.Identity()).then(identity -> tryWrite(identity, term::askAside));
        } else if (!probe.isDone() && sinceProbeMillis > LONGEST_PROBE_MILLIS) {
            probedMillis = term.now.millis();
            term.effects.warn("The warehouse does not answer", null);
            trouble = Status.NO_ANSWER;
            term.detach(handOverIfThatHelps());
        }
    }

    /** A look has gone well. Reads can go on while writes hang, though. */
    void worksHere() {
        if (probe.isDone()) {
            trouble = null;
            hasComeRound = false;
            handOver.worksHere(term.now.millis());
        }
    }

    void worksElsewhere() {
        handOver.worksElsewhere(term.now.millis());
    }

    Later<Done> failed(RuntimeException failure) {
        if (failure instanceof NoMajority) {
            return Later.done();
        }
        if (trouble == null) {
            term.effects.warn("The warehouse fails", failure);
        }
        trouble = "the warehouse fails: " + failure.getMessage();
        lackedRoom = failure instanceof ReckonException known && known.kind() == ReckonException.Kind.DISK_FULL;
        return handOverIfThatHelps();
    }

    Later<Boolean> takesWrites() {
        return tryWrite()
                .map(_ -> true)
                .recover(ReckonException.class, e -> failed(e).map(_ -> false));
    }

    private Later<Done> tryWrite() {
        return term.ask(new Request.Identity()).then(identity -> tryWrite(identity, term::ask));
    }

    /** Also if one has worked before, unless it would land under a mount point whose warehouse has gone. */
    private Later<Done> tryWrite(Optional<String> identity, Function<Request<Done>, Later<Done>> ask) {
        return Later.onlyIf(
                identity.isPresent() && custody.isInStep(),
                () -> ask.apply(new Request.CheckWritable()).recover(ReckonException.class, e -> {
                    custody.noteUnwritable();
                    throw e;
                }));
    }

    private Later<Done> handOverIfThatHelps() {
        Later<Boolean> stays = handOver.takeIfDue(term.now.millis()) ? isNoWorseThanOthers() : Later.of(true);
        return stays.run(staying -> {
            if (staying) {
                term.effects.askForSecondOpinion();
            } else {
                term.effects.warn("Another coordinator can use the warehouse, so the leadership is handed over", null);
                term.effects.handOverForItsWarehouse();
            }
        });
    }

    /** As when something lies in one run's way, on which the others' trivial tries throw no light. */
    private Later<Boolean> isNoWorseThanOthers() {
        return hasComeRound && probe.isDone()
                ? tryWrite().map(_ -> true).recover(ReckonException.class, _ -> Later.of(false))
                : Later.of(false);
    }
}

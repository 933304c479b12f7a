package reckon.commit;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reckon.commit.Later.Done;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.index.Amendment;
import reckon.plan.published.Receipt;

/** What admission and an operator's commands need of the warehouse. Each fails by name unless it is in step. */
public final class Errands {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    /** By then a coordinator that does better has taken over. */
    private static final Duration LONGEST_HOLD = Health.HAND_OVER_AFTER.plusSeconds(10);

    private final Term term;
    private final Custody custody;
    private final Health health;

    Errands(Term term, Custody custody, Health health) {
        this.term = term;
        this.custody = custody;
        this.health = health;
    }

    public Later<Done> requireInStep() {
        // A leader that was deposed meanwhile would take its successor's runs for unknown ones.
        return Later.onlyIf(
                !custody.isInStep(),
                () -> term.apply(new Command.NoOp()).run(_ -> {
                    if (!custody.isInStep()) {
                        throw notInStep();
                    }
                }));
    }

    ReckonException notInStep() {
        String problem = health.problem().orElse(Status.NO_ANSWER);
        Exception cause = switch (custody.standing()) {
            case Standing.Behind _ -> new RecoveryNeeded();
            case Standing.Unknown _ -> new ReckonException(ReckonException.Kind.UNREACHABLE, problem);
            case Standing.Unseen _, Standing.InStep _ -> null;
        };
        return new ReckonException(
                ReckonException.Kind.DATA, "the ledger is not known to be current: " + problem, cause);
    }

    /** As {@link #requireInStep}, after a fresh look. */
    public Later<Done> verify() {
        return custody.verify().then(_ -> requireInStep());
    }

    /**
     * It also looks whether the warehouse is still this ledger's, and takes writes. If that fails, the submission waits
     * for a leader that may do better.
     */
    public Later<Done> checkPlaceOf(String key) {
        long giveUpMillis = health.workedHereMillis() + LONGEST_HOLD.toMillis();
        return untilHandedOver(
                        giveUpMillis, e -> e.kind().isTransient() || StoreRefusal.caused(e), () -> lookAtPlaceOf(key))
                .then(_ -> requireInStep())
                .then(_ -> untilHandedOver(
                        giveUpMillis, e -> e.kind() != ReckonException.Kind.DISK_FULL, custody::requireWritable));
    }

    /** What lies in the way of an admitted run only holds it up, so it is no mistake of a repeat. */
    private Later<Done> lookAtPlaceOf(String key) {
        boolean isUnderWay = term.read(view -> view.run(key))
                .filter(run -> run.state().isUndecided() || run.state() == Run.State.COMMITTED)
                .isPresent();
        Later<Done> place = term.ask(new Request.CheckPlaceOf(key))
                .recover(
                        ReckonException.class,
                        e -> isUnderWay && e.kind() == ReckonException.Kind.USAGE ? Later.done() : Later.failed(e));
        return custody.verifyWithPlaces()
                .then(_ -> custody.standing() instanceof Standing.Unseen ? Later.done() : place);
    }

    private Later<Done> untilHandedOver(
            long giveUpMillis, Predicate<ReckonException> mayPass, Supplier<Later<Done>> check) {
        return Later.until(() -> check.get().map(Optional::of).recover(ReckonException.class, e -> {
            if (!mayPass.test(e) || term.isPast(giveUpMillis)) {
                throw e;
            }
            return term.after(BETWEEN_LOOKS).map(_ -> Optional.empty());
        }));
    }

    /** Ends when the warehouse has every series that the ledger was told to start. */
    public Later<Done> recordNewSeries() {
        return untilWritten(custody::recordNewSeries);
    }

    /** Ends when the logbook and the ledger have these amendments to the indexes. */
    public Later<Done> amend(List<Amendment> amendments) {
        return untilWritten(() -> custody.amend(amendments));
    }

    private Later<Done> untilWritten(Supplier<Later<Boolean>> write) {
        return Later.until(() -> verify().then(_ -> write.get())
                .map(isWritten -> Optional.of(Done.DONE).filter(_ -> isWritten)));
    }

    public Later<Done> makeVoid(Receipt run) {
        return verify().then(_ -> custody.makeVoid(run));
    }

    /** If it does not, status says so and the leadership is handed over. */
    public Later<Boolean> takesWrites() {
        return health.takesWrites();
    }

    /** For a follower, which looks and changes nothing. */
    public Later<Boolean> findsLedgerCurrent() {
        return Survey.takeQuickly(term).map(survey -> term.read(survey::findsLedgerCurrent));
    }

    public <T> Later<T> watch(Request.Errand<T> errand) {
        return term.ask(errand);
    }
}

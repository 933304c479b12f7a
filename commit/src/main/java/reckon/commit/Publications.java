package reckon.commit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.raft.Outcome;

/**
 * Makes committed runs visible, each after those that it depends on. They get their entries in the order of their commits.
 * Each pass starts from what the ledger has, so it finishes what an earlier pass or leader has left.
 * One pass a second also looks at the warehouse.
 */
final class Publications {
    private static final Duration RETRY = Duration.ofMillis(250);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private final Term term;
    private final Custody custody;
    private final Health health;
    private final Confirmations confirmations;

    private PMap<String, Long> visibleAtMillis = HashTreePMap.empty();
    private final Map<String, LostFiles> lostById = new LinkedHashMap<>();
    private boolean hasWorked;
    private boolean isPassing;
    private long nextPassMillis;
    private long nextLookMillis;
    private boolean isWanted;

    Publications(Term term, Custody custody, Health health, Confirmations confirmations) {
        this.term = term;
        this.custody = custody;
        this.health = health;
        this.confirmations = confirmations;
        nextPassMillis = term.now.millis();
        nextLookMillis = term.now.millis();
    }

    Map<String, Long> visibleAtMillis() {
        return visibleAtMillis;
    }

    List<LostFiles> lost() {
        return List.copyOf(lostById.values());
    }

    boolean hasWorked() {
        return hasWorked;
    }

    void tick() {
        if (!isPassing && term.isPast(nextPassMillis)) {
            wake();
        }
    }

    /** A run may have been committed. */
    void wake() {
        isWanted = true;
        if (!isPassing) {
            isPassing = true;
            Later<Done> passes =
                    Later.until(() -> pass().map(_ -> Optional.of(Done.DONE).filter(_ -> !isWanted)));
            passes.atEnd(() -> {
                isPassing = false;
                nextPassMillis = term.millisIn(RETRY);
            });
            term.detach(passes);
        }
    }

    private Later<Done> pass() {
        isWanted = false;
        boolean wasInStep = custody.isInStep();
        return Later.start(this::lookAndPublish)
                .recover(RuntimeException.class, health::failed)
                .run(_ -> {
                    if (custody.standing() instanceof Standing.Unseen) {
                        term.effects.offerLeadership();
                    }
                    if (!hasWorked || wasInStep != custody.isInStep()) {
                        health.problem()
                                .ifPresent(problem -> term.effects.warn("Nothing is published: " + problem, null));
                        hasWorked = true;
                    }
                });
    }

    private Later<Done> lookAndPublish() {
        List<Publication> waiting = Lists.filter(
                term.read(LedgerView::unpublished),
                run -> !visibleAtMillis.containsKey(run.receipt().runId()));
        // A run that was just confirmed does not wait for the routine look. Its entry is a look of its own.
        boolean isDue = term.isPast(nextLookMillis)
                && waiting.stream()
                        .noneMatch(run -> confirmations.has(run.receipt().runId(), term.now.millis()));
        boolean looks = isDue || health.trouble() != null || custody.standing() instanceof Standing.Unknown;
        return Later.onlyIf(looks, this::look)
                .then(_ -> Later.onlyIf(custody.isInStep(), () -> publishAll(waiting)))
                .then(_ -> Later.onlyIf(looks, this::finishLook));
    }

    private Later<Done> look() {
        long startMillis = term.now.millis();
        return custody.verify()
                .run(isInStep -> nextLookMillis = Math.max(
                        term.millisIn(BETWEEN_LOOKS), isInStep ? startMillis : 2 * term.now.millis() - startMillis));
    }

    private Later<Done> finishLook() {
        return custody.recordNewSeries()
                .then(_ -> Later.onlyIf(custody.isInStep(), custody::requireWritable))
                .run(_ -> health.worksHere());
    }

    private Later<Done> publishAll(List<Publication> waiting) {
        lostById.keySet().retainAll(Lists.map(waiting, run -> run.receipt().runId()));
        return custody.enter(waiting).then(areEntered -> Later.onlyIf(areEntered, () -> publishEach(waiting)));
    }

    /** What lies in one run's way fails the pass only at its end. */
    private Later<Done> publishEach(List<Publication> entered) {
        List<ReckonException> failures = new ArrayList<>();
        return Later.each(
                        entered,
                        run -> publishInItsTurn(run).recover(ReckonException.class, e -> {
                            failures.add(e);
                            return e.kind().isOfTheStore() ? Later.failed(e) : Later.done();
                        }))
                .then(_ -> failures.isEmpty() ? Later.done() : Later.failed(failures.getFirst()));
    }

    private Later<Done> publishInItsTurn(Publication run) {
        if (term.read(view -> view.commitBefore(run.receipt().runId())).isPresent()) {
            return Later.done();
        }
        long startMillis = term.now.millis();
        Later<Boolean> isReady = confirmations.take(run.receipt().runId(), run.files(), startMillis)
                ? Later.of(true)
                : isWorthALook(run.receipt()) ? examine(run) : Later.of(false);
        return isReady.then(ready -> ready ? custody.publish(run) : Later.of(Optional.<WarehouseMark>empty()))
                .run(mark -> mark.ifPresent(found -> noteVisible(run, found, term.now.millis() - startMillis)));
    }

    private boolean isWorthALook(Receipt run) {
        LostFiles known = lostById.get(run.runId());
        if (known != null && term.read(known::isBeingMade)) {
            lostById.put(run.runId(), known.beingMadeAt(term.now.millis()));
            return false;
        }
        return known == null || term.read(view -> known.isWorthALook(view, term.now.millis()));
    }

    /** Gives whether a run that another leader, or an earlier pass, has confirmed can still be published. */
    private Later<Boolean> examine(Publication run) {
        Receipt receipt = run.receipt();
        // With its place barred, a leader got no further than this with an operator's wish.
        return term.ask(new Request.IsBarred(receipt))
                .then(isBarred -> isBarred
                        ? custody.makeVoid(receipt).map(_ -> false)
                        : term.ask(new Request.Shows(receipt))
                                .then(isShown -> isShown ? examineShown(receipt) : examineStaged(run)));
    }

    /** A run that was made again has two sets of claims, and those of the visible rows count. */
    private Later<Boolean> examineShown(Receipt known) {
        return custody.verify().then(isInStep -> {
            if (!isInStep) {
                return Later.of(false);
            }
            return term.ask(new Request.Find(known.key()))
                    .then(found -> found.filter(
                                    shown -> !shown.receipt().profile().hasRowsOf(known.profile()))
                            .map(other -> term.require(new Command.Await(other)).map(_ -> false))
                            .orElseGet(() -> Later.of(true)));
        });
    }

    private Later<Boolean> examineStaged(Publication run) {
        return term.ask(new Request.MissingFiles(run.receipt().runId(), run.files()))
                .then(missing -> custody.verify()
                        .then(isInStep -> isInStep && !missing.isEmpty()
                                ? makeAgain(run.receipt(), missing).map(_ -> false)
                                : Later.of(isInStep)));
    }

    private Later<Done> makeAgain(Receipt run, List<OutputFile> missing) {
        lostById.put(
                run.runId(),
                lostById.getOrDefault(run.runId(), LostFiles.of(run)).foundAt(term.now.millis()));
        term.effects.warn("Run %s is committed, and %s".formatted(run.key(), LostFiles.describe(missing)), null);
        return term.read(view -> view.execution(run.runId()))
                .map(last -> term.ask(new Request.HoldPlace(run))
                        .then(_ -> term.apply(new Command.MakeAgain(run.runId(), term.number, last.number())))
                        .ignored())
                .orElseGet(Later::done);
    }

    private void noteVisible(Publication run, WarehouseMark mark, long tookMillis) {
        Receipt receipt = run.receipt();
        lostById.remove(receipt.runId());
        visibleAtMillis = visibleAtMillis.plus(receipt.runId(), term.now.epochMillis());
        term.effects.note("Run %s (%s) is published, with %d files, in %d ms"
                .formatted(receipt.key(), receipt.runId(), run.files().size(), tookMillis));
        term.detach(Later.until(() -> term.submit(new Command.MarkPublished(receipt.runId(), mark))
                .then(outcome -> outcome instanceof Outcome.Applied
                        ? Later.of(Optional.of(outcome))
                        : term.after(RETRY).map(_ -> Optional.<Outcome>empty()))));
    }
}

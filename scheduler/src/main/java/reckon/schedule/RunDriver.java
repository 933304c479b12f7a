package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException.Kind;
import reckon.plan.revise.Made;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.RelayTree;
import reckon.protocol.Renumbering;
import reckon.protocol.Report;
import reckon.protocol.Work;
import reckon.schedule.policy.StageTimes;

/** Hands each event of a run to the part that deals with it. */
final class RunDriver {
    /** By then an attempt at a store that is down has failed, or is known to hang. */
    private static final long LONGER_THAN_A_TRY_MILLIS = 2L * Report.Hangs.EVERY_MILLIS + 5_000;

    /** How long a new leader waits at least for the workers of the roster before it takes their work for lost. */
    private static final long TAKE_OVER_MILLIS = 700;

    private static final long LONGEST_TAKE_OVER_MILLIS = 30_000;
    private static final long RELAY_MILLIS = 5_000;

    final Run run;
    private final Placement placement;
    private final Lineage lineage;
    private final Results results;
    private final Recovery recovery;
    private final Balancer balancer;
    private final LateUploads lateUploads;
    private final Witnesses witnesses;
    private final Progress progress;
    private final Drains drains;
    private final SpareCopies spareCopies;
    private final LateCopies lateCopies;
    private final Lookout lookout;
    private final Adoption adoption;
    private final Restores restores;
    private final Fallbacks fallbacks;
    private final Checkpoints checkpoints;
    private final Standstill standstill;
    private long unhinderedMillis;
    private long lookedMillis;
    private final Order.Begin begin;
    private final long begunMillis;
    /** The workers of the roster whose inventory a new leader still lacks. */
    private final Set<String> awaited = new TreeSet<>();

    /** What those inventories say of other workers' attempts. */
    private final List<Legacy.Finished> remembered = new ArrayList<>();

    private @Nullable Legacy legacy;
    private boolean takingOver;
    private long lastInventoryMillis;

    RunDriver(Run run, Lookout lookout) {
        this.lookout = lookout;
        this.run = run;
        placement = new Placement(run);
        lineage = new Lineage(run, placement);
        results = new Results(run, lineage, placement);
        recovery = new Recovery(run, lineage);
        balancer = new Balancer(run, placement);
        lateUploads = new LateUploads(run);
        witnesses = new Witnesses(run);
        progress = new Progress(run, lineage, witnesses);
        var heirs = new Heirs(run);
        drains = new Drains(run, lineage, placement, heirs);
        spareCopies = new SpareCopies(run, heirs);
        lateCopies = new LateCopies(run, placement, lineage);

        adoption = new Adoption(run, lineage, results);
        fallbacks = new Fallbacks(run, lineage, progress);
        restores = new Restores(run, lineage, placement);
        checkpoints = new Checkpoints(run, lookout.work());
        begin = new Order.Begin(
                run.shape, run.effects.seal(run.name, new Work(run.request.plan(), run.request.settings()).encode()));
        begunMillis = run.now;
        standstill = new Standstill(run.request.hasDeadline(), run.now);
    }

    void beginAfresh() {
        run.members.all().forEach(member -> member.speed.fade());
        relay(new RelayTree(run.shape.roster(), 0).top(Set.of()));
        run.members.alive().forEach(lateCopies::attached);
        recovery.followLinks();
        lookout.take().ifPresent(adoption::take);
        progress.advance();
    }

    void takeOver() {
        takingOver = true;
        run.shape.roster().forEach(peer -> awaited.add(peer.address()));
        Set<String> invited = new TreeSet<>(awaited);
        run.members.all().stream().filter(member -> member.alive).forEach(member -> invited.add(member.address));
        invited.forEach(address -> run.members.invite(address, run.now));
    }

    /** The workers' inventories then say which of the finished tasks' blocks are still there. */
    void inherit(Legacy earlier) {
        run.tallies.countOnFrom(earlier.tally());
        Renumbering ids = earlier.idsIn(run);
        earlier.finished(ids).forEach(finished -> results.accept(finished.member(), finished.result(), null, false));
        run.members.broadcast(begin);
        run.members.broadcast(new Order.Inherit(run.name, earlier.name(), ids.inheritance()));
        takeOver();
    }

    long movedMillis() {
        return standstill.movedMillis();
    }

    Made made() {
        return progress.made();
    }

    /** False if it is over for a reason that no other plan would change. */
    boolean halt() {
        if (!run.stop() && run.shortOfMemory == null) {
            return false;
        }
        legacy = Legacy.toRevision(run);
        return true;
    }

    /** Once it has been halted, or has asked for a restart. */
    Optional<Legacy> legacy() {
        return Optional.ofNullable(legacy);
    }

    /** Stops it for good. What a later submission could use of it is stored first. */
    void end() {
        run.stop();
        if (!progress.isFinished() && !run.distrustsStoredWork) {
            checkpoints.salvage();
        }
    }

    /** A run that has ended has stored more of a stage. */
    void storedElsewhere(String name) {
        if (lookout.isLooking()
                || run.stages.stream()
                        .anyMatch(stage ->
                                stage.named != null && stage.named.name().equals(name))) {
            lookout.lookAgain(run.now);
        }
    }

    /** Whether the run's next execution may use stored work. */
    boolean trustsStoredWork() {
        return !run.distrustsStoredWork && !lookout.work().equals(StoredWork.NONE);
    }

    private void finishTakingOver() {
        takingOver = false;
        run.avoided.addAll(awaited);
        balancer.learnFromEarlierLeaders();
        // Readers first, so that output which is gone is not asked for in their name.
        remembered.sort(Comparator.comparingInt(each -> -each.result().stage()));
        remembered.forEach(each -> results.recall(each.member(), each.result()));
        remembered.clear();
        lookout.take().ifPresent(adoption::take);
        progress.advance();
    }

    private void relay(List<String> addresses) {
        addresses.forEach(address -> run.effects.send(address, new Message.Relay(begin)));
    }

    void attached(Member member, Report.@Nullable Holding holding) {
        if (holding == null) {
            sendPlan(member);
        } else if (holding.shapeId() != run.shape.id()) {
            run.members.send(member, new Order.Adopt(run.name, run.shape));
        }
        if (holding == null || run.shape.placeOf(member.address) < 0) {
            run.roster.join(member);
        }
        run.tallies.found(holding == null ? null : holding.tally());
        recovery.returned(member);
        checkpoints.forget(member);
        if (holding != null) {
            run.losses.cameBack(member);
        }
        if (holding != null && takingOver) {
            holding.remembered().forEach(result -> remembered.add(new Legacy.Finished(member, result)));
        }
        placement.workerCame();
        lateCopies.attached(member);
        results.reconcile(
                member,
                holding == null ? List.of() : holding.results(),
                holding == null ? List.of() : holding.active());
        lastInventoryMillis = awaited.remove(member.address) ? run.now : lastInventoryMillis;
        if (!takingOver) {
            progress.advance();
        } else if (awaited.isEmpty()) {
            finishTakingOver();
        }
    }

    private void sendPlan(Member member) {
        run.members.send(member, new Order.Begin(run.shape, begin.work()));
    }

    void drains(Member member) {
        run.losses.noticed();
        recovery.drains(member);
    }

    List<Member> stillNeeded(List<Member> draining) {
        return takingOver ? draining : drains.tick(draining);
    }

    void lost(Member member, String cause) {
        recovery.lost(member, cause);
        witnesses.lost(member);
        checkpoints.forget(member);
        if (!member.draining) {
            run.losses.lost(member, run.now);
        }
        int place = begin.shape().placeOf(member.address);
        if (place >= 0 && run.now - begunMillis < RELAY_MILLIS) {
            relay(new RelayTree(begin.shape().roster(), 0).below(place, run.avoided));
        }
    }

    void reported(Member member, Report.InRun report) {
        switch (report) {
            case Report.NeedPlan _ -> sendPlan(member);
            case Report.Shape _ -> {}
            case Report.Stored stored -> checkpoints.stored(member, stored);
            case Report.Finished finished -> finished(member, finished);
            case Report.DiskFull full -> recovery.diskFull(member, full.cause());
            case Report.Started started ->
                ifLive(started.attempt(), attempt -> {
                    run.setPasses(attempt, started.passes());
                    attempt.input = new StageTimes.Input(started.inputBytes(), started.foldedMillis());
                    results.start(attempt, run.now - started.agoMillis());
                });
            case Report.Storing storing -> ifLive(storing.attempt(), attempt -> storing(attempt, storing));
            case Report.Failed failed -> ifLive(failed.attempt(), attempt -> failed(attempt, failed));
            case Report.Copies copies -> lateCopies.offered(member, copies.offers());
            case Report.Vouched vouched -> lateCopies.vouched(vouched);
            case Report.Missing missing -> ifLive(missing.attempt(), attempt -> lineage.missing(attempt, missing));
            case Report.ScratchUsed used -> run.flows.noteScratch(member, used.use());
            case Report.Multiplied many -> ifLive(many.attempt(), attempt -> attempt.task.stage.multiplies = true);
            case Report.Hangs hangs ->
                ifLive(hangs.attempt(), attempt -> attempt.hangsUntilMillis = run.now + 2L * Report.Hangs.EVERY_MILLIS);
            case Report.Unheard unheard -> recovery.unheard(unheard);
        }
    }

    private void ifLive(long id, Consumer<Attempt> action) {
        Attempt attempt = run.attempts.get(id);
        if (attempt != null && attempt.isLive()) {
            action.accept(attempt);
        }
    }

    private void failed(Attempt attempt, Report.Failed failure) {
        boolean mayBeOfTheCopy =
                failure.kind() == Kind.UNREADABLE || failure.kind() == Kind.DATA || failure.kind() == Kind.FINDINGS;
        if (attempt.restores) {
            restores.failed(attempt, failure);
        } else if (attempt.passes && failure.kind() == Kind.MEMORY) {
            run.smallness.outgrown();
            withdraw(List.of(attempt), "needs the memory of a slot");
        } else if (mayBeOfTheCopy && attempt.task.readsLateCopyOn(attempt.member)) {
            lateCopies.refuted(attempt, failure.cause());
        } else if (!fallbacks.take(attempt, failure)) {
            recovery.failed(attempt, failure);
        }
    }

    private void storing(Attempt attempt, Report.Storing storing) {
        balancer.computed(attempt, attempt.workedMillis(run.now));
        attempt.task.stage.storeLoad.begin(run.now);
        results.storing(attempt, storing.blocks());
        for (Attempt other : List.copyOf(attempt.task.live)) {
            if (!other.isStoring()) {
                run.cancel(other, AttemptView.State.OVERTAKEN, "another attempt was first");
            }
        }
        if (!takingOver && attempt.task.stage.isComplete()) {
            progress.advance();
        }
    }

    private void finished(Member member, Report.Finished finished) {
        ifLive(finished.result().attempt(), attempt -> {
            if (attempt.isStoring()) {
                StageState stage = attempt.task.stage;
                long millis = run.now - attempt.storingMillis;
                stage.times.stored(millis);
                lateUploads.stored();
                stage.storeLoad.stored(millis, stage.tasks.size() - stage.finished, run.now);
            } else {
                balancer.computed(attempt, finished.result().millis());
            }
        });
        run.exclusions.succeeded(member);
        standstill.moved(run.now);
        String replica = finished.replica();
        results.accept(member, finished.result(), replica == null ? null : run.members.alive(replica), true);
        if (!takingOver && run.stages.get(finished.result().stage()).isComplete()) {
            progress.advance();
        }
    }

    void decided(List<String> accepted, List<String> rejected) {
        standstill.moved(run.now);
        progress.decided(accepted, rejected);
    }

    void tick() {
        lookout.tick(run);
        if (takingOver) {
            if (haveInventoriesStopped()) {
                finishTakingOver();
            }
            return;
        }
        lookout.take().ifPresent(found -> {
            adoption.take(found);
            progress.advance();
        });
        if (run.over) {
            return;
        }
        leaveLanesIfLarge();
        restores.tick();
        checkpoints.tick();
        recovery.tick();
        spareCopies.tick();
        witnesses.tell();
        run.paces.tick();
        if (run.roster.announceIfDue()) {
            placement.requeue();
        }
        run.tallies.tick();
        lateCopies.tick();
        placement.retryParked();
        placement.newlyParked().forEach(recovery::spareOneFor);
        List<Task> choices = lineage.choicesLostForGood();
        if (!choices.isEmpty() && run.stop()) {
            legacy = Legacy.afterLoss(run, choices);
            run.effects.restart(
                    run.request.runId(),
                    run.request.execution(),
                    "The agreed output of " + choices.getFirst() + " was lost");
        }
        run.newSeries.refusal().ifPresent(cause -> run.fail(Kind.DATA, cause));
        failAtStandstill();
    }

    /** Many workers, or stalled ones, take long to answer, and the longer they have taken the wider are their gaps. */
    private boolean haveInventoriesStopped() {
        long arrivingMillis = Math.max(0, lastInventoryMillis - begunMillis);
        long leastMillis = TAKE_OVER_MILLIS + run.shape.roster().size();
        return run.now - begunMillis
                > Math.min(Math.max(leastMillis, arrivingMillis * 3 / 2), LONGEST_TAKE_OVER_MILLIS);
    }

    /**
     * Computing is progress, but not the first tries under a leader, who cannot know yet that a store is down. A long
     * wait for other runs' slots does not count. A short one may be for their tries at that store.
     */
    private void failAtStandstill() {
        if (!waitsForOthersSlots()) {
            unhinderedMillis = run.now;
        }
        if (run.now - begunMillis > LONGER_THAN_A_TRY_MILLIS
                && run.live.stream().anyMatch(this::computes)) {
            standstill.moved(run.now);
        } else if (run.now - Math.max(begunMillis, unhinderedMillis) > LONGER_THAN_A_TRY_MILLIS) {
            standstill.waitedForSlots(run.now - lookedMillis, run.now);
        } else if (standstill.isTooLong(run.now)) {
            recovery.giveUp(Standstill.gaveUp(waitingFor()));
        }
        lookedMillis = run.now;
    }

    private boolean waitsForOthersSlots() {
        return placement.firstParked() == null
                && (placement.hasBacklog()
                        || run.live.stream()
                                .anyMatch(attempt -> attempt.takesSlot() && attempt.state == AttemptView.State.WAITING))
                && run.members.load()
                        > run.live.stream().filter(Attempt::takesSlot).count();
    }

    private boolean computes(Attempt attempt) {
        return attempt.state == AttemptView.State.RUNNING
                && !attempt.isStoring()
                && !attempt.hangs(run.now)
                && attempt.task.throttles == 0;
    }

    /** Queues again what it has on workers that higher runs have reserved, but for so many of its oldest attempts. */
    void giveWay(int spared) {
        List<Attempt> inTheWay = run.live.stream()
                .filter(attempt -> !takingOver && attempt.takesSlot() && run.mustLeave(attempt.member))
                .skip(spared)
                .toList();
        withdraw(inTheWay, "gave way to a higher run");
    }

    private void leaveLanesIfLarge() {
        if (run.smallness.holds()) {
            run.smallness.worked(run.workedMillis());
        } else {
            withdraw(
                    run.live.stream()
                            .filter(attempt -> attempt.passes && !attempt.isStoring())
                            .toList(),
                    "left the lane, since its run is not small");
        }
    }

    /** Queues their tasks again, and does not count it against them. */
    private void withdraw(List<Attempt> attempts, String note) {
        for (Attempt attempt : attempts) {
            run.cancel(attempt, AttemptView.State.OVERTAKEN, note);
            attempt.task.excused++;
        }
        attempts.forEach(attempt -> lineage.consider(attempt.task));
    }

    void balance() {
        if (!takingOver) {
            balancer.tick();
            lateUploads.tick();
        }
    }

    Placement placement() {
        return placement;
    }

    String waitingFor() {
        if (takingOver) {
            return "the workers to tell the new leader what they hold";
        }
        if (run.members.aliveCount() == 0 && !run.over) {
            return RunSummary.WORKERS;
        }
        if (run.live.isEmpty()
                && placement.hasBacklog()
                && run.members.alive().stream().anyMatch(run::isBarredFrom)) {
            return "slots, which a run of higher priority has";
        }
        Task parked = placement.firstParked();
        return recovery.awaitedDisk()
                .orElseGet(() -> parked == null
                        ? recovery.awaited().orElseGet(() -> RunSummary.waitingFor(run))
                        : "a worker (" + placement.whyParked(parked) + ")"
                                + lateCopies.adviceFor(parked).map(". "::concat).orElse(""));
    }
}

package reckon.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.ReckonException.Kind;
import reckon.protocol.Report;
import reckon.schedule.AttemptView.State;
import reckon.schedule.policy.Exclusions.Reason;
import reckon.schedule.policy.LinkJudge;
import reckon.schedule.policy.Retries;

/** Carries out what the policies make of a failure: another attempt, a worker's exclusion, or the end of the run. */
final class Recovery {

    /** Half of a task's attempts. One that has met so many will find no better link. */
    private static final int MOST_SLOW_LINKS = 12;

    private static final int COMPLAINTS_OF_A_BUSY_SOURCE = 3;

    private record Retry(Task task, long atMillis) {}

    private final Run run;
    private final Lineage lineage;
    private final LinkJudge links = new LinkJudge();

    /** They lack links, but have input that no other worker has. */
    private final Set<Member> spared = new LinkedHashSet<>();

    private final List<Retry> retries = new ArrayList<>();
    private final Map<Task, String> throttled = new LinkedHashMap<>();

    private String diskFullCause = "";

    Recovery(Run run, Lineage lineage) {
        this.run = run;
        this.lineage = lineage;
    }

    void failed(Attempt attempt, Report.Failed failure) {
        Task task = attempt.task;
        String cause = failure.cause();
        run.close(attempt, State.FAILED, cause);
        run.note(task + " failed on worker " + attempt.member.info.id() + ": " + cause);
        Kind kind = failure.kind();
        if (kind.isOfTheStore()) {
            waitForStore(attempt, failure);
            return;
        }
        Optional<Member> awaited = Retries.isOfTheMachine(kind) && task.unfit.contains(attempt.member)
                ? absent().filter(other -> task.canRunOn(other) && !task.unfit.contains(other))
                        .findFirst()
                : Optional.empty();
        if (awaited.isPresent()) {
            waitForWorker(awaited.get(), attempt, failure);
            return;
        }
        if (kind == Kind.MEMORY) {
            if (Retries.isTooLarge(++task.shortages) && task.live.isEmpty()) {
                run.shortOfMemory = task.stage;
                run.fail(kind, cause);
                return;
            }
        } else if (!Retries.isOfTheMachine(kind) || task.unfit.contains(attempt.member)) {
            task.failures++;
        } else {
            task.unfit.add(attempt.member);
            // A task may fill any disk, and take long over it. So that is not tried on every worker of a large cluster.
            task.excused += kind == Kind.UNREADABLE ? 1 : 0;
        }
        OptionalLong pauseMillis = Retries.pauseMillis(kind, task.failures);
        if (pauseMillis.isEmpty()) {
            String gaveUp = "Gave up on " + task + " after " + task.failures + " failures: ";
            run.fail(kind == Kind.UNREADABLE ? Kind.DATA : kind, kind == Kind.TRANSIENT ? gaveUp + cause : cause);
            return;
        }
        bar(task, attempt.member);
        if (kind == Kind.DISK_FULL) {
            diskFull(attempt.member, cause);
        }
        retry(task, pauseMillis.getAsLong());
        if (kind != Kind.DISK_FULL && run.exclusions.keepsFailing(attempt.member)) {
            excludeUnlessLast(attempt.member, Reason.UNFIT, "its attempts keep failing");
        }
    }

    private Stream<Member> absent() {
        return run.shape.roster().stream().flatMap(peer -> run.members.absent(peer.address()).stream());
    }

    /** Only unfit workers are left for the task. They try it now and then, since they may be mended before the other returns. */
    private void waitForWorker(Member awaited, Attempt attempt, Report.Failed failure) {
        bar(attempt.task, attempt.member);
        if (failure.kind() == Kind.DISK_FULL) {
            diskFull(attempt.member, failure.cause());
        }
        hold(attempt, toReturn(awaited, failure.cause()));
    }

    private static String toReturn(Member awaited, String fault) {
        return "worker %s to return, since the others cannot do its work (%s)".formatted(awaited.info.id(), fault);
    }

    /** The attempt does not count against its task, and the next ones are no progress of the run. */
    private void hold(Attempt attempt, String waitingFor) {
        Task task = attempt.task;
        task.excused++;
        throttled.put(task, waitingFor);
        retry(task, Retries.throttledPauseMillis(++task.throttles, attempt.id));
    }

    private void waitForStore(Attempt attempt, Report.Failed failure) {
        Task task = attempt.task;
        boolean isUnreachable = failure.kind() == Kind.UNREACHABLE;
        if (isUnreachable) {
            bar(task, attempt.member);
        }
        hold(
                attempt,
                "the store, which %s (%s)"
                        .formatted(isUnreachable ? "cannot be reached" : "asks for fewer requests", failure.cause()));
        // The fault may be this machine's, until a task has moved and fared no better.
        if (isUnreachable
                && throttled.keySet().stream().allMatch(held -> held.throttles <= 1)
                && run.exclusions.keepsFailing(attempt.member)) {
            excludeUnlessLast(attempt.member, Reason.UNFIT, "it cannot reach the store");
        }
    }

    /** Workers of one machine share its disks and links, so another machine is tried before any of them. */
    private void bar(Task task, Member member) {
        String machine = member.info.machine();
        boolean isAnotherLeft = run.members.all().stream()
                .anyMatch(
                        other -> !other.info.machine().equals(machine) && run.isUsable(other) && task.canRunOn(other));
        task.barred.addAll(isAnotherLeft ? run.members.onMachine(machine) : List.of(member));
    }

    private void retry(Task task, long pauseMillis) {
        if (pauseMillis == 0) {
            lineage.consider(task);
        } else {
            retries.add(new Retry(task, run.now + pauseMillis));
        }
    }

    /** For people, while a task that is held has yet to succeed. */
    Optional<String> awaited() {
        return throttled.entrySet().stream()
                .filter(entry -> entry.getKey().throttles > 0)
                .findFirst()
                .map(Map.Entry::getValue);
    }

    /** For people, while every live worker's disk is full and another worker is away. */
    Optional<String> awaitedDisk() {
        return run.exclusions.areAllFull(run.members.alive())
                ? absent().findFirst().map(awaited -> toReturn(awaited, "their disks are full"))
                : Optional.empty();
    }

    void diskFull(Member member, String cause) {
        diskFullCause = "on worker " + member.info.id() + ": " + cause;
        run.share(member).live.stream()
                .filter(attempt -> attempt.state == State.WAITING)
                .forEach(attempt -> attempt.task.excused++);
        exclude(member, Reason.DISK_FULL, "its disk is full");
    }

    void unheard(Report.Unheard unheard) {
        Attempt attempt = run.attempts.get(unheard.attempt());
        Member source = run.members.alive(unheard.source());
        if (attempt == null || source == null || run.exclusions.isUnreachable(source)) {
            return;
        }
        if (!attempt.isLive()) {
            // An attempt names all silent sources at once, and the first has moved it.
            links.remember(end(attempt.member), end(source));
            return;
        }
        Task task = attempt.task;
        if (unheard.slow() && (task.slowLinks >= MOST_SLOW_LINKS || lineage.isLastHolderOfAChoice(source))) {
            // The reader goes on asking. Else the task would use up its attempts, or the whole run would start again.
            return;
        }
        Member reader = attempt.member;
        int times = attempt.unheard.merge(source, 1, Integer::sum);
        if (!unheard.slow()
                && times < COMPLAINTS_OF_A_BUSY_SOURCE
                && !source.equals(reader)
                && !run.members.links.isCut(reader, source)) {
            // The source is busy, or else the tests will soon show which end has lost its links.
            return;
        }
        LinkJudge.Verdict verdict =
                links.judge(new LinkJudge.Complaint(end(reader), end(source), attempt.assignedMillis, times), run.now);
        if (verdict == LinkJudge.Verdict.WAIT) {
            return;
        }
        task.slowLinks += unheard.slow() ? 1 : 0;
        String note = "worker " + reader.info.id()
                + (source.equals(reader) ? " waits for its disk" : " cannot hear worker " + source.info.id());
        run.note(task + " moves, since " + note);
        run.cancel(attempt, State.LOST, note);
        task.barred.add(reader);
        if (verdict == LinkJudge.Verdict.EXCLUDE_READER) {
            excludeUnlessLast(reader, Reason.UNFIT, note);
        } else if (verdict == LinkJudge.Verdict.EXCLUDE_SOURCE) {
            task.barred.clear();
            excludeUnlessLast(source, Reason.UNREACHABLE, note);
        }
        lineage.consider(task);
    }

    private LinkJudge.End end(Member member) {
        return new LinkJudge.End(member.address, member.info.machine(), run.exclusions.served(member));
    }

    /** Does without the workers that are blamed for cut links, and takes back those that no longer are. */
    void followLinks() {
        List<Member> before = run.exclusions.cutOff();
        Set<Member> blamed = run.members.links.blamed(spared);
        run.exclusions.setCutOff(blamed);
        blamed.stream()
                .filter(member -> !before.contains(member))
                .forEach(member -> leaveOut(member, true, "its worker lacks links"));
        before.stream()
                .filter(member -> member.alive && !blamed.contains(member))
                .forEach(member -> run.members.invite(member.address, run.now));
    }

    /** No worker may run the task. If one that lacks links could, the other ends of its cuts sit out in its place. */
    void spareOneFor(Task parked) {
        run.exclusions.cutOff().stream().filter(parked::canRunOn).findFirst().ifPresent(member -> {
            spared.add(member);
            run.note("worker " + member.info.id() + " lacks links, but is needed for " + parked);
        });
    }

    private void excludeUnlessLast(Member member, Reason reason, String why) {
        if (run.members.all().stream().anyMatch(other -> !other.equals(member) && run.isUsable(other))) {
            exclude(member, reason, why);
        }
    }

    private void exclude(Member member, Reason reason, String why) {
        run.exclusions.exclude(member, reason, run.now);
        run.note("worker " + member.info.id() + " is excluded for a while, since " + why);
        leaveOut(member, reason == Reason.UNREACHABLE, why);
    }

    private void leaveOut(Member member, boolean unreachable, String why) {
        List<Attempt> given = run.share(member).live.stream()
                .filter(attempt -> unreachable || attempt.state == State.WAITING)
                .toList();
        given.forEach(attempt -> run.cancel(attempt, State.LOST, why));
        withdraw(member, given, unreachable);
    }

    void lost(Member member, String cause) {
        run.attemptLimit.lost(member);
        List<Attempt> given = List.copyOf(run.share(member).live);
        for (Attempt attempt : given) {
            run.close(attempt, State.LOST, cause);
            // A worker that comes and goes must not use up the task's attempts.
            if (++attempt.task.losses > 1) {
                attempt.task.barred.add(member);
            }
        }
        withdraw(member, given, true);
    }

    private void withdraw(Member member, List<Attempt> given, boolean withOutput) {
        run.avoided.add(member.address);
        if (withOutput) {
            lineage.dropHolder(member, List.copyOf(run.share(member).held));
        }
        lineage.displace(member);
        given.forEach(attempt -> lineage.consider(attempt.task));
    }

    void drains(Member member) {
        leaveOut(member, false, "its worker is draining");
    }

    void returned(Member member) {
        if (member.draining) {
            drains(member);
        } else if (!run.exclusions.isExcluded(member)) {
            run.avoided.remove(member.address);
        }
    }

    void tick() {
        List<Retry> due =
                retries.stream().filter(retry -> retry.atMillis() <= run.now).toList();
        retries.removeAll(due);
        due.forEach(retry -> lineage.consider(retry.task()));
        followLinks();
        // Nothing is known of all disks while a worker is away.
        Collection<Member> everyWorker = awaitedDisk().isPresent() ? List.of() : run.members.alive();
        if (run.exclusions.isOutOfDisk(everyWorker)) {
            run.fail(
                    Kind.DISK_FULL,
                    "The disk of every worker is full, or that of the warehouse; the last was " + diskFullCause);
        }
        for (Member member : run.exclusions.readmit(everyWorker, run.now)) {
            links.forget(member.address);
            // Its inventory brings back its place and its output.
            run.members.invite(member.address, run.now);
        }
    }

    /** Fails the run, and names a full disk if one may be the cause. */
    void giveUp(String cause) {
        if (diskFullCause.isEmpty()) {
            run.fail(Kind.TRANSIENT, cause);
        } else {
            run.fail(Kind.DISK_FULL, cause + ". A disk was full " + diskFullCause);
        }
    }
}

package reckon.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.ReckonException.Kind;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.schedule.AttemptView.State;
import reckon.schedule.policy.RestorePatience;
import reckon.schedule.policy.Speculation;

/**
 * Sees to restoring attempts that are late or fail. Such trouble is the store's or the machine's, so the task is restored again, or
 * elsewhere. It is computed only if its checkpoint is bad, or once the wait has cost what computing will. None of this counts against
 * the task or the worker.
 */
final class Restores {
    private record Trouble(long sinceMillis, int failures) {}

    private final Run run;
    private final Lineage lineage;
    private final Placement placement;
    private final Map<Task, Trouble> troubled = new LinkedHashMap<>();
    private final Map<Task, Long> retryMillis = new LinkedHashMap<>();

    Restores(Run run, Lineage lineage, Placement placement) {
        this.run = run;
        this.lineage = lineage;
        this.placement = placement;
    }

    void failed(Attempt attempt, Report.Failed failure) {
        Task task = attempt.task;
        run.close(attempt, State.OVERTAKEN, "could not restore it: " + failure.cause());
        task.excused++;
        if (task.stored == null || failure.kind() == Kind.DATA || failure.kind() == Kind.MEMORY) {
            giveUp(task, failure.cause());
            return;
        }
        Trouble before = troubleOf(attempt);
        troubled.put(task, new Trouble(before.sinceMillis(), before.failures() + 1));
        retryMillis.put(task, run.now + RestorePatience.pauseMillis(before.failures()));
        task.barred.add(attempt.member);
    }

    private Trouble troubleOf(Attempt attempt) {
        return troubled.computeIfAbsent(attempt.task, _ -> new Trouble(run.now - attempt.workedMillis(run.now), 0));
    }

    void tick() {
        if (!run.hasStoredWork) {
            return;
        }
        troubled.keySet().removeIf(task -> !task.wanted);
        run.live.stream().filter(this::isLate).toList().forEach(this::copy);
        Map<StageState, Double> lostMillis = new HashMap<>();
        int slots = run.members.alive().stream()
                .mapToInt(member -> member.info.slots())
                .sum();
        for (var entry : List.copyOf(troubled.entrySet())) {
            Task task = entry.getKey();
            double behindMillis =
                    millisOf(task) + lostMillis.computeIfAbsent(task.stage, stage -> lostBefore(stage, new BitSet()));
            if (run.now - entry.getValue().sinceMillis()
                    > RestorePatience.millis(bytesOf(task), millisOf(task), behindMillis, slots)) {
                giveUp(task, "it takes too long");
            }
        }
        List<Task> due = retryMillis.entrySet().stream()
                .filter(retry -> retry.getValue() <= run.now)
                .map(Map.Entry::getKey)
                .toList();
        due.forEach(retryMillis::remove);
        due.forEach(lineage::consider);
    }

    private boolean isLate(Attempt attempt) {
        return attempt.restores
                && RestorePatience.isLate(
                        attempt.workedMillis(run.now), run.checkpointPrice.millis(bytesOf(attempt.task)));
    }

    /** The late attempt goes on. */
    private void copy(Attempt late) {
        Task task = late.task;
        var _ = troubleOf(late);
        boolean mayCopy = task.stored != null && task.live.size() == 1 && Speculation.canSpare(task.attempts);
        Member idle = mayCopy ? placement.idleFor(task) : null;
        if (idle != null) {
            placement.assign(task, idle);
        }
    }

    private void giveUp(Task task, String cause) {
        troubled.remove(task);
        for (Attempt attempt : List.copyOf(task.live)) {
            if (attempt.restores) {
                run.cancel(attempt, State.OVERTAKEN, "could not restore it: " + cause);
                task.excused++;
            }
        }
        run.note(task + " is computed, since its stored output is of no use: " + cause);
        // A task that needs input may be queued only once that is in hand.
        placement.unqueue(task);
        task.stored = null;
        task.restoreFailed = true;
        lineage.consider(task);
    }

    /** The work that would have to be done again before a task of the stage could be computed. */
    private double lostBefore(StageState stage, BitSet counted) {
        double millis = 0;
        for (int edge : stage.shape.inputs()) {
            StageState producers = run.producerOf(edge);
            if (!counted.get(producers.id)) {
                counted.set(producers.id);
                double own = producers.tasks.stream()
                        .filter(task -> task.stored == null && !task.hasWholeHolder())
                        .mapToDouble(Restores::millisOf)
                        .sum();
                millis += own == 0 ? 0 : own + lostBefore(producers, counted);
            }
        }
        return millis;
    }

    private static double millisOf(Task task) {
        Result known = task.knownResult();
        return known == null ? 1000 * task.stage.stage.taskSeconds() : known.millis();
    }

    private static long bytesOf(Task task) {
        Result known = task.knownResult();
        return known == null ? 0 : Adoption.bytesOf(known);
    }
}

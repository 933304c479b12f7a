package reckon.schedule;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Report;
import reckon.protocol.Result;
import reckon.schedule.AttemptView.State;

/** Takes in finished work, whether it is reported as it happens or found in an inventory. */
final class Results {
    private final Run run;
    private final Lineage lineage;
    private final Placement placement;

    Results(Run run, Lineage lineage, Placement placement) {
        this.run = run;
        this.lineage = lineage;
        this.placement = placement;
    }

    /** @param fresh whether it finished just now, so that its worker has whatever was not delivered */
    void accept(Member member, Result result, @Nullable Member replica, boolean fresh) {
        Task task = run.task(result.stage(), result.task());
        // A worker that has copied an older attempt reports it too.
        boolean isNew = fresh && task.live.stream().anyMatch(attempt -> attempt.id == result.attempt());
        boolean isFirst = finish(member, task, result);
        boolean holds = task.result != null && lineage.addHolder(task, member, result);
        if (task.result != null && replica != null) {
            holds |= lineage.addHolder(task, replica, result.atReplica(run.shape));
        }
        boolean isEnough = result.whole() || isNew || !task.waiters.isEmpty();
        if (isFirst || (task.wanted && holds && isEnough)) {
            lineage.satisfy(task);
        } else {
            lineage.consider(task);
        }
    }

    /** The worker has none of the attempt's blocks, so the task runs again if they are needed. See {@link Witnesses}. */
    void recall(Member witness, Result result) {
        Task task = run.task(result.stage(), result.task());
        if (task.finished == null && task.live.isEmpty() && finish(witness, task, result)) {
            lineage.satisfy(task);
        }
    }

    /** Nothing will read the task's blocks, so its stored result is enough. It runs if they are needed after all. */
    void adopt(Task task, Result stored) {
        if (task.finished == null) {
            Result result = stored.byAttempt(run.members.nextAttemptId());
            if (task.result == null) {
                count(task, result);
            } else {
                task.stage.storing--;
            }
            task.finished = result;
            spare(task, result);
        }
        lineage.satisfy(task);
    }

    private void spare(Task task, Result stored) {
        run.fetches.addSpared(stored.report().scans(), task.stage.stage, task.index);
    }

    /** Returns whether it is the first attempt of its task to finish. */
    private boolean finish(Member member, Task task, Result result) {
        Long chosen = task.stage.chosenAttempt(task.index);
        boolean isFirst = task.finished == null && (chosen == null || chosen == result.attempt());
        record(member, task, result, isFirst);
        if (isFirst) {
            if (task.result == null) {
                count(task, result);
            } else {
                task.stage.storing--;
            }
            task.finished = result;
        }
        return isFirst;
    }

    /**
     * The blocks of an attempt count before its files are durable. Its task stays wanted until they are. But a choice must
     * be published from the attempt that was agreed, so it is not proposed while that may still fail.
     */
    void storing(Attempt attempt, @Nullable Result blocks) {
        start(attempt, run.now);
        run.setStoring(attempt);
        Task task = attempt.task;
        if (blocks != null && !task.stage.choice) {
            if (task.result == null) {
                count(task, blocks);
                task.stage.storing++;
            }
            lineage.addHolder(task, attempt.member, blocks);
            lineage.announce(task);
        }
    }

    private void count(Task task, Result result) {
        task.result = result;
        task.stage.begin(run.shape.id());
        task.stage.finished++;
        task.stage.inputRows += result.report().inputRows();
        result.report().sent().forEach(sent -> run.edgeBytes[sent.edge()] += sent.bytes());
        task.stage.spilledBytes += result.report().spilledBytes();
        run.flows.add(result);
        run.newSeries.addAll(result.report().drawn());
    }

    private void record(Member member, Task task, Result result, boolean isFirst) {
        Attempt attempt = run.attempts.get(result.attempt());
        if (attempt == null) {
            attempt = new Attempt(result.attempt(), task, member, run.now - result.millis());
            attempt.state = State.LOST;
            run.attempts.put(attempt.id, attempt);
        } else if (!isFirst && (attempt.state == State.FINISHED || attempt.state == State.REDONE)) {
            return;
        }
        State state = isFirst ? State.FINISHED : attempt.redo && task.wanted ? State.REDONE : State.OVERTAKEN;
        if (attempt.isLive()) {
            run.close(attempt, state, "");
        }
        attempt.state = state;
        attempt.restores = result.reused();
        if (!attempt.restores && state != State.OVERTAKEN) {
            task.isComputed = true;
            task.origin = null;
        }
        attempt.endedMillis = run.now;
        attempt.startedMillis = attempt.leftSlotMillis(run.now) - result.millis();
        run.shuffledBytes += state == State.OVERTAKEN ? 0 : result.remoteBytes();
        run.fetches.add(result.report().scans());
        if (attempt.restores) {
            spare(task, result);
        }
    }

    /** Makes the leader's picture of a worker match its inventory. */
    void reconcile(Member member, List<Result> results, List<Report.Active> active) {
        Run.Share share = run.share(member);
        Set<Task> listed = new HashSet<>();
        Set<Long> attempts = new HashSet<>();
        for (Result result : results) {
            listed.add(run.task(result.stage(), result.task()));
            accept(member, result, null, false);
        }
        for (Report.Active attempt : active) {
            attempts.add(attempt.attempt());
            adopt(member, attempt);
            if (attempt.storing() != null && attempt.storing().blocks() != null) {
                listed.add(run.task(attempt.stage(), attempt.task()));
            }
        }
        lineage.dropHolder(
                member,
                share.held.stream().filter(task -> !listed.contains(task)).toList());
        for (Attempt attempt : List.copyOf(share.live)) {
            if (!attempts.contains(attempt.id)) {
                run.close(attempt, State.LOST, "its worker does not have it");
                lineage.consider(attempt.task);
            }
        }
    }

    private void adopt(Member member, Report.Active active) {
        Task task = run.task(active.stage(), active.task());
        Attempt attempt = run.attempts.get(active.attempt());
        if (attempt == null) {
            attempt = new Attempt(active.attempt(), task, member, run.now);
            attempt.restores = active.restores();
            run.open(attempt);
        } else if (!attempt.isLive()) {
            run.open(attempt);
        }
        if (active.started()) {
            start(attempt, run.now);
        }
        // One that has not started is placed afresh, unless it is all there is: nothing is lost by that.
        boolean isSpare = !active.started() && (task.live.size() > 1 || !run.isUsable(member) || !task.stage.open);
        if (!task.wanted || isSpare || task.stage.chosenAttempt(task.index) != null) {
            run.cancel(attempt, State.OVERTAKEN, "not needed any more");
            lineage.consider(task);
        } else {
            placement.unqueue(task);
            if (active.storing() != null) {
                storing(attempt, active.storing().blocks());
            }
        }
    }

    void start(Attempt attempt, long millis) {
        run.setBlocked(attempt, false);
        attempt.state = State.RUNNING;
        attempt.startedMillis = attempt.startedMillis < 0 ? millis : attempt.startedMillis;
    }
}

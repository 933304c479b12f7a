package reckon.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import reckon.schedule.AttemptView.State;
import reckon.schedule.policy.Cost;
import reckon.schedule.policy.Estimate;
import reckon.schedule.policy.Estimate.Phase;
import reckon.schedule.policy.StageTimes;

/** One try at a task on one worker. */
final class Attempt {
    final long id;
    final Task task;
    final Member member;
    final long assignedMillis;
    /** The task had finished before. */
    final boolean redo;

    /** As its task did then. */
    final boolean reuses;

    State state = State.WAITING;
    long startedMillis = -1;
    /** When it left its slot to store its files. */
    long storingMillis = -1;

    long endedMillis = -1;
    StageTimes.Input input = StageTimes.Input.USUAL;
    boolean copy;

    /** It fetches the task's stored blocks. */
    boolean restores;
    /** It was queued behind full slots. */
    boolean ahead;
    /** It has its worker's lane in place of a slot, or is expected to. */
    boolean passes;
    /** It waits for a producer to run again, so it does not count against its worker's slots. */
    boolean blocked;

    /** By edge, the producers for whose blocks it has been sent to another reader. */
    final Map<Integer, BitSet> referred = new HashMap<>(0);

    /** When it may next get leave to repeat an upload. */
    long nextHurryMillis;

    /** Until when its worker's word holds that it uses no processor time. */
    long hangsUntilMillis = Long.MIN_VALUE;

    String note = "";

    /** How often it has said that it cannot hear each source. */
    final Map<Member, Integer> unheard = new HashMap<>(0);

    Attempt(long id, Task task, Member member, long now) {
        this.id = id;
        this.task = task;
        this.member = member;
        this.assignedMillis = now;
        this.reuses = task.reuses;
        this.redo = task.result != null;
    }

    boolean isLive() {
        return state == State.WAITING || state == State.RUNNING;
    }

    long workedMillis(long now) {
        return startedMillis < 0 ? 0 : Math.max(0, leftSlotMillis(now) - startedMillis);
    }

    long leftSlotMillis(long now) {
        return isStoring() ? storingMillis : endedMillis < 0 ? now : endedMillis;
    }

    boolean hangs(long now) {
        return now < hangsUntilMillis;
    }

    boolean isComputing() {
        return state == State.RUNNING && !isStoring() && !restores;
    }

    boolean isStoring() {
        return storingMillis >= 0;
    }

    /** Whether it counts against its worker's slots while it is live. */
    boolean takesSlot() {
        return !blocked && !isStoring() && !passes;
    }

    Estimate estimate(long now) {
        StageState stage = task.stage;
        var cost = new Cost(stage.times, input, task.pullMillis);
        double slowness = member.speed.slowness();
        double others = Math.max(1, stage.tasks.size() - 1);
        if (isStoring()) {
            return new Estimate(
                    cost, Phase.STORING, now - storingMillis, slowness, (stage.finished - stage.storing) / others);
        }
        return state == State.RUNNING
                ? new Estimate(cost, Phase.COMPUTING, now - startedMillis, slowness, stage.finished / others)
                : new Estimate(
                        cost, Phase.FETCHING, now - assignedMillis, slowness, ahead ? 0 : stage.finished / others);
    }

    AttemptView view() {
        return new AttemptView(
                task.stage.id,
                task.index,
                member.info.id(),
                assignedMillis,
                startedMillis,
                storingMillis,
                endedMillis,
                state,
                copy,
                restores && note.isEmpty() ? "restores stored output" : note);
    }
}

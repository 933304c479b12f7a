package reckon.schedule;

import java.util.BitSet;
import java.util.List;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.cost.Speed;

/**
 * In a run that keeps losing workers, or has had both a loss and a notice, gives output a second holder where that costs less than the reruns that it is expected
 * to save. The modes of edges cannot do that, since they are priced before the run, from the nights before it.
 */
final class SpareCopies {
    /** What a rerun takes beyond its computing: to be missed, to be placed, and to gather its input from all workers. */
    private static final double HOP_SECONDS = 0.25;

    private static final int TASKS_A_MILLISECOND = 50;

    private final Run run;
    private final Heirs heirs;
    private final Pace pace = new Pace(TASKS_A_MILLISECOND);
    /** A stage stays chosen, since a copy of only some of its tasks would spare few reruns. */
    private final BitSet chosen = new BitSet();

    private final int tasks;

    SpareCopies(Run run, Heirs heirs) {
        this.run = run;
        this.heirs = heirs;
        tasks = run.stages.stream().mapToInt(stage -> stage.tasks.size()).sum();
    }

    void tick() {
        if (!pace.takeTurn(tasks, run.now)) {
            return;
        }
        double failuresASecond = run.losses.failuresASecond(run.now);
        if (failuresASecond == 0 && !run.losses.isWarned()) {
            return;
        }
        List<Member> candidates = heirs.candidates();
        if (candidates.size() < 2) {
            return;
        }
        choose(Math.max(1, failuresASecond * secondsLeft(candidates)), candidates.size());
        long machines =
                candidates.stream().map(each -> each.info.machine()).distinct().count();
        chosen.stream()
                .mapToObj(run.stages::get)
                .filter(this::isExposed)
                .forEach(stage -> stage.tasks.forEach(task -> copy(task, candidates, machines > 1)));
    }

    /** A failure delays the run by a chain of reruns, of one task of each stage back to the input. */
    private void choose(double failures, int workers) {
        double[] chainSeconds = new double[run.stages.size()];
        for (StageState stage : run.stages) {
            chainSeconds[stage.id] = HOP_SECONDS
                    + stage.times.usualSeconds()
                    + stage.shape.inputs().stream()
                            .filter(this::isKept)
                            .mapToDouble(edge -> chainSeconds[run.producerOf(edge).id])
                            .max()
                            .orElse(0);
            if (!chosen.get(stage.id)
                    && isExposed(stage)
                    && failures * chainSeconds[stage.id] > copySeconds(stage, workers)) {
                chosen.set(stage.id);
                run.note("the output of " + stage + " gets spare copies, since workers keep being lost");
            }
        }
    }

    /** Durable edges have their own copies. */
    private boolean isExposed(StageState stage) {
        return stage.finished > 0
                && stage.shape.outputs().stream()
                        .filter(this::isKept)
                        .flatMap(edge -> run.edge(edge).consumers().stream())
                        .anyMatch(consumer -> run.stages.get(consumer).wanted > 0);
    }

    private boolean isKept(int edge) {
        return run.edge(edge).mode() != Edge.Mode.DURABLE;
    }

    private double copySeconds(StageState stage, int workers) {
        double bytesSoFar = stage.shape.outputs().stream()
                .mapToLong(edge -> run.edgeBytes[edge])
                .sum();
        return bytesSoFar / stage.finished * stage.tasks.size() / workers / Speed.LINK.assumed();
    }

    private double secondsLeft(List<Member> workers) {
        int slots = workers.stream().mapToInt(worker -> worker.info.slots()).sum();
        return run.stages.stream()
                .filter(stage -> stage.wanted > 0)
                .mapToDouble(stage -> HOP_SECONDS + stage.times.usualSeconds() * Math.ceilDiv(stage.wanted, slots))
                .sum();
    }

    private void copy(Task task, List<Member> candidates, boolean toAnotherMachine) {
        List<Task.Holder> whole = Lists.filter(task.holders, Task.Holder::whole);
        if (task.finished == null
                || task.stored != null
                || whole.size() != 1
                || whole.getFirst().member().draining) {
            return;
        }
        Member owner = whole.getFirst().member();
        heirs.order(
                task,
                whole.getFirst(),
                candidates,
                heir -> toAnotherMachine ? !heir.info.machine().equals(owner.info.machine()) : !heir.equals(owner));
    }
}

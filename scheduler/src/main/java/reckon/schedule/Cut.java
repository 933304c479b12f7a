package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.protocol.Result;
import reckon.schedule.policy.CheckpointPrice;
import reckon.schedule.policy.CheckpointPrice.Occasion;

/**
 * The stages whose blocks are worth storing at one moment, priced from their finished tasks. Behind a stage is its own work and
 * that of all before it, back to the input or to a stage that is stored.
 */
final class Cut {
    /** Of one slot among the many that share a link. */
    private static final double SLOW_FETCH_BYTES_A_MILLISECOND = 10_000;

    private final Run run;
    private final boolean[] isWorthIt;
    private final boolean[] isCheap;
    private final double[] behindMillis;

    /** It takes time in proportion to the tasks. */
    Cut(Run run, Occasion occasion, SafetyNet net) {
        this.run = run;
        int count = run.stages.size();
        isWorthIt = new boolean[count];
        isCheap = new boolean[count];
        behindMillis = new double[count];
        double slots = run.members.alive().stream()
                .mapToInt(member -> member.info.slots())
                .average()
                .orElse(1);
        double[] againMillis = new double[count];
        BitSet[] runsAgain = new BitSet[count];
        for (StageState stage : run.stages) {
            var before = new BitSet();
            stage.shape.inputs().forEach(edge -> before.or(runsAgain[run.producerOf(edge).id]));
            long bytes = stage.shape.outputs().stream()
                    .mapToLong(edge -> run.edgeBytes[edge])
                    .sum();
            double ownMillis =
                    stage.tasks.stream().mapToDouble(this::againMillis).sum();
            double beforeMillis =
                    before.stream().mapToDouble(id -> againMillis[id]).sum();
            behindMillis[stage.id] = ownMillis + beforeMillis * stage.finished / Math.max(1, stage.tasks.size());
            isCheap[stage.id] = CheckpointPrice.isWorthARequest(behindMillis[stage.id], occasion)
                    && run.checkpointPrice.isWorthItsBytes(behindMillis[stage.id], bytes, slots, occasion);
            isWorthIt[stage.id] = (isCheap[stage.id] || net.has(stage)) && mayBeStored(stage);
            boolean isStored = stage.tasks.stream().allMatch(task -> task.stored != null)
                    || (isWorthIt[stage.id] && occasion == Occasion.RUNNING);
            againMillis[stage.id] = isStored ? run.checkpointPrice.transferMillis(bytes) : ownMillis;
            runsAgain[stage.id] = isStored ? new BitSet() : before;
            runsAgain[stage.id].set(stage.id);
        }
    }

    private double againMillis(Task task) {
        if (task.finished == null) {
            return 0;
        }
        Result result = task.origin == null ? task.finished : task.origin.result();
        // Its rows are stored already, so it would not fetch its input again.
        long sparedBytes = result.report().scans().stream()
                .filter(Scanned::isShelved)
                .mapToLong(Scanned::fetchedBytes)
                .sum();
        return Math.max(0, (double) result.millis() - sparedBytes / SLOW_FETCH_BYTES_A_MILLISECOND);
    }

    /** On a streamed edge only costly tasks still have their blocks. */
    private boolean mayBeStored(StageState stage) {
        return stage.named != null
                && (stage.shape.outputs().stream()
                                .noneMatch(edge -> run.edge(edge).forgets())
                        || stage.tasks.stream()
                                .allMatch(
                                        task -> task.finished == null || task.stored != null || task.finished.whole()));
    }

    /** Those that are worth it, and that a run which began now would read. The latest come first. */
    List<StageState> stages() {
        boolean[] wouldCompute = new boolean[run.stages.size()];
        List<StageState> chosen = new ArrayList<>();
        for (StageState stage : run.stages.reversed()) {
            boolean isOfUse = stage.shape.outputs().isEmpty()
                    || stage.shape.outputs().stream()
                            .flatMap(edge -> run.edge(edge).consumers().stream())
                            .anyMatch(consumer -> wouldCompute[consumer]);
            boolean isChosen = isOfUse && isWorthIt[stage.id];
            if (isChosen) {
                chosen.add(stage);
            }
            boolean isCovered =
                    stage.tasks.stream().allMatch(task -> task.stored != null || (isChosen && task.canBeStored()));
            wouldCompute[stage.id] = stage.named == null || !stage.isComplete() || (isOfUse && !isCovered);
        }
        return chosen;
    }

    /** False for a stage that is stored only as a {@link SafetyNet}. */
    boolean isCheap(StageState stage) {
        return isCheap[stage.id];
    }

    /** What storing so many of the stage's finished tasks would spare. */
    double behindMillis(StageState stage, int tasks) {
        return behindMillis[stage.id] * tasks / Math.max(1, stage.finished);
    }

    /** By their names, what the finished tasks of these stages took. */
    SortedMap<String, Long> sparedMillis(List<StageState> stages) {
        SortedMap<String, Long> millis = new TreeMap<>();
        stages.forEach(stage -> millis.put(
                Objects.requireNonNull(stage.named).name(),
                1 + (long) stage.tasks.stream().mapToDouble(this::againMillis).sum()));
        return millis;
    }

    /** These stages and all before them, as far as they have names. */
    List<StageState> upTo(List<StageState> last) {
        var marked = new BitSet();
        last.forEach(stage -> marked.set(stage.id));
        for (StageState stage : run.stages.reversed()) {
            if (marked.get(stage.id)) {
                stage.shape.inputs().forEach(edge -> marked.set(run.producerOf(edge).id));
            }
        }
        return Lists.filter(run.stages, stage -> marked.get(stage.id) && stage.named != null);
    }
}

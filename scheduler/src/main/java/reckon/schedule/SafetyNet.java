package reckon.schedule;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.protocol.Result;
import reckon.schedule.policy.CheckpointPrice;

/**
 * The stages that a prepared run stores against the loss of all its workers, though an ordinary run would find them too large. Its
 * scan is short, so that nearly all of its work lies behind its first large exchange. The journal's entry is keeping-the-dedup.md.
 */
final class SafetyNet {
    /** A stage is judged once one in so many of its tasks has finished. */
    private static final int TASKS_A_SAMPLE = 8;

    private final Run run;

    /** Half of a stage is of little use, so a choice stands. */
    private final BitSet chosen = new BitSet();

    private @Nullable Boolean isPrepared;

    SafetyNet(Run run) {
        this.run = run;
    }

    boolean has(StageState stage) {
        return chosen.get(stage.id);
    }

    /** It takes time in proportion to the tasks. */
    void update() {
        if (!isPrepared()) {
            return;
        }
        int slots = run.members.alive().stream()
                .mapToInt(member -> member.info.slots())
                .sum();
        double[] ownMillis = new double[run.stages.size()];
        BitSet[] exposed = new BitSet[ownMillis.length];
        double allMillis = 0;
        for (StageState stage : run.stages) {
            double whole = (double) stage.tasks.size() / Math.max(1, stage.finished);
            ownMillis[stage.id] =
                    whole * stage.tasks.stream().mapToLong(SafetyNet::millisOf).sum();
            allMillis += ownMillis[stage.id];
            var behind = new BitSet();
            behind.set(stage.id);
            stage.shape.inputs().forEach(edge -> behind.or(exposed[run.producerOf(edge).id]));
            // A scan's stored rows are its checkpoint.
            if (stage.named != null
                    && stage.stage.source().isEmpty()
                    && whole <= TASKS_A_SAMPLE
                    && stage.finished > 0) {
                long bytes = stage.shape.outputs().stream()
                        .mapToLong(edge -> run.edgeBytes[edge])
                        .sum();
                double behindMillis =
                        behind.stream().mapToDouble(id -> ownMillis[id]).sum();
                if (CheckpointPrice.isWorthAPlannedLoss(behindMillis, allMillis, whole * bytes, slots)) {
                    chosen.set(stage.id);
                }
            }
            boolean isStored = has(stage) || stage.tasks.stream().allMatch(task -> task.stored != null);
            exposed[stage.id] = isStored ? new BitSet() : behind;
        }
    }

    private static long millisOf(Task task) {
        Result known = task.finished == null ? null : task.knownResult();
        return known == null ? 0 : known.millis();
    }

    /** Whether stored rows stand for most of its input. */
    private boolean isPrepared() {
        if (isPrepared == null) {
            long balance = 0;
            for (Source source : run.request.plan().sources()) {
                ShelfHints hints = source.hints() == null ? ShelfHints.NONE : source.hints();
                List<Source.PinnedFile> files = source.files();
                for (int file = 0; file < files.size(); file++) {
                    balance += (hints.bundlesOf(file).isEmpty() ? -1 : 1)
                            * files.get(file).bytes();
                }
            }
            isPrepared = balance > 0;
        }
        return isPrepared;
    }
}

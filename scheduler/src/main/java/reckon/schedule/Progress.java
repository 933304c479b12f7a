package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.ReckonException.Kind;
import reckon.plan.TaskReport;
import reckon.plan.revise.Made;
import reckon.protocol.Order;
import reckon.protocol.RunShape.Spread;

/** What follows when a stage completes or is agreed: opens stages, proposes rounds, frees edges, finishes the run. */
final class Progress {
    /** Smaller edges stay to the end: telling every worker would cost more than their memory. */
    private static final long LEAST_RELEASED_BYTES_A_WORKER = 256 << 10;

    /** So do those that add little to what has to be kept, since a reader may be lost with the leader and its witness. */
    private static final double LEAST_RELEASED_SHARE = 0.05;

    private final Run run;
    private final Lineage lineage;
    private final Witnesses witnesses;
    private final Rounds rounds;
    private final BitSet released = new BitSet();
    private final BitSet spare = new BitSet();
    private final List<StageState> scans;
    private boolean scanned;
    private boolean isFinished;

    Progress(Run run, Lineage lineage, Witnesses witnesses) {
        this.run = run;
        this.lineage = lineage;
        this.witnesses = witnesses;
        this.rounds = new Rounds(run, lineage);

        this.scans = Lists.filter(run.stages, stage -> stage.stage.source().isPresent());
    }

    void decided(List<String> accepted, List<String> rejected) {
        rounds.decided(accepted, rejected);
        advance();
    }

    void advance() {
        if (run.over) {
            return;
        }
        rounds.proposeReady();
        for (StageState stage : run.stages) {
            if (!stage.open && stage.shape.inputs().stream().allMatch(this::isReadable)) {
                stage.open = true;
                stage.openedShape = run.shape.id();
                stage.tasks.forEach(lineage::consider);
            }
        }
        if (run.stages.stream().allMatch(stage -> stage.isReadable() && stage.storing == 0)) {
            finish();
        } else {
            release();
            noteScans();
        }
    }

    boolean isFinished() {
        return isFinished;
    }

    Made made() {
        return run.flows.made(run, released::get);
    }

    private void noteScans() {
        if (!scanned && scans.stream().allMatch(stage -> stage.isComplete() && stage.storing == 0)) {
            scanned = true;
            run.effects.scanned(run.request.runId(), run.request.execution(), reportsOf(scans));
        }
    }

    private static List<TaskReport> reportsOf(List<StageState> stages) {
        return stages.stream()
                .flatMap(stage -> stage.tasks.stream())
                .map(task -> Objects.requireNonNull(task.finished).report())
                .toList();
    }

    private boolean isReadable(int edge) {
        StageState producers = run.producerOf(edge);
        return producers.isReadable() || (run.edge(edge).spread() == Spread.FORWARD && producers.items == 0);
    }

    private void finish() {
        Digests.mismatch(run).ifPresent(this::disagree);
        if (run.stop()) {
            isFinished = true;
            run.effects.finished(
                    run.request.runId(), run.request.execution(), reportsOf(run.stages), RunSummary.figures(run));
        }
    }

    /** Stored work must not fail a run, so it is first tried without. */
    private void disagree(String cause) {
        if (!run.hasStoredWork) {
            run.fail(Kind.DATA, cause);
        } else {
            startAgainWithoutStoredWork(cause);
        }
    }

    void startAgainWithoutStoredWork(String cause) {
        if (run.stop()) {
            run.distrustsStoredWork = true;
            run.effects.restart(run.request.runId(), run.request.execution(), cause + ", so stored work is left out");
        }
    }

    private void release() {
        List<Integer> edges = newlyUnneeded(released, false);
        spare.or(released);
        // Frequent losses soon take both copies of some block, and without its input that would cost whole stages.
        List<Integer> behindDurable = run.losses.failuresASecond(run.now) > 0 ? List.of() : newlyUnneeded(spare, true);
        if (!edges.isEmpty() || !behindDurable.isEmpty()) {
            witnesses.tell();
            run.members.broadcast(new Order.Release(run.name, edges, behindDurable));
        }
    }

    /** An edge is needed while a consumer is unfinished, or may have to make a needed edge again. */
    private List<Integer> newlyUnneeded(BitSet known, boolean trustsDurable) {
        boolean[] mayRun = new boolean[run.stages.size()];
        List<Integer> edges = new ArrayList<>();
        long neededBytes = 0;
        for (StageState stage : run.stages.reversed()) {
            mayRun[stage.id] = stage.wanted > 0 || (stage.choice && !stage.isReadable());
            for (int edge : stage.shape.outputs()) {
                if (run.edge(edge).consumers().stream().anyMatch(consumer -> mayRun[consumer])) {
                    mayRun[stage.id] |= !trustsDurable || run.edge(edge).mode() != Edge.Mode.DURABLE;
                    neededBytes += heldBytes(edge);
                } else if (!known.get(edge)
                        && stage.isComplete()
                        && !run.edge(edge).choice()) {
                    edges.add(edge);
                }
            }
        }
        double leastBytes = Math.max(
                (double) (LEAST_RELEASED_BYTES_A_WORKER * run.members.aliveCount()),
                LEAST_RELEASED_SHARE * neededBytes);
        edges.removeIf(edge -> heldBytes(edge) < leastBytes);
        edges.forEach(known::set);
        for (StageState stage : run.stages) {
            if (!mayRun[stage.id]
                    && stage.shape.inputs().stream()
                            .anyMatch(edge -> known.get(edge) || witnesses.has(run.producerOf(edge)))) {
                witnesses.add(stage);
            }
        }
        return edges;
    }

    private long heldBytes(int edge) {
        return run.edgeBytes[edge] * (run.edge(edge).wide() ? run.members.aliveCount() : 1);
    }
}

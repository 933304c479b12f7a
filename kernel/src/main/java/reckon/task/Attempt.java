package reckon.task;

import java.util.function.Supplier;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.SourceSpec;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.warehouse.Warehouse;
import reckon.work.Shelf;

/** One attempt at one task. */
record Attempt(
        StagePlan plan, RunSettings run, Stage stage, int task, String name, TaskPorts ports, Supplier<Shelf> shelf) {
    Attempt(StagePlan plan, RunSettings run, Stage stage, int task, String name, TaskPorts ports) {
        this(plan, run, stage, task, name, ports, () -> Shelf.of(run));
    }

    void checkWanted() {
        if (ports.isCancelled()) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "The attempt was cancelled");
        }
    }

    /** The folder or address that a source's paths are relative to. */
    String rootOf(int source) {
        SourceSpec spec = plan.sources().get(source).spec();
        return spec.published() ? Warehouse.rootOf(spec, run.warehouse()) : run.input();
    }
}

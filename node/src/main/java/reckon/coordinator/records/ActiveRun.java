package reckon.coordinator.records;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.api.RunStatus;
import reckon.input.delivery.PinnedCopies;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskReport;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.schedule.RunFigures;
import reckon.sql.script.Script;

/** One execution of a run, with its decoded plan. */
public record ActiveRun(Run run, Execution execution, AdmittedPlan plan, String warehouse) {
    public RunSettings settings() {
        return new RunSettings(
                run.id(),
                plan.request().root(),
                warehouse,
                plan.request().timeZone(),
                Project.byShortName(run.profile().project(), execution.series()),
                execution.number(),
                run.profile().project(),
                // Rows that were referred to may be why it has started again.
                execution.restarts() <= plan.revisable().revisions().size());
    }

    public boolean hasDeadline() {
        return run.state().isUndecided() && run.deadlineMillis() != 0;
    }

    /** A run that is made again is held to the record of what it read, so its input may be a copy. */
    public StagePlan stages() {
        StagePlan stages = plan.stages();
        Night night = run.profile().night();
        if (!run.state().isCommitted() || night == null || night.input().isEmpty()) {
            return stages;
        }
        return new StagePlan(
                Lists.map(stages.sources(), PinnedCopies::withAnyCopy),
                stages.stages(),
                stages.edges(),
                stages.rounds(),
                stages.tables());
    }

    /** Of a run that has not ended well. */
    public RunStatus.Figures figures(RunFigures work) {
        return figures(work, new TreeMap<>());
    }

    /** @param reports of all its tasks */
    public RunStatus.Figures figures(RunFigures work, List<TaskReport> reports) {
        SortedMap<String, Long> rows = plan.rowsOfTables(reports);
        rows.keySet().retainAll(Script.namedChecks(plan.request().sql(), true));
        return figures(work, rows);
    }

    private RunStatus.Figures figures(RunFigures work, SortedMap<String, Long> warningRows) {
        return new RunStatus.Figures(
                (System.currentTimeMillis() - run.admittedAtMillis()) / 1000.0,
                InputRecord.countOf(plan.stages().sources()),
                work.inputRows(),
                work.waits(),
                work.shuffledBytes(),
                work.durableBytes(),
                work.tasks(),
                work.attempts(),
                work.taskSeconds(),
                work.redoneSeconds(),
                work.speculativeSeconds(),
                work.fetchedBytes(),
                work.reusedFiles(),
                plan.covers(),
                warningRows);
    }
}

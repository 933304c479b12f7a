package reckon.coordinator;

import java.util.List;
import reckon.api.RunStatus;
import reckon.ledger.Execution;
import reckon.ledger.Item;
import reckon.ledger.Run;
import reckon.plan.RunSettings;
import reckon.schedule.RoundItem;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;

/** One execution of a run, translated between the ledger's terms and the scheduler's. */
record ActiveRun(Run run, Execution execution, AdmittedPlan plan, String warehouse) {
    RunSettings settings() {
        return new RunSettings(
                run.id(),
                plan.request().input(),
                warehouse,
                plan.request().timeZone(),
                execution.series(),
                execution.number());
    }

    RunRequest request() {
        List<RoundItem> agreed = execution.agreed().values().stream()
                .map(item -> new RoundItem(item.name(), item.digest(), item.choice()))
                .toList();
        return new RunRequest(plan.stages(), settings(), agreed);
    }

    RunStatus.Figures figures(RunFigures work) {
        return new RunStatus.Figures(
                (System.currentTimeMillis() - run.admittedAtMillis()) / 1000.0,
                Planning.inputFiles(plan.stages().sources()),
                work.inputRows(),
                work.waits(),
                work.shuffledBytes(),
                work.durableBytes(),
                work.tasks(),
                work.attempts(),
                work.taskSeconds(),
                work.redoneSeconds(),
                work.speculativeSeconds(),
                plan.covers());
    }

    static Item toLedger(RoundItem item) {
        return new Item(item.name(), item.digest(), item.choice(), List.of());
    }
}

package reckon.coordinator;

import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.RunPlanner;
import reckon.coordinator.catalog.CatalogHost;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.index.ClaimBuilder;
import reckon.coordinator.prepare.Preparations;
import reckon.coordinator.running.SchedulerHost;

/** What a coordinator runs only while it leads. Each term has its own. */
record Leadership(
        Publisher publisher,
        SchedulerHost scheduler,
        RunPlanner planner,
        Admission admission,
        RunChecks checks,
        ClaimBuilder claims,
        RunViews views,
        CatalogHost catalog,
        Preparations preparations) {
    void end() {
        scheduler.close();
        publisher.close();
    }
}

package reckon.coordinator;

import reckon.coordinator.admission.Admission;
import reckon.coordinator.catalog.CatalogHost;
import reckon.coordinator.checks.Scrubber;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.Retiring;
import reckon.coordinator.index.AbandonedAdoptions;
import reckon.coordinator.planning.CommittedPlans;
import reckon.coordinator.planning.Replanning;
import reckon.coordinator.running.KnownMachines;
import reckon.coordinator.running.SchedulerHost;
import reckon.schedule.WorkerView;

/** What a coordinator runs only while it leads. Each term has its own. */
public record Leadership(
        Publisher publisher, SchedulerHost scheduler, Admission admission, RunViews views, CatalogHost catalog) {
    static Leadership begin(Services services, long term) {
        Publisher publisher = new Publisher(services, term);
        SchedulerHost scheduler = new SchedulerHost(services, term, publisher);
        publisher.start();
        scheduler.start();
        Threads.keepUp("machines", () -> new KnownMachines(services.majority(), scheduler).keepNoted(publisher));
        Admission admission = new Admission(services, publisher, scheduler);
        Chores.start(
                "replanning",
                services,
                publisher,
                new Replanning(services.majority(), admission, new CommittedPlans(services, scheduler), term));
        Chores.start(
                "retiring", services, publisher, new Retiring(services.majority(), services.warehouse(), publisher));
        Chores.start(
                "adoptions",
                services,
                publisher,
                new AbandonedAdoptions(services.majority(), admission.awaitedAdoptions.keySet()));
        new Scrubber(
                        services,
                        publisher,
                        admission.checks,
                        () -> !admission.underWay().isEmpty(),
                        () -> scheduler.workers().stream().anyMatch(WorkerView::alive))
                .start();
        return new Leadership(
                publisher,
                scheduler,
                admission,
                new RunViews(
                        services, publisher, scheduler, admission, new Rationed<>(System::nanoTime, RunViews::isLarge)),
                CatalogHost.start(services, publisher, term));
    }

    void end() {
        scheduler.close();
        publisher.close();
    }
}

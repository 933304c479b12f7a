package reckon.coordinator;

import java.nio.file.Path;
import reckon.coordinator.admission.Admission;
import reckon.coordinator.admission.CommittedPlans;
import reckon.coordinator.admission.Holds;
import reckon.coordinator.admission.Replanning;
import reckon.coordinator.admission.RunPlanner;
import reckon.coordinator.catalog.CatalogHost;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.checks.Scrubber;
import reckon.coordinator.commit.Chores;
import reckon.coordinator.commit.CommitHost;
import reckon.coordinator.commit.Decisions;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.Retiring;
import reckon.coordinator.commit.ShelfKeeper;
import reckon.coordinator.custody.SecondOpinion;
import reckon.coordinator.index.AbandonedAdoptions;
import reckon.coordinator.index.ClaimBuilder;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Peers;
import reckon.coordinator.member.Threads;
import reckon.coordinator.planning.ClusterPlanning;
import reckon.coordinator.planning.RequestPlanner;
import reckon.coordinator.prepare.Preparations;
import reckon.coordinator.records.InputVersions;
import reckon.coordinator.running.KnownMachines;
import reckon.coordinator.running.SchedulerHost;
import reckon.net.Seal;
import reckon.schedule.WorkerView;
import reckon.warehouse.Warehouse;
import reckon.work.Keeping;

/** Builds each term's parts from those that outlast a term. It hands each what it uses, and is itself handed to none. */
record Wiring(
        Peers peers,
        Seal seal,
        Warehouse warehouse,
        String warehouseAddress,
        Keeping keeping,
        Path scratch,
        ClusterPlanning planning,
        SecondOpinion secondOpinion) {
    Majority majority() {
        return peers.majority();
    }

    CommitHost commitHost(long term) {
        return new CommitHost(majority(), warehouse, warehouseAddress, scratch, secondOpinion::ask, term);
    }

    Leadership begin(long term) {
        Majority majority = majority();
        Publisher publisher = new Publisher(majority, warehouse, commitHost(term));
        SchedulerHost scheduler = new SchedulerHost(
                majority,
                peers.transport(),
                seal,
                warehouseAddress,
                warehouse.records(),
                term,
                publisher,
                host -> new Decisions(
                        majority,
                        term,
                        publisher,
                        scratch,
                        request -> new InputVersions(warehouse.records(), planning.inputOf(request, host))));
        publisher.start();
        scheduler.start();
        Threads.keepUp("shelf", new ShelfKeeper(warehouseAddress, keeping, publisher::isClosed));
        Threads.keepUp("machines", () -> new KnownMachines(majority, scheduler).keepNoted(publisher));

        RequestPlanner requests = new RequestPlanner(majority, warehouse, planning, publisher, scheduler);
        RunPlanner planner = new RunPlanner(majority, warehouse, warehouseAddress, requests);
        CatalogHost catalog = CatalogHost.start(majority, warehouse, warehouseAddress, publisher, term);
        RunChecks checks = new RunChecks(
                majority,
                warehouse,
                warehouseAddress,
                catalog.namespaces()::checkCopies,
                planning.workerReads(scheduler));
        Holds holds = new Holds(majority, warehouseAddress, publisher, scheduler);
        Admission admission = new Admission(majority, warehouse, publisher, scheduler, planner, checks, holds);

        CommittedPlans committed = new CommittedPlans(majority, warehouse, requests);
        Chores.start("replanning", majority, publisher, new Replanning(majority, planner, holds, committed, term));
        Chores.start("retiring", majority, publisher, new Retiring(majority, warehouse, publisher));
        Chores.start(
                "adoptions", majority, publisher, new AbandonedAdoptions(majority, planner.awaitedAdoptions.keySet()));
        new Scrubber(
                        majority,
                        publisher,
                        checks,
                        () -> !admission.underWay().isEmpty(),
                        () -> scheduler.workers().stream().anyMatch(WorkerView::alive))
                .start();
        return new Leadership(
                publisher,
                scheduler,
                planner,
                admission,
                checks,
                new ClaimBuilder(majority, warehouse, warehouseAddress, publisher, admission, planner, checks),
                new RunViews(
                        majority,
                        warehouse,
                        warehouseAddress,
                        publisher,
                        scheduler,
                        planner,
                        new Rationed<>(System::nanoTime, RunViews::isLarge)),
                catalog,
                new Preparations(requests, planning.sites(), warehouseAddress, keeping));
    }
}

package reckon.coordinator.prepare;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.api.PipelineRequest;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.Parallel;
import reckon.input.delivery.ScannedChecksums;
import reckon.input.stored.Regrouping;
import reckon.plan.Source;
import reckon.protocol.WorkerInfo;
import reckon.schedule.WorkerView;
import reckon.site.RemoteSites;
import reckon.task.Preparation;

/** The slots of the workers that are up, as they work for one request. */
final class WorkerSlots implements Supplier<List<Dealing.Slot>> {
    private record Slot(WorkerSlots all, String address, int number) implements Dealing.Slot, LotDealing.Slot {
        @Override
        public Optional<Boolean> regroup(Regrouping.Lot lot) {
            PipelineRequest request = all.request;
            return Parallel.await(
                    all.sites.regroup(address, request.root(), request.project(), request.timeZone(), lot));
        }

        @Override
        public Optional<List<Preparation.Outcome>> prepare(Source batch) {
            return all.prepare(address, batch);
        }
    }

    private final SchedulerHost scheduler;
    private final RemoteSites sites;
    private final PipelineRequest request;
    private final ScannedChecksums checksums;

    WorkerSlots(SchedulerHost scheduler, RemoteSites sites, PipelineRequest request, ScannedChecksums checksums) {
        this.scheduler = scheduler;
        this.sites = sites;
        this.request = request;
        this.checksums = checksums;
    }

    /** The first slot of each worker, then the second, so that a few batches are spread over the machines. */
    @Override
    public List<Dealing.Slot> get() {
        return List.copyOf(slotsOf(workers()));
    }

    List<LotDealing.Slot> forLots(List<WorkerInfo> workers) {
        return List.copyOf(slotsOf(workers));
    }

    List<WorkerInfo> workers() {
        return scheduler.workers().stream()
                .filter(view -> view.alive() && view.sitsOut() == null)
                .map(WorkerView::worker)
                .toList();
    }

    private List<Slot> slotsOf(List<WorkerInfo> workers) {
        int most = workers.stream().mapToInt(WorkerInfo::slots).max().orElse(0);
        List<Slot> slots = new ArrayList<>();
        for (int slot = 0; slot < most; slot++) {
            for (WorkerInfo worker : workers) {
                if (slot < worker.slots()) {
                    slots.add(new Slot(this, worker.address(), slot));
                }
            }
        }
        return slots;
    }

    private Optional<List<Preparation.Outcome>> prepare(String address, Source batch) {
        Optional<List<Preparation.Outcome>> outcomes = Parallel.await(sites.prepare(
                address,
                request.root(),
                request.project(),
                request.timeZone(),
                batch,
                checksums.wantedOf(batch.files())));
        for (Preparation.Outcome outcome : outcomes.orElse(List.of())) {
            checksums.note(batch.files().get(outcome.file()).path(), outcome.digest());
        }
        return outcomes;
    }
}

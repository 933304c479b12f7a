package reckon.coordinator.planning;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.InputVersions;
import reckon.coordinator.records.Unplanned;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.night.InputRecord;
import reckon.warehouse.Records;

/** The paths of the files that a key's run has pinned. They tell which snapshot of each table it reads. Its methods block. */
public final class EarlierInput {
    private EarlierInput() {}

    /** Empty if the key has no run, or one without a plan or a listing. */
    public static Optional<InputRecord> recordOf(Majority majority, Records records, @Nullable String key) {
        record Open(Run run, byte[] plan) {}
        Optional<Open> open = majority.read(view -> Optional.ofNullable(key)
                .flatMap(view::unfailedRun)
                .filter(run -> run.state().isUndecided())
                .flatMap(run -> view.execution(run.id()).map(execution -> new Open(run, execution.plan()))));
        if (open.isPresent() && open.get().run().isUnplanned()) {
            Unplanned waiting = Unplanned.decode(open.get().plan());
            return Optional.ofNullable(waiting.listing())
                    .map(listing -> new InputRecord(waiting.request().root(), List.of(), listing.tables()));
        }
        if (open.isPresent()) {
            AdmittedPlan plan = AdmittedPlan.decode(open.get().plan());
            return Optional.of(
                    InputRecord.of(plan.request().root(), plan.stages().sources(), List.of()));
        }
        return majority.read(view -> Optional.ofNullable(key)
                        .flatMap(view::run)
                        .filter(run -> run.state().isCommitted()))
                .flatMap(run -> InputVersions.storedRecordOf(records, run));
    }

    /** Empty if the warehouse has lost it, too. */
    public static Optional<InputRecord> ifKept(Records records, Run run) {
        return Optional.ofNullable(run.profile().night())
                .filter(night -> !night.input().isEmpty() && records.exists(night.input()))
                .flatMap(_ -> InputVersions.storedRecordOf(records, run));
    }

    /** A filter on the clock chooses among a table's files, so a repeat is planned for its run's time. */
    public static Optional<Instant> timeOf(Majority majority, @Nullable String key) {
        return majority.read(view -> Optional.ofNullable(key).flatMap(view::unfailedRun))
                .map(run -> Instant.ofEpochMilli(run.admittedAtMillis()));
    }

    /** For a reader without a ledger. */
    public static Optional<InputRecord> of(PublishedView published, String key) {
        Run run = published
                .runs()
                .find(key)
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE, "No run is published under key '" + key + "'."));
        return InputVersions.storedRecordOf(published.warehouse().records(), run);
    }
}

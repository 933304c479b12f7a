package reckon.coordinator;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.api.ApiJson;
import reckon.api.RunStatus;
import reckon.coordinator.commit.FailedPlans;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.InputVersions;
import reckon.coordinator.records.RunRecords;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.night.RunAccount;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.node.ObjectNode;

/**
 * What `show` says of a run.
 *
 * @param input the folder or address that the paths of {@code inputs} were under
 * @param notRecorded the fields that are absent, because the run has not ended well or its release did not keep them
 */
record ShownRun(
        @JsonUnwrapped RunStatus status,
        @Nullable String submittedBy,
        @Nullable String release,
        @Nullable String file,
        @Nullable String sql,
        @Nullable SortedMap<String, String> variables,
        @Nullable String timeZone,
        @Nullable List<String> overrides,
        @Nullable String input,
        @Nullable SortedMap<String, String> mounts,
        @Nullable List<String> exclude,
        @Nullable List<Input> inputs,
        @Nullable SortedMap<String, Long> tables,
        List<String> notRecorded) {
    private static final String NO_ROWS =
            "All tables of this trial are empty. If its rows count as billed, give --replaces with the key that billed them.";

    record Input(String path, long size, String version) {}

    private record Kept(Optional<RunAccount> account, Optional<InputRecord> input) {}

    /** Blocks. */
    static ObjectNode of(
            Run run,
            RunStatus status,
            Majority majority,
            Warehouse warehouse,
            String warehouseAddress,
            FailedPlans failed) {
        Kept kept = keptOf(run, majority, warehouse, warehouseAddress, failed);
        Optional<List<String>> covers = kept.account().map(RunAccount::covers);
        ShownRun record = of(run, status, kept, warehouse);
        ObjectNode shown = ApiJson.MAPPER.valueToTree(record);
        if (run.isTrial()
                && record.tables != null
                && !record.tables.isEmpty()
                && record.tables.values().stream().allMatch(rows -> rows == 0)) {
            shown.withArrayProperty("warnings").add(NO_ROWS);
        }
        covers.ifPresent(keys -> keys.forEach(shown.putArray("covers")::add));
        return shown;
    }

    /** The ledger has the plan of an open run, a trial keeps its records itself, and the warehouse has all others. */
    private static Kept keptOf(
            Run run, Majority majority, Warehouse warehouse, String warehouseAddress, FailedPlans failed) {
        if (isKnownByItsPlan(run)) {
            Optional<AdmittedPlan> plan = majority.read(view -> view.execution(run.id()))
                    .map(Execution::plan)
                    .or(() -> failed.of(run.id()))
                    .filter(bytes -> !run.isUnplanned() && AdmittedPlan.isOfThisRelease(bytes))
                    .map(AdmittedPlan::decode);
            return new Kept(
                    plan.map(open -> InputVersions.accountOf(run, open, List.of())),
                    plan.map(open ->
                            InputRecord.of(open.request().root(), open.stages().sources(), List.of())));
        }
        RunRecords records = new RunRecords(warehouse, warehouseAddress, run);
        return new Kept(records.account(), records.input());
    }

    private static ShownRun of(Run run, RunStatus status, Kept kept, Warehouse warehouse) {
        Optional<Night> night = Optional.ofNullable(run.profile().night());
        Optional<RunAccount> account = kept.account();
        Optional<InputRecord> input = kept.input();
        Optional<Mounts> mounts = input.map(InputRecord::root).map(Mounts::of);
        List<String> absent = new ArrayList<>();
        if (!run.profile().reads().isEmpty()
                && status.figures().covers().isEmpty()
                && account.map(RunAccount::covers).isEmpty()) {
            absent.add("covers");
        }
        Fields fields = new Fields(absent);
        return new ShownRun(
                status,
                fields.of(
                        "submitted_by",
                        account.map(RunAccount::submittedBy)
                                .or(() -> Optional.ofNullable(run.terms().submitter()))),
                fields.of("release", account.map(RunAccount::release)),
                fields.of("file", account.map(RunAccount::file)),
                fields.of("sql", account.map(RunAccount::sql)),
                fields.of("variables", account.map(RunAccount::variables)),
                fields.of("time_zone", night.map(Night::timeZone).filter(zone -> !zone.isEmpty())),
                fields.of("overrides", account.map(RunAccount::overrides)),
                mounts.map(Mounts::input).orElse(null),
                mounts.map(Mounts::places).orElse(null),
                mounts.map(Mounts::excluded).orElse(null),
                fields.of(
                        "inputs",
                        input.map(read -> Lists.map(
                                        read.files(), file -> new Input(file.path(), file.bytes(), file.fingerprint())))
                                .or(() -> account.map(_ -> List.of()))),
                fields.of(
                        "tables",
                        account.filter(_ -> !isKnownByItsPlan(run))
                                .map(RunAccount::tables)
                                .or(() -> rowsInManifest(run, warehouse))),
                absent);
    }

    private static boolean isKnownByItsPlan(Run run) {
        return run.state().isUndecided() || run.state() == Run.State.FAILED;
    }

    private record Fields(List<String> absent) {
        <T> @Nullable T of(String name, Optional<T> value) {
            if (value.isEmpty()) {
                absent.add(name);
            }
            return value.orElse(null);
        }
    }

    private static Optional<SortedMap<String, Long>> rowsInManifest(Run run, Warehouse warehouse) {
        return Optional.of(run)
                .filter(committed -> committed.state().isCommitted())
                .flatMap(_ -> warehouse.find(run.key()))
                .map(published -> published.files().stream()
                        .collect(Collectors.groupingBy(
                                OutputFile::table, TreeMap::new, Collectors.summingLong(OutputFile::rows))));
    }
}

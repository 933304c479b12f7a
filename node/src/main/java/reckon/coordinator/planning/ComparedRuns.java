package reckon.coordinator.planning;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reckon.coordinator.member.Majority;
import reckon.input.pin.PublishedFile;
import reckon.ledger.Run;
import reckon.plan.Comparisons;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.index.Claims;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;

/** The tables of published runs and of trials, for one comparison. Its methods block, and any thread may call them. */
public final class ComparedRuns {
    private final Majority majority;
    private final Warehouse warehouse;
    private final String warehouseAddress;
    private final Map<String, List<List<PublishedFile>>> byId = new ConcurrentHashMap<>();

    public ComparedRuns(Majority majority, Warehouse warehouse, String warehouseAddress) {
        this.majority = majority;
        this.warehouse = warehouse;
        this.warehouseAddress = warehouseAddress;
    }

    public List<PublishedFile> filesOf(Comparisons.Table table) {
        Run run = majority.read(view -> view.runById(table.runId()))
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "The trial has expired."));
        return tablesOf(run).get(table.position());
    }

    /** The ids of the runs that were asked for. */
    public List<String> opened() {
        return List.copyOf(byId.keySet());
    }

    /** The files of each table, in the order of their names. */
    public List<List<PublishedFile>> tablesOf(Run run) {
        return byId.computeIfAbsent(
                run.id(),
                _ -> Lists.grouped(
                        allOf(run).stream()
                                .filter(file -> !Claims.isTable(file.written().table()))
                                .sorted(Comparator.comparing(
                                        file -> file.written().table()))
                                .toList(),
                        file -> file.written().table()));
    }

    public static void requireTables(Run run) {
        if (!run.hasTables() && run.state() != Run.State.TRIED) {
            String state = run.state() == Run.State.PUBLISHED
                    ? "retired"
                    : run.state().name().toLowerCase(Locale.ROOT);
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "Run '%s' is %s, so it has no tables to compare.".formatted(run.key(), state));
        }
    }

    private List<PublishedFile> allOf(Run run) {
        requireTables(run);
        if (run.hasTables()) {
            return PublishedFile.allOf(warehouse, run.key(), run.id());
        }
        // Its paths are relative to the staging, where its id names its folder.
        return Lists.map(
                TrialOutput.of(warehouseAddress, run.id())
                        .find()
                        .orElseThrow(() -> new ReckonException(
                                ReckonException.Kind.DATA, "The files of '" + run.key() + "' are gone."))
                        .files(),
                file -> new PublishedFile(
                        run.key(), file.location().substring(file.location().lastIndexOf(run.id())), file));
    }
}

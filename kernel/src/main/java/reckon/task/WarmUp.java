package reckon.task;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.FileUtils;
import reckon.duck.Database;
import reckon.input.Catalog;
import reckon.input.LocalSite;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.sql.Databases;
import reckon.sql.Sql;

/** Writes a small file of made-up rows, and runs a {@link WarmUpPlan} over it until the kernel is needed. */
final class WarmUp {
    private static final int ROUNDS = 8;
    private static final String FILE = "rows.parquet";

    private WarmUp() {}

    static void run(Path folder, MemorySplit memory, BooleanSupplier stopped) {
        if (stopped.getAsBoolean()) {
            return;
        }
        Slot slot = new Slot(folder, memory.duckBytesPerSlot());
        String input = slot.scratch().toString();
        RunSettings settings =
                new RunSettings("warm-up", input, folder.resolve("warehouse").toString(), "UTC", new TreeMap<>(), 0);
        try {
            byte[] sent = Json.BINARY.writeValueAsBytes(new WarmUpPlan(write(folder, settings)).plan());
            for (int round = 0; round < ROUNDS; round++) {
                // Every task of a run waits until its plan is decoded.
                StagePlan plan = Json.BINARY.readValue(sent, StagePlan.class);
                MemoryExchange exchange = new MemoryExchange(plan);
                for (Stage stage : plan.stages()) {
                    for (int task = 0; task < stage.tasks(); task++) {
                        Attempt attempt = new Attempt(plan, settings, stage, task, "a", exchange.ports(task, stopped));
                        StepRunner.run(
                                attempt, slot, new MemoryBudget(memory.operatorBytesPerSlot()), new BroadcastCache(0));
                    }
                }
            }
        } catch (ReckonException e) {
            if (!stopped.getAsBoolean()) {
                throw e;
            }
        } finally {
            slot.closeDatabases();
            FileUtils.deleteQuietly(folder.toFile());
        }
    }

    private static Source write(Path folder, RunSettings settings) {
        try (Database database = Database.open(Databases.Settings.reading(List.of(folder)))) {
            database.execute(
                    "COPY (" + WarmUpPlan.ROWS + ") TO "
                            + Sql.literal(folder.resolve(FILE).toString()),
                    List.of());
        }
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, settings.input(), settings.warehouse())) {
            return catalog.pin(new SourceSpec(SourceSpec.Format.PARQUET, List.of(FILE), new TreeMap<>(), false));
        }
    }
}

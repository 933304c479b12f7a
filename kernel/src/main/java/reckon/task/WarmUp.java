package reckon.task;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import reckon.duck.Database;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.sql.database.Databases;

/** One round of the warm-up: writes {@link WarmUpRows}, runs a few {@link WarmUpPlan}s over them, and leaves nothing. */
final class WarmUp {
    private static final int PASSES = 4;
    private static final int FIRST_ROWS = 20_000;
    private static final int MOST_ROWS = 100_000;
    /** The exchange here keeps its pages outside the task's budget. */
    private static final int BUDGET_BYTES_PER_ROW = 1_000;

    private WarmUp() {}

    static void run(int round, Path folder, MemorySplit memory, BooleanSupplier stopped) {
        if (stopped.getAsBoolean()) {
            return;
        }
        Slot slot = new Slot(folder, memory.duckBytesPerSlot());
        String input = slot.scratch().toString();
        RunSettings settings =
                new RunSettings("warm-up", input, folder.resolve("warehouse").toString(), "UTC", new TreeMap<>(), 0);
        try {
            int wanted = round == 0 ? FIRST_ROWS : MOST_ROWS;
            int rows = Math.clamp(memory.operatorBytesPerSlot() / BUDGET_BYTES_PER_ROW, 1, wanted);
            Source source = write(round, rows, folder, settings);
            for (int pass = round * PASSES; pass < (round + 1) * PASSES; pass++) {
                // Every task of a run waits until its plan is decoded.
                byte[] sent = Json.BINARY.writeValueAsBytes(new WarmUpPlan(source, pass).plan());
                runAll(Json.BINARY.readValue(sent, StagePlan.class), settings, slot, memory, stopped);
            }
        } catch (ReckonException e) {
            if (!stopped.getAsBoolean()) {
                throw e;
            }
        } finally {
            slot.closeDatabases();
            Folders.deleteIfPossible(folder);
        }
    }

    private static Source write(int round, int rows, Path folder, RunSettings settings) {
        try (Database database = Database.open(Databases.Settings.reading(List.of(folder)))) {
            return WarmUpRows.write(database, settings, round % WarmUpRows.VARIANTS, rows);
        }
    }

    private static void runAll(
            StagePlan plan, RunSettings settings, Slot slot, MemorySplit memory, BooleanSupplier stopped) {
        MemoryExchange exchange = new MemoryExchange(plan, WarmUpPlan.TASKS);
        BroadcastCache broadcasts = new BroadcastCache(memory.broadcastBytes());
        for (Stage stage : plan.stages()) {
            for (int task = 0; task < stage.tasks(); task++) {
                Attempt attempt = new Attempt(plan, settings, stage, task, "a", exchange.ports(task, stopped));
                StepRunner.run(
                                attempt,
                                new Seat(slot),
                                new MemoryBudget(memory.operatorBytesPerSlot(), _ -> {}),
                                broadcasts)
                        .store();
            }
            exchange.stageDone(stage);
        }
    }
}

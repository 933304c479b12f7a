package reckon.acceptance.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reckon.plan.Edge;
import reckon.plan.cost.Conditions;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/**
 * One way to plan and run a pipeline. None of it may change a result, but for the last bits of sums of doubles, which
 * follow the count of input rows.
 *
 * @param inflation how many times larger the planner believes the input to be, since many rules only pay on big data
 * @param starved whether operators have no memory, so that they spill and hand over to DuckDB
 */
record Setting(PlanOptions options, Knowledge knowledge, long inflation, boolean starved) {
    /** What the planner is told about the input's values. */
    enum Knowledge {
        NOTHING,
        SAMPLES,
        LIES
    }

    static Setting of(Dice dice) {
        long inflation = dice.pick(List.of(1L, 1L, 10_000L, 1_000_000L, 1_000_000L));
        int workers = dice.pick(List.of(1, 2, 3, 8, 500));
        long memoryBytes = dice.pick(List.of(1L << 30, 1L << 30, 200 * inflation));
        PlanOptions options = new PlanOptions(
                dice.percent(8),
                dice.percent(45) ? List.of() : dice.some(List.of(Rule.values()), 1, 5),
                dice.percent(60) ? null : dice.pick(List.of(Edge.Mode.values())),
                Conditions.ASSUMED.withRate(dice.pick(List.of(0.001, 10.0))),
                false,
                new PlanOptions.Cluster(workers, workers, workers * dice.between(1, 2), memoryBytes),
                inflation * dice.pick(List.of(8, 20, 20, 50, 50, 100, 100, 100_000)));
        Knowledge knowledge =
                dice.percent(15) ? Knowledge.SAMPLES : dice.percent(70) ? Knowledge.LIES : Knowledge.NOTHING;
        return new Setting(options, knowledge, inflation, dice.percent(15));
    }

    /** The same plan's settings for an input of another size. */
    Setting inflated(long times) {
        long rowsPerTask = options.rowsPerTask();
        return new Setting(
                rowsPerTask == Long.MAX_VALUE ? options : options.withRowsPerTask(rowsPerTask / inflation * times),
                knowledge,
                times,
                starved);
    }

    /** Settings that differ from this one by having less to do with a fault. */
    List<Setting> plainer() {
        List<Setting> others = new ArrayList<>();
        others.add(new Setting(options, knowledge, inflation, false));
        others.add(new Setting(options.withRowsPerTask(Long.MAX_VALUE), knowledge, inflation, starved));
        Arrays.stream(Rule.values())
                .filter(options::enabled)
                .forEach(rule -> others.add(new Setting(options.switchOff(rule), knowledge, inflation, starved)));
        others.remove(this);
        return others;
    }

    @Override
    public String toString() {
        return "rules %s, edges %s, %s, %d rows a task, input %d times larger, knowing %s%s"
                .formatted(
                        Arrays.stream(Rule.values()).filter(options::enabled).toList(),
                        options.edges(),
                        options.cluster(),
                        options.rowsPerTask(),
                        inflation,
                        knowledge,
                        starved ? ", starved" : "");
    }
}

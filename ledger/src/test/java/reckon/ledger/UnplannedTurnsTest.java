package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Run.State.QUEUED;
import static reckon.ledger.Run.State.RUNNING;
import static reckon.ledger.Scripted.writes;
import static reckon.plan.Priority.HIGH;
import static reckon.plan.Priority.LOW;
import static reckon.plan.Priority.NORMAL;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/** The place of a run without a plan among runs of other priorities. */
class UnplannedTurnsTest {
    private static final String RATES = "rates/rates/*.parquet";

    private Scripted ledger = new Scripted("id");
    private final Map<String, RunProfile> plans = new HashMap<>();

    @Test
    void anUnrelatedLowerRunNeitherHoldsItUpNorLetsOthersPassIt() {
        admit("backfill", writes("old"), false, LOW);
        admit("rates", writes("rates"), false, NORMAL);
        admitUnplanned("night", writes("bills", RATES), false, NORMAL);
        ledger.publish("rates");
        admit("report", writes("totals", "night/bills/*.parquet"), false, NORMAL);

        assertThat(ledger.run("report").state()).isEqualTo(QUEUED);
        assertThat(mayGo("night")).isTrue();
    }

    @Test
    void itStandsInTheWayOfARetirementOnlyByThePathsOfItsSql() {
        ledger.publish("fees", writes("fees"));
        ledger.publish("tolls", writes("tolls"));
        admit("rates", writes("rates"), false, NORMAL);
        admitUnplanned("night", writes("bills", RATES, "tolls/tolls/*.parquet"), false, NORMAL);

        assertThat(ledger.apply(new Command.Retire("fees", false))).isInstanceOf(Reply.Changed.class);
        ledger.assertRefused(new Command.Retire("tolls", false), "'night' reads published/tolls/");
    }

    @Test
    void theLowerRunsThatItNeedsGoFirstInTheirOwnOrder() {
        admit("busy", writes("other"), true, NORMAL);
        admit("older", writes("old"), true, LOW);
        admit("rates", writes("rates"), true, LOW);
        admit("unneeded", writes("old"), true, LOW);
        admitUnplanned("night", writes("bills", RATES), true, NORMAL);
        admit("next", writes("bills"), true, NORMAL);

        assertThat(finishAll(new Random(0))).containsExactly("busy", "older", "rates", "night", "next", "unneeded");
    }

    @Test
    void itWaitsForALowerRunThatIsTheFirstOfAnIndex() {
        var ids = new Claims("ids", List.of(new KeyColumn("id", Type.BIGINT)), null, null, 0);
        var use = new IndexUse(List.of(ids), List.of(), List.of(), List.of(), Waivers.NONE);
        admit("first", new RunProfile(true, List.of("bills"), List.of(), null, null, use), false, LOW);
        admitUnplanned("reader", writes("seen"), false, HIGH);

        assertThat(ledger.run("first").state()).isEqualTo(RUNNING);
        assertThat(mayGo("reader")).isFalse();
    }

    @Test
    void everyQueueEndsWithEachSuchRunAfterItsTableAndEqualRunsInOrder() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            ledger = new Scripted("id");
            List<List<String>> orders = new ArrayList<>();
            Map<Priority, List<String>> numbering = new HashMap<>();
            // No run is passed often enough to gain a rank.
            for (int i = 0; i < Terms.MOST_YIELDS; i++) {
                String key = "r" + i;
                Priority priority = List.of(LOW, NORMAL, HIGH).get(random.nextInt(3));
                boolean numbers = random.nextBoolean();
                if (i > 0 && random.nextBoolean()) {
                    String needed = "r" + random.nextInt(i);
                    admitUnplanned(key, writes("t", needed + "/t/*.parquet"), numbers, priority);
                    orders.add(List.of(needed, key));
                } else {
                    admit(key, writes("t"), numbers, priority);
                }
                if (numbers) {
                    numbering.computeIfAbsent(priority, _ -> new ArrayList<>()).add(key);
                }
            }
            orders.addAll(numbering.values());

            List<String> published = finishAll(random);

            assertThat(published).as("seed %d", seed).hasSize(Terms.MOST_YIELDS);
            for (List<String> order : orders) {
                assertThat(published).as("seed %d", seed).containsSubsequence(order);
            }
        }
    }

    /** The leader asks this of every queued run, again and again, while it holds the ledger's lock. */
    @Test
    void askingWhatEachRunOfALongQueueWaitsForCostsLittleMoreThanAskingOfOne() {
        for (String name : List.of("a", "b")) {
            for (int night = 0; night < 100; night++) {
                admit(name + "-" + night, writes(name, name + "-*/" + name + "/*.parquet"), false, LOW);
            }
        }
        admitUnplanned("report", writes("totals", "b-*/b/*.parquet"), false, NORMAL);

        long ofOne = bytesToAskAbout(List.of(ledger.run("report")));

        assertThat(bytesToAskAbout(ledger.view().undecided())).isLessThan(10 * ofOne);
    }

    /** Unlike time, what it allocates does not depend on how busy the machine is. */
    private long bytesToAskAbout(List<Run> runs) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long start = threads.getCurrentThreadAllocatedBytes();
        assertThat(runs).noneMatch(run -> run.state() == QUEUED && mayGo(run.key()));
        return threads.getCurrentThreadAllocatedBytes() - start;
    }

    /** Returns the keys in the order of their publication. */
    private List<String> finishAll(Random random) {
        List<String> published = new ArrayList<>();
        while (true) {
            List<Run> due = Lists.filter(ledger.view().undecided(), run -> run.state() == RUNNING || mayGo(run.key()));
            if (due.isEmpty()) {
                return published;
            }
            Run run = due.get(random.nextInt(due.size()));
            if (run.state() == RUNNING) {
                ledger.publish(run.key());
                published.add(run.key());
            } else {
                ledger.apply(new Command.Replan(
                        run.id(), 1, ledger.admission(run.key(), run.key(), run.drawsNumbers(), plans.get(run.key()))));
            }
        }
    }

    private boolean mayGo(String key) {
        return ledger.view().obstacleOf(ledger.run(key)).isEmpty();
    }

    private void admit(String key, RunProfile plan, boolean numbers, Priority priority) {
        plans.put(key, plan);
        ledger.apply(ledger.admission(key, key, numbers, plan).on(Terms.of(priority)));
    }

    private void admitUnplanned(String key, RunProfile plan, boolean numbers, Priority priority) {
        plans.put(key, plan);
        var profile = new RunProfile(false, List.of(), Lists.join(plan.reads(), List.of("*/*/*.parquet")), null);
        ledger.apply(
                new Command.Admit(key, key, numbers, 0, 0, new byte[0], profile, List.of("")).on(Terms.of(priority)));
    }
}

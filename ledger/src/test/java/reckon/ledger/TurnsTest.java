package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Run.State.QUEUED;
import static reckon.ledger.Run.State.RUNNING;
import static reckon.ledger.Scripted.replaces;
import static reckon.ledger.Scripted.writes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import reckon.plan.published.RunProfile;

class TurnsTest {
    private static final RunProfile NIGHT = writes("billed", "*/billed/*.parquet");

    private final Scripted ledger = new Scripted("id");

    @Test
    void aReaderWaitsUntilTheWriterIsVisibleAndThenForItsNewPlan() {
        ledger.admit("monday", NIGHT);
        Run tuesday = ledger.admit("tuesday", NIGHT);
        assertThat(ledger.view().obstacleOf(tuesday)).contains("run 'monday', whose tables it reads");
        ledger.commit("monday");
        assertThat(ledger.view().obstacleOf(tuesday)).isPresent();

        ledger.apply(new Command.MarkPublished(ledger.run("monday").id(), null));
        assertThat(ledger.view().obstacleOf(tuesday)).isEmpty();
        assertThat(ledger.commit("tuesday")).isInstanceOf(Reply.Refused.class);

        ledger.replan("tuesday");
        assertThat(ledger.run("tuesday").state()).isEqualTo(RUNNING);
        assertThat(ledger.run("tuesday").id()).isEqualTo(tuesday.id());
        assertThat(ledger.seenBy("tuesday")).containsExactly("monday");
    }

    @Test
    void thePlanStandsIfTheWriterFails() {
        ledger.admit("monday", NIGHT);
        ledger.admit("tuesday", NIGHT);
        ledger.apply(new Command.Cancel("monday"));
        assertThat(ledger.run("tuesday").state()).isEqualTo(RUNNING);
    }

    @Test
    void aPlanOfALeaderThatMissedARunDoesNotStart() {
        Command.Admit stale = ledger.admission("tuesday", "tuesday", false, NIGHT);
        ledger.publish("monday", NIGHT);
        ledger.apply(stale);
        ledger.apply(new Command.Replan(ledger.run("tuesday").id(), 1, stale));
        assertThat(ledger.run("tuesday").state()).isEqualTo(QUEUED);
    }

    @Test
    void otherTablesOtherKeysAndARollUpThatHasStartedHoldUpNobody() {
        ledger.admit("a-1", writes("billed", "a-*/billed/*.parquet"));
        ledger.admit("b-1", writes("billed", "b-*/billed/*.parquet"));
        ledger.admit("month", writes("totals", "*/lines/*.parquet"));
        ledger.admit("night", writes("lines"));
        assertThat(ledger.view().runs()).extracting(Run::state).containsOnly(RUNNING);
    }

    @Test
    void aReaderWaitsForAReplacementThatWouldHideWhatItReads() {
        ledger.publish("monday", new RunProfile(true, List.of("lines", "other"), List.of(), null));
        ledger.admit("fix", replaces("monday", "other"));
        assertThat(ledger.admit("month", writes("totals", "mon*/lines/*.parquet"))
                        .state())
                .isEqualTo(QUEUED);
    }

    @Test
    void whateverTheScheduleEachRunSeesExactlyThePublishedWritersAdmittedBeforeIt() {
        int waits = 0;
        for (int seed = 0; seed < 100; seed++) {
            waits += checkSchedule(new Random(seed));
        }
        assertThat(waits).isGreaterThan(100);
    }

    private static int checkSchedule(Random random) {
        Scripted ledger = new Scripted("id");
        Map<String, List<String>> seen = new HashMap<>();
        int waits = 0;
        for (int step = 0; step < 30 || !ledger.view().undecided().isEmpty(); step++) {
            assertThat(step).as("steps until all have ended").isLessThan(2_000);
            List<Run> open = ledger.view().runs().stream()
                    .filter(run -> run.state().isUndecided() || run.state() == Run.State.COMMITTED)
                    .toList();
            if (step < 30 && (open.isEmpty() || random.nextInt(3) == 0)) {
                RunProfile profile = writes("t" + random.nextInt(3), "*/t" + random.nextInt(4) + "/*.parquet");
                ledger.apply(ledger.admission("k" + step, "k" + step, random.nextInt(4) == 0, profile));
                continue;
            }
            Run run = open.get(random.nextInt(open.size()));
            if (run.state() == Run.State.COMMITTED) {
                ledger.apply(new Command.MarkPublished(run.id(), null));
            } else if (random.nextInt(20) == 0) {
                ledger.apply(new Command.Cancel(run.key()));
            } else if (run.state() == RUNNING) {
                seen.put(run.key(), ledger.seenBy(run.key()));
                ledger.commit(run.key());
            } else {
                waits++;
                ledger.replan(run.key());
            }
        }
        List<Run> earlier = new ArrayList<>();
        for (Run run : ledger.view().published().all()) {
            String read = run.profile().reads().getFirst();
            assertThat(seen.get(run.key()))
                    .containsExactlyInAnyOrderElementsOf(earlier.stream()
                            .filter(writer ->
                                    read.contains(writer.profile().tables().getFirst()))
                            .map(Run::key)
                            .toList());
            earlier.add(run);
        }
        return waits;
    }
}

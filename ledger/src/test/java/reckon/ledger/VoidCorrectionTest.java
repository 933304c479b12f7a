package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.plan.KeyColumn;
import reckon.plan.Type;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/** A pipeline gets its first index while a correction, which is not visible yet, hides a night without claims. */
class VoidCorrectionTest {
    private final Scripted ledger = new Scripted("id");

    @BeforeEach
    void submitTuesdayBehindTheCorrection() {
        ledger.publish("monday", Scripted.writes("lines"));
        ledger.admit("monday-b", Scripted.replaces("monday", "lines"));
        ledger.commit("monday-b");
        var skip = new Amendment.Batch(1, 1, List.of(new Amendment.Skipped("monday-b", "ids")));
        ledger.apply(new Command.Amend(List.of(skip), null));

        var ids = new Claims("ids", List.of(new KeyColumn("id", Type.BIGINT)), null, null, 0);
        var use = new IndexUse(List.of(ids), List.of(), List.of(), List.of(), Waivers.NONE);
        ledger.admit("tuesday", new RunProfile(true, List.of("lines"), List.of(), null, null, use));
    }

    @Test
    void itsNightIsRefusedForTheOneThatStandsAgain() {
        ledger.apply(new Command.MarkVoid(ledger.run("monday-b").id(), new WarehouseMark("w", 1, 1), false));
        assertThat(ledger.run("tuesday").result().error()).contains("'monday'");
    }

    @Test
    void itsNightStartsOnceTheCorrectionIsVisible() {
        ledger.apply(new Command.MarkPublished(ledger.run("monday-b").id(), null));
        assertThat(ledger.run("tuesday").state()).isEqualTo(Run.State.RUNNING);
    }
}

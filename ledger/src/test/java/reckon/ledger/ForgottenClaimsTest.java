package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reckon.plan.FileOutline;
import reckon.plan.KeyColumn;
import reckon.plan.Span;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Type;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

class ForgottenClaimsTest {
    private static final Waivers AGAIN = new Waivers(false, true);
    private static final Claims IDS = new Claims("ids", List.of(new KeyColumn("id", Type.BIGINT)), null, null, 0);

    private final Scripted ledger = new Scripted("id");

    @BeforeEach
    void forgetMondayAfterTuesday() {
        bill("monday", null, Waivers.NONE, 1, 2);
        bill("tuesday", null, Waivers.NONE, 3, 3);
        List<Amendment> forgotten = List.of(new Amendment.Forgotten("monday", "ids"));
        ledger.apply(new Command.Amend(List.of(new Amendment.Batch(1, 1, forgotten)), null));
    }

    @Test
    void aCorrectionThatMayBillWhatItsNightLeftOutNeedsAgain() {
        ledger.assertRefused(commit("fix", "tuesday", Waivers.NONE, 2, 3), "'monday'", "left out", "--again");
        bill("fix-2", "tuesday", AGAIN, 2, 3);
    }

    @Test
    void aCorrectionWhoseKeysLieBeyondTheForgottenOnesPasses() {
        bill("fix", "tuesday", Waivers.NONE, 3, 9);
    }

    @Test
    void theForgottenCorrectionOfAnEarlierNightCountsToo() {
        bill("wednesday", null, Waivers.NONE, 11, 12);
        bill("thursday", null, Waivers.NONE, 13, 13);
        bill("wednesday-b", "wednesday", Waivers.NONE, 11, 12);
        List<Amendment> forgotten = List.of(new Amendment.Forgotten("wednesday-b", "ids"));
        ledger.apply(new Command.Amend(List.of(new Amendment.Batch(1, 2, forgotten)), null));

        ledger.assertRefused(commit("fix", "thursday", Waivers.NONE, 12, 13), "'wednesday-b'", "left out", "--again");
        bill("fix-2", "thursday", Waivers.NONE, 13, 14);
    }

    @Test
    void aForgottenNightIsReplacedOnlyWithAgain() {
        ledger.assertRefused(commit("fix", "monday", Waivers.NONE, 7, 8), "cannot be compared", "--again");
        bill("fix-2", "monday", AGAIN, 1, 2);
    }

    private void bill(String key, String replaces, Waivers waivers, long least, long greatest) {
        assertThat(ledger.apply(commit(key, replaces, waivers, least, greatest)))
                .isInstanceOf(Reply.Changed.class);
        ledger.apply(new Command.MarkPublished(ledger.run(key).id(), null));
    }

    private Command commit(String key, String replaces, Waivers waivers, long least, long greatest) {
        var use = new IndexUse(List.of(IDS), List.of("ids"), List.of("INV"), List.of(), waivers);
        var profile = new RunProfile(true, List.of("invoices"), List.of(), replaces, null, use);
        assertThat(ledger.apply(ledger.admission(key, key, true, profile))).isInstanceOf(Reply.Admitted.class);
        var span = new Span(Claims.keyName(0), false, String.valueOf(least), String.valueOf(greatest));
        var outline = new FileOutline("", 0, 1, List.of(8L), List.of(span));
        var file = new OutputFile(
                Claims.tableOf("ids"), "/staged/" + key, 2, 100, null, null, null, null, outline, List.of());
        String id = ledger.run(key).id();
        var execution = ledger.view().execution(id).orElseThrow();
        return new Command.Publish(
                id, 1, execution.number(), execution.series(), new TreeMap<>(Map.of("INV", 1L)), List.of(file), "{}");
    }
}

package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.ledger.Scripted.replaces;
import static reckon.ledger.Scripted.writes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Retention;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

class PublishedRunsTest {
    private static final String LINES = "*/lines/*.parquet";

    private final Scripted ledger = new Scripted("id");

    @ParameterizedTest
    @CsvSource(textBlock = """
            f:1,        e e,   f:*/e e/*.parquet,            true
            f:1,        e e,   f%3A1/e%20e/*.parquet,        false
            2027/01/05, lines, */lines/*.parquet,            true
            2027/01/05, lines, 2027/01/*/lines/*.parquet,    true
            2027/01/05, lines, 2027/02/*/lines/*.parquet,    false
            .hidden,    a/b,   */a/b/*.parquet,              true
            a[1],       t,     a[1]/t/*.parquet,             true
            night-7,    lines, night-[1-7]/l?nes/*.parquet,  true
            night-7,    lines, night-[!7]/lines/*.parquet,   false
            abab,       lines, *ab/lines/*.parquet,          true
            ababa,      lines, a*b*b/lines/*.parquet,        false
            night,      lines, **/lines/*.parquet,           true
            night,      lines, **/*.parquet,                 true
            night,      lines, night/**,                     true
            night,      lines, night/lines,                  true
            night,      lines, night,                        true
            night,      lines, night/other,                  false
            """)
    void pathsMatchRealKeysAndTableNames(String key, String table, String path, boolean matches) {
        ledger.publish(key, writes(table));
        assertThat(ledger.shown(path)).hasSize(matches ? 1 : 0);
    }

    @Test
    void manyStarsDoNotHoldUpTheStateMachine() {
        ledger.publish("a".repeat(1_000), writes("lines"));
        Assertions.assertTimeoutPreemptively(
                Duration.ofSeconds(20),
                () -> assertThat(ledger.shown("*a".repeat(40) + "b/lines/*.parquet"))
                        .isEmpty());
    }

    @Test
    void aReplacedRunIsHiddenFromItsReplacementAndLaterRunsButForItsExactKey() {
        ledger.publish("night-1", writes("lines"));
        ledger.publish("night-2", writes("lines"));
        ledger.admit("fix", replaces("night-1", "lines", LINES));
        assertThat(ledger.seenBy("fix")).containsExactly("night-2");
        ledger.publish("fix");
        ledger.publish("fix again", replaces("fix", "lines"));

        assertThat(ledger.shown(LINES)).containsExactly("night-2", "fix again");
        assertThat(ledger.shown("night-*/lines/*.parquet")).containsExactly("night-2", "fix again");
        assertThat(ledger.shown("night-1/lines/*.parquet")).containsExactly("night-1");
    }

    @Test
    void aKeyIsReplacedOnceWhichTheCommitChecks() {
        ledger.assertRefused(ledger.admission("fix", "b", false, replaces("night", "lines")), "nothing to replace");
        ledger.publish("night", writes("lines"));
        ledger.assertRefused(ledger.admission("fix", "b", false, replaces("night", "other")), "writes none of them");
        ledger.admit("slow", replaces("night", "lines"));
        ledger.publish("quick", replaces("night", "lines"));
        assertThat(ledger.commit("slow"))
                .isInstanceOfSatisfying(
                        Reply.Refused.class, it -> assertThat(it.message()).contains("already replaced by 'quick'"));
        ledger.assertRefused(ledger.admission("late", "c", false, replaces("night", "lines")), "--replaces 'quick'");
        ledger.assertRefused(ledger.admission("night", "night", false, replaces("night", "lines")), "key of its own");
    }

    @Test
    void theLoserOfTwoReplacementsIsRefusedAndStaysSo() {
        ledger.publish("night", writes("lines"));
        ledger.admit("slow", replaces("night", "lines"));
        ledger.admit("cancelled", writes("other"));
        ledger.apply(new Command.Cancel("cancelled"));
        ledger.publish("quick", replaces("night", "lines"));
        ledger.commit("slow");
        assertThat(ledger.view().refusals()).extracting(Refusal::key).containsExactly("slow");

        for (int i = 0; i <= 100; i++) {
            ledger.apply(new Command.Refuse(new Refusal("bad-" + i, i, "Its SQL is wrong")));
        }
        assertThat(ledger.view().refusals()).extracting(Refusal::key).doesNotContain("slow", "bad-0");
        assertThat(List.of("slow", "bad-0", "cancelled"))
                .map(key -> ledger.run(key).result().refused())
                .containsExactly(true, true, false);
    }

    @Test
    void aRunThatPipelinesReadIsRetiredOnlyWithForget() {
        ledger.publish("unread", writes("report"));
        ledger.publish("night", writes("lines", LINES));
        ledger.publish("old", RunProfile.UNRECORDED);
        assertThat(ledger.apply(new Command.Retire("unread", false))).isInstanceOf(Reply.Changed.class);
        ledger.assertRefused(new Command.Retire("night", false), "published/" + LINES, "--forget");
        ledger.assertRefused(new Command.Retire("old", false), "--forget");
        ledger.assertRefused(new Command.Retire("none", true), "No run is published");

        ledger.apply(new Command.Retire("night", true));
        assertThat(ledger.shown(LINES)).containsExactly("old");
        ledger.assertRefused(ledger.admission("night", "night", false, writes("lines")), "retired");
    }

    @Test
    void replacementsAndRetirementsOutliveTheLedger() {
        ledger.apply(ledger.admission("old", "rows", true, writes("lines")));
        ledger.publish("old");
        ledger.publish("night", writes("lines", LINES));
        ledger.publish("fix", replaces("night", "lines"));
        ledger.publish("kept", writes("lines"));
        List<Receipt> receipts = new ArrayList<>(ledger.receipts);
        receipts.addFirst(receipts.get(2).with(Retention.RETIRED));
        receipts.addFirst(ledger.receipts.getFirst().with(Retention.RETIRED));

        for (Scripted behind : List.of(new Scripted("new"), ledger)) {
            behind.apply(new Command.CatchUp(receipts));
            assertThat(behind.view().unknownOf(receipts)).isEmpty();
            assertThat(behind.run("old").retention()).isEqualTo(Retention.RETIRING);
            assertThat(behind.shown(LINES)).containsExactly("kept");
            behind.assertRefused(new Command.Retire("kept", false), "--forget");
        }
    }

    @Test
    void aRefusalIsRecordedButNeverInPlaceOfARun() {
        ledger.publish("night", writes("lines"));
        for (int i = 0; i < 150; i++) {
            ledger.apply(new Command.Refuse(new Refusal(i % 2 == 0 ? "night" : "free", i, "cause " + i)));
        }
        assertThat(ledger.view().runs())
                .extracting(run ->
                        run.key() + " " + run.state() + " " + run.result().error())
                .containsExactly("night PUBLISHED ", "free FAILED cause 149");
        assertThat(ledger.view().refusals()).hasSize(100).endsWith(new Refusal("free", 149, "cause 149"));
    }
}

package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Provenance;
import reckon.plan.Reading;
import reckon.plan.Retention;
import reckon.plan.WarehouseMark;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

class StaleTablesTest {
    private static final String BALANCES = "night-*/balance/*.parquet";
    private static final Waivers ALLOW_STALE = new Waivers(false, false, false, true);

    private Scripted ledger = new Scripted("one").asking("same");

    @Test
    void correctionOutdatesTheLaterNightsAndOnlyTheirCarriedTables() {
        nights(4);
        ledger.publish("night-2-b", night("night-2"));

        assertThat(stale().madeStaleBy(ledger.run("night-2-b"))).containsExactly("night-3", "night-4");
        assertThat(stale().of(ledger.run("night-4"))).containsExactly("balance");
        assertThat(ledger.admit("sum", report("night-*/moves/*.parquet")).state())
                .isEqualTo(Run.State.RUNNING);
        assertThat(refusalOf("night-5", night(null))).containsSubsequence("'night-3'  # balance", "'night-4'");
    }

    @Test
    void nightWhoseKeyHasAnEarlierDayOutdatesTheRollUpsThatStartedAfterALaterOne() {
        String january = "night-2027-01-*/moves/*.parquet";
        ledger.publish("night-2027-01-04", night(null));
        ledger.publish("early", report(january));
        ledger.publish("night-2027-02-01", night(null));
        ledger.publish("january", report(january));
        ledger.publish("february", report("night-2027-02-*/moves/*.parquet"));
        ledger.publish("night-2027-02-01-late", night(null));
        ledger.publish("night-2027-02-02", night(null));
        ledger.publish("other-2027-01-01", report("none/t/*.parquet"));
        assertThat(staleKeys()).isEmpty();

        ledger.publish("night-2027-01-05", night(null));

        assertThat(stale().madeStaleBy(ledger.run("night-2027-01-05"))).containsExactly("january");
        recoverFrom(ledger.receipts);
        assertThat(refusalOf("pay", report("january*/sum/*.parquet"))).contains("--replaces 'january'");
        ledger.publish("january-b", profile("january", Waivers.NONE, "sum", january));
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void lateNightThatReadsItsRollUpIsRepairedWithIt() {
        String sums = "sum*/sum/*.parquet";
        ledger.publish("night-20270103", profile(null, Waivers.NONE, "balance", sums));
        ledger.publish("sum", report(BALANCES));
        ledger.publish("night-20270102", profile(null, Waivers.NONE, "balance", sums));
        assertThat(staleKeys()).contains("sum");

        for (int round = 0; round < 2 && !staleKeys().isEmpty(); round++) {
            for (String key : advised("all-" + round)) {
                ledger.publish(
                        key + "b",
                        key.startsWith("sum")
                                ? profile(key, Waivers.NONE, "sum", BALANCES)
                                : profile(key, Waivers.NONE, "balance", sums));
            }
        }
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void chainIsRepairedInOrderAndNoRepairOutdatesAnEarlierOne() {
        nights(5);
        ledger.publish("night-2-b", night("night-2"));
        assertThat(refusalOf("night-4-b", night("night-4"))).contains("night-3").doesNotContain("night-5");

        List.of("night-3", "night-4", "night-5").forEach(key -> ledger.publish(key + "-b", night(key)));
        assertThat(staleKeys()).isEmpty();
        ledger.publish("night-6", night(null));

        ledger.publish("night-2-c", night("night-2-b"));
        assertThat(stale().madeStaleBy(ledger.run("night-2-c")))
                .containsExactly("night-3-b", "night-4-b", "night-5-b", "night-6");
    }

    @Test
    void readerOfTheLastLinkIsToldTheWholeChain() {
        ledger.publish("night-1", night(null));
        for (int n = 2; n <= 4; n++) {
            ledger.publish("night-" + n, profile(null, Waivers.NONE, "balance", balanceOf("night-" + (n - 1))));
        }
        ledger.publish("night-1-b", night("night-1"));

        assertThat(refusalOf("sum", report(balanceOf("night-4")))).containsSubsequence("night-2", "night-3", "night-4");
        assertThat(ledger.run("sum").result().error())
                .containsSubsequence("read night-1-b in place of night-1", "in place of night-2", "in place of night-3")
                .doesNotContain("its own input and variables");
    }

    @Test
    void replacedRunIsReadByItsKeyOnlyOnPurpose() {
        nights(3);
        ledger.publish("night-2-b", night("night-2"));
        ledger.publish("night-3-b", night("night-3"));
        assertThat(refusalOf("night-4", report(balanceOf("night-3")))).contains("'night-3-b'", "--read-replaced");
        ledger.publish(
                "credit", profile(null, new Waivers(false, false, false, false, true), "sum", balanceOf("night-3")));
        assertThat(staleKeys()).isEmpty();

        ledger.publish("night-3-c", night("night-3-b"));
        assertThat(staleKeys()).doesNotContain("credit");
    }

    @Test
    void correctedRollUpFollowsTheNightsThatCameAfterTheFirst() {
        nights(2);
        ledger.publish("sum", report(BALANCES));
        ledger.publish("night-3", night(null));
        ledger.publish("night-4", night(null));
        ledger.publish("sum-b", profile("sum", Waivers.NONE, "sum", BALANCES));
        ledger.publish("night-3-b", night("night-3"));

        assertThat(staleKeys()).containsExactly("night-4", "sum-b");
        assertThat(refusalOf("sum-c", profile("sum-b", Waivers.NONE, "sum", BALANCES)))
                .contains("night-4");
        ledger.publish("night-4-b", night("night-4"));
        ledger.publish("sum-d", profile("sum-b", Waivers.NONE, "sum", BALANCES));
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void soDoesOneThatOthersHaveReadAndItIsRepairedBetweenTheNightsAndThem() {
        String sums = "sum*/sum/*.parquet";
        nights(2);
        ledger.publish("sum", report(BALANCES));
        ledger.publish("year", profile(null, Waivers.NONE, "year", sums));
        ledger.publish("night-3", night(null));
        ledger.publish("night-4", night(null));
        ledger.publish("sum-b", profile("sum", Waivers.NONE, "sum", BALANCES));
        ledger.publish("year-b", profile("year", Waivers.NONE, "year", sums));
        ledger.publish("night-3-b", night("night-3"));

        assertThat(stale().madeStaleBy(ledger.run("night-3-b"))).containsExactly("night-4", "sum-b", "year-b");
        assertThat(refusalOf("year-c", profile("year-b", Waivers.NONE, "year", sums)))
                .containsSubsequence("'night-4'", "'sum-b'");
        assertThat(refusalOf("sum-c", profile("sum-b", Waivers.NONE, "sum", BALANCES)))
                .contains("'night-4'");
    }

    /** Four pipelines read each other at random, in circles too. Each repair follows the advice. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyHistoryIsRepairedInTheAdvisedOrder(boolean hasLateNights) {
        for (int seed = 0; seed < Integer.getInteger("seeds", 60); seed++) {
            Random random = new Random(seed);
            ledger = new Scripted("one").asking("same");
            List<List<String>> paths = IntStream.range(0, 4)
                    .mapToObj(_ -> IntStream.range(0, 4)
                            .filter(_ -> random.nextInt(3) == 0)
                            .mapToObj(read -> "p" + read + "-*/t/*.parquet")
                            .toList())
                    .toList();
            List<String> standing = new ArrayList<>();
            for (int step = 0; step < 16; step++) {
                String replaced =
                        step > 2 && random.nextInt(3) == 0 ? standing.get(random.nextInt(standing.size())) : null;
                String key = replaced == null
                        ? "p" + random.nextInt(4) + (hasLateNights ? "-2027011" + random.nextInt(10) : "") + "-" + step
                        : replaced + "b";
                for (int repairs = 0; ; repairs++) {
                    assertThat(repairs).as("seed %d", seed).isLessThan(40);
                    Run run = ledger.admit(key, reading(replaced, paths.get(key.charAt(1) - '0')));
                    assertThat(run.state()).as("seed %d: %s", seed, key).isEqualTo(Run.State.RUNNING);
                    ledger.publish(key);
                    standing.remove(replaced);
                    standing.add(key);
                    if (staleKeys().isEmpty()) {
                        break;
                    }
                    Run report = ledger.admit(
                            "all-" + step + "-" + repairs, profile(null, Waivers.NONE, "all", "p*/t/*.parquet"));
                    replaced = report.result().error().split("'", -1)[1];
                    key = replaced + "b";
                }
            }
        }
    }

    private static RunProfile reading(String replaces, List<String> paths) {
        return new RunProfile(
                        true,
                        List.of("t"),
                        paths,
                        replaces,
                        null,
                        new IndexUse(List.of(), List.of(), List.of(), List.of(), Waivers.NONE))
                .with(Provenance.of(Lists.map(paths, path -> Reading.ofAll(path, List.of("t")))));
    }

    @Test
    void twoPipelinesThatReadEachOtherAreRepairedInTwoRounds() {
        String sums = "sum-*/sum/*.parquet";
        for (int n = 1; n <= 3; n++) {
            ledger.publish("night-" + n, profile(null, Waivers.NONE, "balance", sums));
            ledger.publish("sum-" + n, report(BALANCES));
        }
        ledger.publish("night-1-b", profile("night-1", Waivers.NONE, "balance", sums));

        assertThat(staleKeys()).containsExactly("sum-1", "night-2", "sum-2", "night-3", "sum-3");
        for (int round = 0; round < 2; round++) {
            for (String key : advised("all-" + round)) {
                ledger.publish(
                        key + "-b",
                        key.startsWith("sum")
                                ? profile(key, Waivers.NONE, "sum", BALANCES)
                                : profile(key, Waivers.NONE, "balance", sums));
            }
        }
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void correctionMayNotNameALaterStaleNight() {
        ledger.publish("sum", report(balanceOf("night-1")));
        ledger.publish("year", report("sum/sum/*.parquet"));
        nights(3);
        ledger.publish("night-2-b", night("night-2"));

        assertThat(refusalOf("sum-b", profile("sum", Waivers.NONE, "sum", balanceOf("night-3"))))
                .contains("night-3");
    }

    @Test
    void allowedTablesStayClearUntilAnotherCorrection() {
        nights(3);
        ledger.publish("other", report(BALANCES));
        ledger.publish("night-2-b", night("night-2"));
        ledger.publish("night-4", profile(null, ALLOW_STALE, "balance", BALANCES));
        ledger.publish("night-5", night(null));
        assertThat(ledger.run("night-4").profile().provenance().accepted())
                .isEqualTo(Map.of("night-3", List.of("balance")));
        assertThat(staleKeys()).containsExactly("other");

        ledger.publish("night-2-c", night("night-2-b"));
        assertThat(staleKeys()).containsExactly("night-3", "other", "night-4", "night-5");
    }

    @Test
    void allowStaleCoversNoCorrectionThatCameAfterIt() {
        nights(3);
        ledger.publish("night-2-b", night("night-2"));
        ledger.admit("sum", profile(null, ALLOW_STALE, "sum", balanceOf("night-3")));
        ledger.publish("night-2-c", night("night-2-b"));

        assertThat(ledger.run("sum").result().error()).contains("does not cover", "'night-3'");
        ledger.publish("sum", profile(null, ALLOW_STALE, "sum", balanceOf("night-3")));
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void allowStaleCoversNoCorrectionThatGetsADiscardedTurn() {
        nights(3);
        for (String key : List.of("x", "y")) {
            ledger.admit(key, profile(null, Waivers.NONE, key, "none/none/*.parquet"));
            ledger.commit(key);
        }
        ledger.admit("night-2-b", night("night-2"));
        ledger.admit("sum", profile(null, ALLOW_STALE, "sum", BALANCES));
        List.of("y", "x")
                .forEach(key -> ledger.apply(new Command.Discard(ledger.run(key).id(), false)));
        ledger.publish("night-2-b");
        ledger.replan("sum");

        assertThat(ledger.run("sum").result().error()).contains("does not cover", "'night-3'");
    }

    @Test
    void rollUpThatNightsReadGoesStaleWithTheirCorrectionsButNotByItself() {
        String sums = "sum*/sum/*.parquet";
        ledger.publish("night-1", profile(null, Waivers.NONE, "balance", sums));
        ledger.publish("sum", report(BALANCES));
        ledger.publish("night-2", profile(null, Waivers.NONE, "balance", sums));
        ledger.publish("sum-b", profile("sum", Waivers.NONE, "sum", BALANCES));
        assertThat(staleKeys()).containsExactly("night-2");
        ledger.publish("night-2-b", profile("night-2", Waivers.NONE, "balance", sums));
        assertThat(staleKeys()).isEmpty();

        ledger.publish("night-2-c", profile("night-2-b", Waivers.NONE, "balance", sums));
        assertThat(refusalOf("year", profile(null, Waivers.NONE, "year", sums))).contains("'sum-b'");
        ledger.publish("sum-c", profile("sum-b", Waivers.NONE, "sum", BALANCES));
        ledger.publish("night-2-d", profile("night-2-c", Waivers.NONE, "balance", sums));
        assertThat(staleKeys()).isEmpty();

        ledger.publish("sum-d", profile("sum-c", Waivers.NONE, "sum", BALANCES));
        ledger.asking("other files").publish("night-2-e", profile("night-2-d", Waivers.NONE, "balance", sums));
        assertThat(staleKeys()).contains("sum-d");
    }

    @Test
    void rollUpInACircleFollowsTheRepairsOfItsNights() {
        String sums = "sum*/sum/*.parquet";
        List<String> paths = List.of(sums, "rates*/rates/*.parquet");
        Function<String, RunProfile> night =
                replaces -> new RunProfile(true, List.of("balance"), paths, replaces, null, IndexUse.NONE)
                        .with(Provenance.of(Lists.map(paths, path -> Reading.ofAll(path, List.of("balance")))));
        ledger.publish("rates", profile(null, Waivers.NONE, "rates", "none/t/*.parquet"));
        ledger.publish("sum", report(BALANCES));
        List.of("night-1", "night-2").forEach(key -> ledger.publish(key, night.apply(null)));
        ledger.publish("sum-b", profile("sum", Waivers.NONE, "sum", BALANCES));
        ledger.publish("rates-b", profile("rates", Waivers.NONE, "rates", "none/t/*.parquet"));

        for (int round = 0; round < 2; round++) {
            List<String> keys = advised("all-" + round);
            assertThat(keys).hasSize(3).first().asString().startsWith("sum");
            keys.forEach(key -> ledger.publish(
                    key + "b", key.startsWith("sum") ? profile(key, Waivers.NONE, "sum", BALANCES) : night.apply(key)));
        }
        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void runThatFailsClearsNothing() {
        nights(3);
        ledger.publish("night-2-b", night("night-2"));
        ledger.admit("night-4", profile(null, ALLOW_STALE, "balance", BALANCES));
        ledger.apply(new Command.Cancel("night-4"));

        assertThat(staleKeys()).containsExactly("night-3");
    }

    @Test
    void retiringAStaleNightClearsNoneOfItsReadersAndOutdatesNoLaterOne() {
        nights(3);
        ledger.publish("before", report(balanceOf("night-3")));
        ledger.publish("night-2-b", night("night-2"));
        ledger.apply(new Command.Retire("night-3", true));
        ledger.publish("night-4", night(null));

        assertThat(staleKeys()).containsExactly("before");
    }

    @Test
    void runningReaderIsJudgedAgainOnceACorrectionCommits() {
        nights(3);
        ledger.admit("indirect", report(balanceOf("night-3")));
        ledger.admit("direct", report("night-*/moves/*.parquet"));
        ledger.admit("named", report("night-2/moves/*.parquet"));
        ledger.admit("untouched", report(balanceOf("night-1")));
        ledger.publish("night-2-b", night("night-2"));

        assertThat(ledger.run("indirect").result().error()).contains("--replaces 'night-3'");
        assertThat(ledger.run("named").result().error()).contains("replaced by 'night-2-b'");
        assertThat(ledger.run("untouched").state()).isEqualTo(Run.State.RUNNING);
        assertThat(ledger.run("direct").state()).isEqualTo(Run.State.QUEUED);
        ledger.replan("direct");
        assertThat(ledger.seenBy("direct")).contains("night-2-b").doesNotContain("night-2");
        ledger.publish("direct");
        assertThat(staleKeys()).containsExactly("night-3");
    }

    @Test
    void queuedReaderIsJudgedAtItsTurn() {
        nights(3);
        ledger.admit("night-2-b", night("night-2"));
        ledger.admit("early", report(BALANCES));
        ledger.publish("night-2-b");
        ledger.replan("early");
        assertThat(ledger.run("early").result().error()).contains("night-3");

        ledger.admit("night-3-b", night("night-3"));
        ledger.admit("night-4", night(null));
        ledger.publish("night-3-b");
        ledger.replan("night-4");
        ledger.publish("night-4");
    }

    @Test
    void voidCorrectionOutdatesNothing() {
        nights(3);
        ledger.admit("night-2-b", night("night-2"));
        ledger.commit("night-2-b");
        assertThat(staleKeys()).containsExactly("night-3");
        ledger.apply(new Command.MarkVoid(ledger.run("night-2-b").id(), new WarehouseMark("w", 1, 1), false));

        assertThat(staleKeys()).isEmpty();
    }

    @Test
    void receiptsAloneTellWhatIsStaleAndWhatIsCleared() {
        nights(3);
        ledger.publish("other", report(BALANCES));
        ledger.publish("night-2-b", night("night-2"));
        ledger.publish("night-4", profile(null, ALLOW_STALE, "balance", BALANCES));
        recoverFrom(ledger.receipts);

        assertThat(staleKeys()).containsExactly("other");
    }

    @Test
    void nightsOfEarlierReleasesAreOutdatedWholeButOnlyByNewCorrections() {
        nights(4);
        ledger.publish("night-1-b", night("night-1"));
        recoverFrom(Lists.map(ledger.receipts, receipt -> {
            RunProfile own = receipt.profile();
            return receipt.with(new RunProfile(true, own.tables(), own.reads(), own.replaces(), null, own.indexes()));
        }));
        assertThat(staleKeys()).isEmpty();

        ledger.publish("night-3-b", night("night-3"));
        // Night 1's replacement was shown night 3, and nothing says that it left that out.
        assertThat(staleKeys()).containsExactly("night-4", "night-1-b", "night-3-b");
        assertThat(stale().of(ledger.run("night-4"))).containsExactly("balance", "moves");
    }

    @Test
    void recordOfTheThousandthNightIsNoLargerThanTheSeconds() {
        nights(2);
        Receipt second = ledger.receipts.getLast();
        recoverFrom(IntStream.rangeClosed(1, 999)
                .mapToObj(n -> new Receipt(
                        "one",
                        n,
                        "one-" + n + "-0",
                        "night-" + n,
                        "",
                        false,
                        0,
                        second.drawn(),
                        second.seriesEnds(),
                        "{}",
                        second.profile()
                                .inTurn(n)
                                .with(new Provenance(
                                        second.profile().provenance().readings(), n - 1, new TreeMap<>())),
                        Retention.KEPT))
                .toList());
        ledger.publish("night-1000", night(null));
        assertThat(Json.BINARY.writeValueAsBytes(ledger.run("night-1000").profile()).length)
                .isLessThan(Json.BINARY.writeValueAsBytes(second.profile()).length + 8);

        ledger.publish("night-2-b", night("night-2"));
        assertThat(stale().madeStaleBy(ledger.run("night-2-b"))).hasSize(998);
        assertThat(refusalOf("night-1001", night(null))).containsSubsequence("'night-3'", "'night-52'", "948 more");
    }

    private void recoverFrom(List<Receipt> receipts) {
        ledger = new Scripted("two").asking("same");
        ledger.apply(new Command.CatchUp(receipts));
    }

    private void nights(int count) {
        IntStream.rangeClosed(1, count).forEach(n -> ledger.publish("night-" + n, night(null)));
    }

    private String refusalOf(String key, RunProfile profile) {
        Run run = ledger.admit(key, profile);
        assertThat(run.result().refused()).isTrue();
        return run.result().error();
    }

    /** The runs that a reader of every table is told to replace. */
    private List<String> advised(String key) {
        String error = ledger.admit(key, profile(null, Waivers.NONE, "all", "*/*/*.parquet"))
                .result()
                .error();
        return Pattern.compile("--replaces '(.*?)'")
                .matcher(error)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    private StaleTables stale() {
        return ledger.view().published().stale();
    }

    private List<String> staleKeys() {
        return Lists.map(
                Lists.filter(ledger.view().runs(), run -> !stale().of(run).isEmpty()), Run::key);
    }

    private static String balanceOf(String key) {
        return key + "/balance/*.parquet";
    }

    private static RunProfile night(String replaces) {
        return profile(replaces, Waivers.NONE, "balance", BALANCES);
    }

    private static RunProfile report(String path) {
        return profile(null, Waivers.NONE, "sum", path);
    }

    /** A night also has the table {@code moves}, which comes from its input alone. */
    private static RunProfile profile(String replaces, Waivers waivers, String table, String path) {
        return new RunProfile(
                        true,
                        table.equals("balance") ? List.of(table, "moves") : List.of(table),
                        List.of(path),
                        replaces,
                        null,
                        new IndexUse(List.of(), List.of(), List.of(), List.of(), waivers))
                .with(Provenance.of(List.of(Reading.ofAll(path, List.of(table)))));
    }
}

package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.Wait;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.ReckonException;

/** What {@code index adopt} and {@code index forget} mean for the runs around them. */
@ExtendWith(Office.Opener.class)
class IndexUpkeepTest {
    private static final String INDEX = "CREATE UNIQUE INDEX $own ON $own_billed (id);";
    private static final String NO_IDS = """
            CREATE TEMP TABLE $own_billed AS FROM 'in*.parquet';
            CREATE TABLE $own_total AS SELECT sum(id) AS amount FROM $own_billed;
            """;
    private static final String IDS = "CREATE TABLE $own_billed AS FROM 'in*.parquet';";

    private static final String ENDLESS =
            "CREATE TABLE $own_slow AS SELECT max(hash(range)) AS n FROM range(1000000000000000);";

    private final Office office;

    IndexUpkeepTest(Office office) {
        this.office = office;
        office.write("in.parquet", "FROM range(3) t(id)");
    }

    @Test
    void aFirstIndexNeedsTheEarlierRunsClaimsAlsoWithoutNumbers() throws IOException {
        office.publish("first", NO_IDS);

        assertThat(office.refusal("second", NO_IDS + INDEX)).contains(office.key("first"), "reckon index adopt");

        office.adopt(NO_IDS + INDEX, "--run", office.key("first")).expect(0);
        office.assertClaimed(NO_IDS + INDEX);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldInputMustBeAsListed(boolean onWorkers, @TempDir Path folder) throws IOException {
        Path list = Files.writeString(folder.resolve("list"), "in.parquet\n");
        Path longer = Files.writeString(folder.resolve("longer"), "in.parquet\nin-late.parquet\n");
        String where = "--input-on-workers=" + onWorkers;
        office.run("first", NO_IDS, where, "--expect", list).expect(0);

        assertThat(office.adopt(NO_IDS + INDEX, "--run", office.key("first"), where, "--expect", longer)
                        .expect(1)
                        .err())
                .contains("in-late.parquet");
        office.adopt(NO_IDS + INDEX, "--run", office.key("first"), where, "--expect", list)
                .expect(0);

        office.assertClaimed(NO_IDS + INDEX);
    }

    @Test
    void forgettingGivesWayToARunThatIsUsingTheIndex() {
        office.publish("first", IDS + INDEX);
        office.write("in.parquet", "FROM range(3, 1000000) t(id)");
        String endless = IDS + INDEX + "CREATE TABLE slow AS SELECT max(md5(repeat(id || '', 50000))) FROM $own_billed";
        var night = CompletableFuture.supplyAsync(() -> office.submit("night", endless), Thread.ofVirtual()::start);
        List<String> forget = List.of("index", "forget", "$own", "--all");
        try {
            await(office.key("night"), "state", "running");
            assertThat(office.call(forget).expect(2).err()).contains(office.key("night"));
        } finally {
            office.call(List.of("cancel", office.key("night")));
            night.join();
        }
        office.call(forget).expect(0);
    }

    @Test
    void forgettingGivesWayToAnAdoption() {
        office.publish("first", IDS);
        office.publish("second", IDS);
        office.adoptRuns(IDS + INDEX, "first").expect(0);
        String endless = "--from=SELECT max(hash(range) >> 1)::BIGINT FROM range(1000000000000000)";
        var adoption = CompletableFuture.supplyAsync(
                () -> office.adoptRuns(IDS + INDEX, "second", endless), Thread.ofVirtual()::start);
        Wait.until("the adoption runs", () -> runningAdoption().isPresent());
        String key = runningAdoption().orElseThrow();
        List<String> forget = List.of("index", "forget", "$own", "--all");
        try {
            assertThat(office.call(forget).expect(2).err()).contains(key);
        } finally {
            office.call(List.of("cancel", key));
            adoption.join();
        }
        office.call(forget).expect(0);
    }

    private Optional<String> runningAdoption() {
        return office.call(List.of("status", "--json"))
                .json()
                .path("runs")
                .valueStream()
                .filter(run -> run.path("state").asString().equals("running"))
                .map(run -> run.path("key").asString())
                .filter(key -> key.startsWith("adopt-"))
                .findFirst();
    }

    @Test
    void anAdoptionThatWaitsHoldsUpNoOther() {
        String fees = (IDS + INDEX).replace("$own", "$own_fees");
        office.publish("freight", IDS);
        office.publish("first", IDS.replace("$own", "$own_fees"));
        var correction = CompletableFuture.supplyAsync(
                () -> office.submit("freight-b", IDS + ENDLESS, "replaces", office.key("freight")),
                Thread.ofVirtual()::start);
        CompletableFuture<Reckon.Result> waiting;
        try {
            await(office.key("freight-b"), "state", "running");
            waiting = CompletableFuture.supplyAsync(
                    () -> office.adoptRuns(IDS + INDEX, "freight"), Thread.ofVirtual()::start);
            Wait.until(
                    "the adoption waits for the correction",
                    () -> office.call(List.of("status", "--json"))
                            .json()
                            .path("runs")
                            .valueStream()
                            .anyMatch(
                                    run -> run.path("waiting_for").asString("").contains(office.key("freight-b"))));

            office.adoptRuns(fees, "first").expect(0);
            office.assertClaimed(fees);
            assertThat(waiting).isNotDone();
        } finally {
            office.call(List.of("cancel", office.key("freight-b")));
            correction.join();
        }
        waiting.join().expect(0);
        assertThat(office.refusal("again", IDS + INDEX)).contains("by '" + office.key("freight") + "'");
    }

    @Test
    void twoAdoptionsIntoOneIndexAtOnceBothCountAndFindTheirCommonKeys() {
        office.publish("first", IDS);
        office.publish("twice", IDS);
        List<String> answers = Stream.of("first", "twice")
                .gather(Gatherers.mapConcurrent(
                        2, name -> office.adoptRuns(IDS + INDEX, name).expect(0).out()))
                .toList();

        assertThat(String.join("", answers)).contains("3 key(s)", "more than once");
        assertThat(office.refusal("second", IDS + INDEX))
                .contains("already claimed", office.key("first"), office.key("twice"));
    }

    @Test
    void aNightStartsAgainWithTheClaimsThatAreAdoptedWhileItRuns() {
        // It ends only once id 0 is left out.
        String night = IDS.replace(";", " ANTI JOIN claimed('$own') USING (id);") + INDEX + """
                CREATE TABLE $own_slow AS WITH RECURSIVE r(n) AS (
                    SELECT min(id) FROM $own_billed UNION ALL SELECT n FROM r WHERE n = 0) SELECT max(n) AS n FROM r;""";
        office.publish("first", IDS);
        office.adoptRuns(night, "first", "--skip").expect(0);
        office.write("in.parquet", "FROM range(4) t(id)");
        var second = CompletableFuture.supplyAsync(() -> office.submit("second", night), Thread.ofVirtual()::start);
        try {
            await(office.key("second"), "state", "running");
            office.adoptRuns(night, "first").expect(0);
            await(office.key("second"), "state", "published");
        } finally {
            office.call(List.of("cancel", office.key("second")));
        }
        assertThat(RunningCluster.table(second.join(), "*_billed")).containsExactly("3");
    }

    @Test
    void aReaderOfClaimsWaitsForTheIndexsFirstRun() {
        var first = CompletableFuture.supplyAsync(
                () -> office.submit("first", IDS + INDEX + ENDLESS), Thread.ofVirtual()::start);
        CompletableFuture<?> reader = first;
        try {
            await(office.key("first"), "state", "running");
            reader = CompletableFuture.supplyAsync(
                    () -> office.submit("reader", "CREATE TABLE $own_seen AS FROM claimed('$own')"),
                    Thread.ofVirtual()::start);
            Wait.until(
                    "the reader is admitted or refused",
                    () -> office.status(office.key("reader"))
                            .filter(run -> !run.path("run_id").asString("").isEmpty()
                                    || !run.path("state").asString("").equals("queued"))
                            .isPresent());
            assertThat(office.status(office.key("reader"))
                            .orElseThrow()
                            .path("state")
                            .asString())
                    .isEqualTo("queued");
        } finally {
            office.call(List.of("cancel", office.key("first")));
            first.join();
            reader.join();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(id + 1000000000000000000)::HUGEINT",
                "make_timestamp(id * 1000000)::TIMESTAMP_S",
                "make_timestamp(id * 1000)::TIMESTAMP_MS"
            })
    void aKeyThatIsPublishedInAnotherTypeIsAdopted(String key) {
        String sql = "CREATE TABLE $own_billed AS FROM (SELECT %s AS id, id AS n FROM 'in.parquet') ".formatted(key);
        String unbilled = sql + "ANTI JOIN claimed('$own') USING (id);" + INDEX;
        office.publish("first", sql);
        office.adoptRuns(unbilled, "first").expect(0);
        office.assertClaimed(sql + ";" + INDEX);
        for (int last = 3; last <= 4; last++) {
            office.write("in.parquet", "FROM range(%d) t(id)".formatted(last + 1));
            assertThat(RunningCluster.table(office.publish("to-" + last, unbilled), "*_billed"))
                    .singleElement()
                    .asString()
                    .endsWith("," + last);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\\b", "..", ".", "fix[1]/"})
    void aCorrectionIsAdoptedWhateverItsKey(String key) throws IOException {
        office.publish("wrong", IDS);
        office.publish("", IDS, "key", key, "replaces", office.key("wrong"));
        office.call(List.of("index", "adopt", office.file(IDS + INDEX), "--run", key))
                .expect(0);
        assertThat(office.refusal("second", IDS + INDEX)).contains("by '" + key + "'");
    }

    @Test
    void aNightThatReadsItsPredecessorsIsRebuiltAsItSawThem() throws IOException {
        String sql = """
                CREATE TEMP TABLE $own_billed AS FROM 'in.parquet'
                WHERE id > (SELECT coalesce(max(last), -1) FROM read_parquet('published/$own-*/$own_upto/*.parquet', columns = {last: 'BIGINT'}));
                CREATE TABLE $own_upto AS SELECT max(id) AS last, count(*) AS n FROM $own_billed;
                """;
        for (int end : List.of(3, 5, 9, 5)) {
            office.write("in.parquet", "FROM range(%d) t(id)".formatted(end));
            office.publish("to-" + end, sql);
        }
        office.adopt(sql + INDEX, "--run=$own-to-5").expect(0);
        assertThat(office.call(List.of("index", "list", "$own")).out()).contains("to-5: adopted, 2 key(s)");

        office.write("in.parquet", "FROM range(3) t(id)");
        office.adopt(sql + INDEX, "--run=$own-to-3").expect(0);

        office.retire("to-3");
        office.write("in.parquet", "FROM range(5) t(id)");
        assertThat(office.adopt(sql + INDEX, "--run=$own-to-5", "--unverified")
                        .expect(2)
                        .err())
                .contains("gone since");
    }

    @Test
    void forgettingDoesNotRefuseANightThatIsBeingPlanned() {
        office.publish("night-0", IDS + INDEX);
        for (int night = 1; night <= 10; night++) {
            office.write("in.parquet", "FROM range(%d, %1$d + 1) t(id)".formatted(10 * night));
            String name = "night-" + night;
            var run = CompletableFuture.supplyAsync(() -> office.submit(name, IDS + INDEX), Thread.ofVirtual()::start);
            LockSupport.parkNanos(Duration.ofMillis(8L * night).toNanos());
            var _ = catchThrowableOfType(ReckonException.class, office::forgetAll);

            assertThat(run.join().path("run_id").asString(""))
                    .as(run.join()::toString)
                    .isNotEmpty();
        }
    }

    @Test
    void aRunThatListsOldDuplicatesIsReadOnlyByItsKey() throws IOException {
        office.publish("first", IDS);
        office.publish("twice", IDS);
        String key = office.adoptRuns(IDS + INDEX, "*")
                .expect(0)
                .out()
                .replaceFirst("(?s).*reckon output ([-\\w]+).*", "$1");
        String count =
                "CREATE TABLE $own_count AS SELECT count(*) AS n FROM read_parquet('published/%s/adopted_duplicates/*.parquet')";

        assertThat(office.refusal("all", count.formatted("*" + key))).contains("No published run has a file");
        assertThat(RunningCluster.table(
                        office.publish("named", count.formatted(key)),
                        office.key("count").replace('-', '_')))
                .containsExactly("3");
    }

    @Test
    void aFailedAdoptionsRunIsRetiredAndAUsersRunThatLooksLikeItStays() throws IOException {
        String key = "adopt-" + UUID.randomUUID();
        office.publish("users-own", "CREATE TABLE adopted_duplicates AS FROM 'in.parquet'", "key", key);
        office.publish("first", NO_IDS.replace("'in*.parquet'", "'in*.parquet' WHERE id < 2"));

        assertThat(office.adopt(NO_IDS + INDEX, "--run", office.key("first"))
                        .expect(2)
                        .err())
                .contains("computes another table");

        String builder = office.call(List.of("status", "--json"))
                .json()
                .path("runs")
                .valueStream()
                .filter(run -> run.path("key").asString().startsWith("adopt-"))
                .max(Comparator.comparing(
                        run -> Instant.parse(run.path("submitted").asString())))
                .orElseThrow()
                .path("key")
                .asString();
        await(builder, "retired", "true");
        office.call(List.of("output", key)).expect(0);
        assertThat(office.refusal("second", NO_IDS + INDEX)).contains(office.key("first"));
    }

    @Test
    void aRunIsRebuiltWithTheClaimsThatItSaw() throws IOException {
        String sql = NO_IDS.replace("'in*.parquet'", "'in*.parquet' ANTI JOIN claimed('$own') USING (id)") + INDEX;
        office.publish("first", sql);
        office.write("in.parquet", "FROM range(5) t(id)");
        office.publish("second", sql);
        office.call(List.of("index", "forget", "$own", "--run", office.key("second")))
                .expect(0);

        assertThat(office.adoptRuns(sql, "second", "--from", "SELECT 3")
                        .expect(2)
                        .err())
                .contains("claimed 2 key(s)");
        office.adopt(sql, "--run", office.key("second")).expect(0);

        assertThat(office.call(List.of("index", "list", "$own")).out()).contains("second: adopted, 2 key(s)");
    }

    @Test
    void aRandomSampleIsNotDrawnAgain() throws IOException {
        String sql = NO_IDS.replace("'in*.parquet'", "'in*.parquet' ORDER BY random() LIMIT 1")
                .replace("sum(", "count(");
        office.publish("first", sql);
        assertThat(office.adopt(sql + INDEX, "--run=$own-first", "--unverified")
                        .expect(2)
                        .err())
                .contains("picked at random");
    }

    @Test
    void aQueryMustNotSwapTheIndexsColumns() {
        String sql = "CREATE TABLE $own_billed AS SELECT id, id + 7 AS depot FROM 'in.parquet';";
        String indexed = sql + INDEX.replace("(id)", "(depot, id)");
        office.publish("first", sql);
        assertThat(office.adoptRuns(indexed, "first", "--from=SELECT id, depot FROM $own_billed")
                        .expect(2)
                        .err())
                .contains("in its order: [depot, id]");
        office.adoptRuns(indexed, "first", "--from=SELECT depot, id + 0 FROM $own_billed")
                .expect(0);
        office.assertClaimed(indexed);
    }

    @Test
    void anUnsignedHugeKeyIsAdoptedAndComparedExactly() {
        String all =
                "CREATE TABLE $own_billed AS FROM (SELECT (id + 1000000000000000000)::UHUGEINT AS id FROM 'in.parquet');";
        String fresh = all.replace(";", " ANTI JOIN claimed('$own') USING (id);") + INDEX;
        office.publish("first", all);
        office.adoptRuns(all + INDEX, "first").expect(0);
        office.assertClaimed(all + INDEX);

        String two = "; SELECT error('billed ' || count(*)) FROM $own_billed HAVING count(*) <> 2";
        for (int end : List.of(5, 7)) {
            office.write("in.parquet", "FROM range(" + end + ") t(id)");
            office.publish("to-" + end, fresh + two);
        }
    }

    @Test
    void anUnsignedHugeKeyIsNotComparedWithSignedOnes() {
        String sql = "CREATE TABLE $own_billed AS SELECT id::UHUGEINT AS id FROM 'in.parquet';";
        office.publish("first", sql);
        office.publish("signed", "CREATE TABLE $own_billed AS SELECT -1 AS id;");
        office.adoptRuns(sql + INDEX, "*").expect(0);
        assertThat(office.refusal("mixed", sql + INDEX)).contains("(id HUGEINT)", "cast them");
    }

    @Test
    void rowsThatAHashOfTheClockPickedAreRebuiltExactly() throws IOException {
        String sql = IDS.replace(";", " ORDER BY hash(id, now()) LIMIT 5;");
        office.write("in.parquet", "FROM range(1000) t(id)");
        office.publish("first", sql);
        // It compares the rebuilt table with the published one.
        office.adopt(sql + INDEX, "--run=$own-first").expect(0);
    }

    @Test
    void columnsOfTheClockNeedNoAliasToBeRebuilt() throws IOException {
        String sql = "CREATE TABLE $own_billed AS SELECT id, now(), age(to_timestamp(id)) FROM 'in.parquet';";
        office.publish("first", sql);
        office.adopt(sql + INDEX, "--run=$own-first").expect(0);
        office.assertClaimed(sql + INDEX);
    }

    @Test
    void aKeyOfTheInstantIsRefusedInAStatementThatRunsWhole() {
        String sql = "CREATE TABLE $own_billed AS SELECT id || now() AS id FROM 'in.parquet' LIMIT 100%;" + INDEX;
        assertThat(office.refusal("first", sql)).contains("the instant of the run");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id || current_time",
                "id || (second(now()) = 17)",
                "id || date_trunc(id::VARCHAR, now())",
                "row_number() OVER (ORDER BY hash(id, now()))"
            })
    void aKeyOfTheInstantIsRefusedThoughItSeldomShows(String key) {
        String sql = "CREATE TABLE $own_billed AS SELECT " + key + " AS id FROM 'in.parquet';" + INDEX;
        assertThat(office.refusal("first", sql)).contains("the instant of the run");
    }

    @Test
    void aKeyOfTheInstantIsRefusedIfTheClockChoosesItsRow() {
        String query = "SELECT id || range AS id FROM 'in.parquet', range(60) WHERE range = second(now())";
        String error = office.submit("first", "CREATE TABLE $own_billed AS " + query + ";" + INDEX)
                .path("error")
                .asString("");
        ExpectedToFail.because(
                "a row that the clock picks may give a key",
                () -> assertThat(error).contains("the instant of the run"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY hash(id, now()) LIMIT 1",
                "ANTI JOIN read_parquet('published/$own-*/$own_billed/*.parquet', columns = {id: 'BIGINT'}) USING (id)"
            })
    void itsVeryRequestProvesNoKeysThatDependOnTheClockOrOnARunThatIsGone(String pick) throws IOException {
        String sql = IDS.replace(";", " " + pick + ";") + INDEX;
        office.publish("first", sql);
        office.write("in.parquet", "FROM range(3, 9) t(id)");
        office.publish("second", sql);
        List.of("first", "second").forEach(office::retire);
        office.forgetAll();
        assertThat(office.adopt(sql, "--run=$own-second").expect(2).err()).contains("--unverified");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ORDER BY id LIMIT 3"})
    void aNightIsRebuiltWithoutTheClaimsThatItReadOnlyOnTheOperatorsWord(String cap) throws IOException {
        String sql = IDS.replace(";", " ANTI JOIN claimed('$own') USING (id) " + cap + ";") + INDEX;
        office.publish("earlier", sql);
        office.write("in.parquet", "FROM range(6) t(id)");
        office.publish("first", sql);
        office.retire("first");
        office.forgetAll();
        assertThat(office.adopt(sql, "--run=$own-first").expect(2).err())
                .contains("such as '" + office.key("earlier"), "--unverified");
        office.adopt(sql, "--run=$own-first", "--unverified").expect(0);
    }

    @Test
    void anEqualCountOfKeysProvesNothingOnceEarlierClaimsAreForgotten() throws IOException {
        String sql = """
                CREATE VIEW unbilled AS FROM 'in.parquet' ANTI JOIN claimed('$own') USING (id);
                CREATE TABLE $own_billed AS FROM unbilled u WHERE NOT EXISTS (FROM unbilled e WHERE e.id < u.id);
                """ + INDEX;
        office.publish("first", sql);
        office.publish("second", sql);
        office.retire("second");
        office.forgetAll();
        assertThat(office.adopt(sql, "--run=$own-second").expect(2).err()).contains("oldest first");

        office.adopt(sql, "--run=$own-first").expect(0);
        office.adopt(sql, "--run=$own-second").expect(0);
        assertThat(office.refusal("all", IDS + INDEX)).contains("(1) by '" + office.key("second"));
    }

    @Test
    void claimsThatWereForgottenAndAdoptedAgainMayHaveBeenMissingMeanwhile() throws IOException {
        String sql = IDS.replace(";", " ANTI JOIN claimed('$own') USING (id) ORDER BY id LIMIT 3;") + INDEX;
        List<String> forgetFirst = List.of("index", "forget", "$own", "--run", office.key("first"));
        office.publish("first", sql);
        office.call(forgetFirst).expect(0);
        office.write("in.parquet", "FROM range(2, 6) t(id)");
        office.publish("second", sql);
        office.adoptRuns(sql, "first").expect(0);
        office.retire("second");
        office.call(List.of("index", "forget", "$own", "--run", office.key("second")))
                .expect(0);
        assertThat(office.adopt(sql, "--run=$own-second").expect(2).err()).contains("forget those that it ran without");

        office.call(forgetFirst).expect(0);
        office.adopt(sql, "--run=$own-second", "--unverified").expect(0);
        assertThat(office.refusal("all", IDS + INDEX)).contains("3 key(s)", "(2) by", "(4) by");
    }

    @Test
    void theClaimsOfANightThatIsGoneStandInForItsTable() throws IOException {
        String earlier = "read_parquet('published/$own-*/$own_billed/*.parquet', columns = {id: 'BIGINT'})";
        String sql = IDS.replace(";", " ANTI JOIN " + earlier + " USING (id);") + INDEX;
        office.publish("first", sql);
        office.write("in.parquet", "FROM range(2, 5) t(id)");
        office.publish("second", sql);
        List.of("first", "second").forEach(office::retire);
        office.call(List.of("index", "forget", "$own", "--run", office.key("second")))
                .expect(0);
        assertThat(office.adopt(sql, "--run=$own-second", "--unverified")
                        .expect(2)
                        .err())
                .contains("would give it 3", office.key("first"), "claimed(");

        office.adopt(sql.replace(earlier, "claimed('$own')"), "--run=$own-second", "--unverified")
                .expect(0);
        assertThat(office.refusal("all", IDS + INDEX))
                .contains("(2) by '" + office.key("first"), "(3) by '" + office.key("second"));
    }

    /** Up to 0.9.0, every night pinned all folders. */
    @Test
    void aNightIsRebuiltThoughItPinnedFoldersThatItsFilterNowRulesOut() throws IOException {
        office.write("day=1/a.parquet", "FROM range(3) t(id)");
        office.write("day=2/a.parquet", "FROM range(3, 6) t(id)");
        String sql = NO_IDS.replace("'in*.parquet'", "'day=*/a.parquet' WHERE %s");
        office.publish("first", sql.formatted("id > 2"));

        office.adopt(sql.formatted("day = 2") + INDEX, "--run=$own-first").expect(0);

        assertThat(office.refusal("again", sql.formatted("true") + INDEX)).contains("3 key(s)", "(3) by");
    }

    @Test
    void aNightIsRebuiltWithTheNumbersThatItDrew() throws IOException {
        String sql = """
                CREATE TABLE $own_invoices AS SELECT next_number('$own', row_number() OVER (ORDER BY id)) AS n, id FROM 'in.parquet';
                CREATE TABLE $own_billed AS SELECT id FROM $own_invoices WHERE n IN (1, 6);
                """ + INDEX;
        office.publish("first", sql);
        office.publish("second", sql);
        office.retire("second");
        office.forgetAll();
        office.adopt(sql, "--run=$own-second").expect(0);
        assertThat(office.refusal("all", IDS + INDEX)).contains("(2) by '" + office.key("second"));
    }

    @Test
    void anAdoptedNightThatWasReplacedIsBuiltAgain() {
        office.publish("first", IDS);
        office.adoptRuns(IDS + INDEX, "first").expect(0);
        office.publish("first-b", IDS + INDEX, "replaces", office.key("first"));
        office.forgetAll();
        office.adoptRuns(IDS + INDEX, "first").expect(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (SELECT to_timestamp(id) AS id, true AS kept FROM 'in.parquet' UNION ALL SELECT now(), false) WHERE kept",
                "SELECT id FROM 'in.parquet' WHERE to_timestamp(id) < now() LIMIT 100%",
                "WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT id + 1 FROM r WHERE id < 3 AND to_timestamp(id) < now()) FROM r",
                "SELECT s.id FROM (SELECT unnest([{'id': id, 'tag': uuid()}]) AS s FROM 'in.parquet')"
            })
    void aSoundKeyIsRefusedInOneColumnWithAnUnsteadyValue(String query) {
        var run = office.submit("first", "CREATE TABLE $own_billed AS " + query + ";" + INDEX);
        ExpectedToFail.because(
                "origins are followed by column, and not by row or field",
                () -> assertThat(run.path("error").asString("")).doesNotContain("is computed from"));
    }

    @Test
    void aMacrosDefaultMayFilterByTheInstant() {
        String sql = "CREATE MACRO is_due(id, as_of := %s) AS to_timestamp(id) < as_of;"
                + "CREATE TABLE $own_billed AS SELECT id FROM 'in.parquet' WHERE is_due(id%s);" + INDEX;
        var run = office.submit("first", sql.formatted("now()", ""), "dry_run", true);
        office.publish("second", sql.formatted("NULL", ", as_of := now()"));
        ExpectedToFail.because(
                "a default is a constant, which keeps no mark of the instant",
                () -> assertThat(run.path("error").asString("")).doesNotContain("the instant of the run"));
    }

    @Test
    void aNightWithATableAliasNamedAgeIsRebuiltOnlyWithAs() throws IOException {
        String sql = "CREATE TABLE $own_billed AS SELECT id, y FROM 'in.parquet', unnest([1]) age(y);" + INDEX;
        office.publish("first", sql);
        office.forgetAll();
        office.adopt(sql.replace("age(y)", "AS age(y)"), "--run=$own-first").expect(0);
        office.forgetAll();
        Reckon.Result unchanged = office.adopt(sql, "--run=$own-first");
        ExpectedToFail.because("the alias is taken for a call", () -> unchanged.expect(0));
    }

    @Test
    void theAdvisedCommandWorksAsPrinted() throws IOException {
        office.publish("first", IDS);
        String edited = IDS + INDEX + "CREATE TABLE $own_report AS SELECT 1 AS n";
        paste(commandsIn(office.run("second", edited)).getFirst());
        office.assertClaimed(edited);
    }

    @Test
    void theAdvisedPatternCoversLaterPreviews() throws IOException {
        String night = IDS.replace(";", " ANTI JOIN claimed('$own') USING (id);") + INDEX;
        office.publish("night-1", night);
        office.publish("", IDS, "key", "preview/" + office.key("1"));
        paste(commandsIn(office.run("night-2", night)).getLast());
        office.publish("", IDS, "key", "preview/" + office.key("2"));
        office.publish("night-2", night);
    }

    private static List<String> commandsIn(Reckon.Result refusal) {
        return refusal.expect(2)
                .err()
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith("reckon index adopt"))
                .toList();
    }

    private static void paste(String command) {
        Reckon.call(Pattern.compile("'? '?").splitAsStream(command).skip(1).toArray())
                .expect(0);
    }

    private void await(String key, String field, String value) {
        Wait.until(
                field + " of " + key + " is " + value,
                () -> office.status(key)
                        .filter(run -> run.path(field).asString("").equals(value))
                        .isPresent());
    }
}

package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes each example through its upgrade, on a cluster that an earlier release has billed the days 4 and 5 with.
 * make-examples.sh, beside the archives, says what they hold.
 */
@Execution(ExecutionMode.CONCURRENT)
class UpgradedExamplesTest {
    private static final List<String> WEEK = Manual.blocks("docs/week.md", "sql");

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.4.0", "0.8.0"})
    void anOldNightIsRefusedAndTheNextOneContinuesItsSeries(String release, @TempDir Path folder) throws IOException {
        try (var _ = UpgradeTest.unpack("examples-" + release, folder);
                RunningCluster cluster = new RunningCluster(folder)) {
            assertThat(cluster.status().path("series"))
                    .hasToString(
                            "{\"CRN\":3,\"INV\":6,\"INV-E01\":4,\"JRN\":6,\"MON\":3,\"ORD\":6,\"PCK\":6,\"STM\":2}");
            Upgrade upgrade = new Upgrade(cluster, folder);
            upgrade.theSettlement(release.equals("0.8.0"));
            upgrade.thePipelineOfTheReadme(release.compareTo("0.3.0") >= 0);
            upgrade.theWeek();
            upgrade.aMonthsInvoices();
            upgrade.aDayThatTheDataPicks();
        }
    }

    private record Upgrade(RunningCluster cluster, Path folder) {
        /** Releases before 0.5.0 recorded only a hash of the day. */
        void theSettlement(boolean daysAreRecorded) throws IOException {
            String sql = Manual.text("examples/settlement/settlement.sql");
            assertThat(run(old("settlement"), "settlement", "settled-6", day(6))
                            .expect(2)
                            .err())
                    .contains("CREATE UNIQUE INDEX");
            assertThat(run(sql, "settlement", "settled-6", day(6)).expect(2).err())
                    .contains("index adopt");
            adoptRuns(sql, "settled-*").expect(daysAreRecorded ? 0 : 2);
            if (!daysAreRecorded) {
                adoptRuns(sql, "settled-*", "--from=SELECT DISTINCT CAST(event_time AS DATE) AS day FROM invoice_lines")
                        .expect(0);
            }
            skipLacking(sql);
            assertClaimed("settled-4", run(sql, "settlement", "again-4", day(4), "--again"));
            assertThat(first("JRN", run(sql, "settlement", "settled-6", day(6))))
                    .isEqualTo(7);
            assertThat(first("JRN", run(sql, "settlement", "settled-5-b", day(5), "--replaces=settled-5")))
                    .isEqualTo(10);
        }

        void thePipelineOfTheReadme(boolean inputIsRecorded) throws IOException {
            String sql = Manual.blocks("README.md", "sql").getFirst().replace("'INV'", "'ORD'");
            assertThat(run(sql, "6", "orders-6", "--again").expect(2).err()).contains("index adopt", "orders-4");
            Path late = Files.writeString(
                    cluster.input().resolve("4/orders/late.csv"), "order_id,customer,amount\n1,c1,1.00\n");
            Files.setLastModifiedTime(late, FileTime.from(Instant.now().minusSeconds(3600)));
            assertThat(adopt(sql, "4", "--run=orders-4").expect(2).err())
                    .contains(inputIsRecorded ? "late.csv" : "read 1 file");
            Files.delete(late);
            assertThat(adopt(sql, "4", "--run=orders-4").expect(0).json().path("warnings"))
                    .hasSize(inputIsRecorded ? 0 : 1);
            adopt(sql, "5", "--run=orders-5").expect(0);
            skipLacking(sql);
            assertClaimed("orders-5", run(sql, "5", "again-5"));
            assertThat(first("ORD", run(sql, "6", "orders-6"))).isEqualTo(7);

            cluster.call("retire", "orders-4", "--forget").expect(0);
            Path file = cluster.input().resolve("4/orders/orders.csv");
            Files.move(file, file.resolveSibling("sent-again.csv"));
            assertClaimed("orders-4", run(sql, "4", "again-4"));
        }

        void theWeek() {
            adoptRuns(WEEK.getFirst(), "night-*").expect(0);
            adoptRuns(WEEK.get(1), "credit-*").expect(0);
            skipLacking(WEEK.getFirst());
            skipLacking(WEEK.get(1));
            assertThat(run("CREATE TABLE rates AS SELECT 1 AS rate", "4", "rates", "--replaces=night-2027-01-04")
                            .expect(2)
                            .err())
                    .contains("writes none of them");
            assertThat(table(
                            run(WEEK.getFirst(), "4", "night-2027-01-04-b")
                                    .expect(0)
                                    .json(),
                            "invoices"))
                    .isEmpty();
            assertThat(first("INV", run(WEEK.getFirst(), "6", "night-2027-02-06")))
                    .isEqualTo(7);
            assertClaimed("credit-4", run(WEEK.get(1), "4", "credit-4-b", "--set=wrong=night-2027-01-04"));
            assertThat(first("CRN", run(WEEK.get(1), "4", "credit-5", "--set=wrong=night-2027-01-05")))
                    .isEqualTo(4);
        }

        void aMonthsInvoices() throws IOException {
            String indented = old("month").replace("\n", "\n  ");
            String sql = indented + """
                    CREATE TEMP TABLE invoiced AS SELECT getvariable('month') AS month;
                    CREATE UNIQUE INDEX invoiced_months ON invoiced (month);""";
            assertThat(run(indented, "", "month-b", "--set=month=2027-01")
                            .expect(2)
                            .err())
                    .contains("CREATE UNIQUE INDEX");
            adopt(sql, "", "--set=month=2027-01", "--run=month-2027-01", "--from=SELECT '2027-01' AS month")
                    .expect(0);
            skipLacking(sql);
            assertClaimed("month-2027-01", run(sql, "", "month-b", "--set=month=2027-01"));
            assertThat(first("MON", run(sql, "", "month-2027-02", "--set=month=2027-02")))
                    .isEqualTo(4);
        }

        void aDayThatTheDataPicks() throws IOException {
            String sql = old("picked") + "CREATE UNIQUE INDEX picked_shipments ON lines (shipment);";
            assertThat(first("PCK", run(old("picked"), "4", "picked-4"))).isEqualTo(1);
            adoptRuns(sql, "picked-*").expect(0);
            skipLacking(sql);
            assertThat(first("PCK", run(sql, "6", "picked-6"))).isEqualTo(7);
            assertClaimed("picked-4", run(sql, "4", "picked-4-b"));
            assertThat(run(old("picked"), "4", "picked-4-b", "--again")
                            .expect(2)
                            .err())
                    .contains("picked_shipments");
        }

        private Reckon.Result run(String sql, String input, String key, Object... options) {
            return cluster.call(RunningCluster.join(
                    List.of(
                            "run",
                            cluster.pipeline(sql),
                            "--input",
                            cluster.input().resolve(input),
                            "--key",
                            key),
                    options));
        }

        private Reckon.Result adopt(String sql, String input, Object... options) {
            return cluster.call(RunningCluster.join(
                    List.of(
                            "index",
                            "adopt",
                            cluster.pipeline(sql),
                            "--input",
                            cluster.input().resolve(input)),
                    options));
        }

        private Reckon.Result adoptRuns(String sql, String pattern, Object... options) {
            return cluster.call(
                    RunningCluster.join(List.of("index", "adopt", cluster.pipeline(sql), "--run", pattern), options));
        }

        /** Once its own are adopted, those are the runs of other examples with a table of the same name. */
        private void skipLacking(String sql) {
            cluster.call("index", "adopt", cluster.pipeline(sql))
                    .expect(0)
                    .json()
                    .path("lacking")
                    .forEach(keys -> keys.forEach(key ->
                            adoptRuns(sql, key.asString() + "*", "--skip").expect(0)));
        }

        private String old(String pipeline) throws IOException {
            return Files.readString(folder.resolve(pipeline + ".sql"));
        }
    }

    private static String day(int day) {
        return "--set=day=2027-01-0" + day;
    }

    private static long first(String series, Reckon.Result run) {
        return run.expect(0).json().path("series").path(series).path("first").asLong();
    }

    private static void assertClaimed(String owner, Reckon.Result run) {
        assertThat(run.expect(2).err()).contains("already claimed", "by '" + owner + "'");
    }
}

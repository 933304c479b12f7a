package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** Input that is not all there yet. */
@ExtendWith(Office.Opener.class)
class DeliveryTest {
    private static final String COUNT = "CREATE TABLE total AS SELECT count(*) FROM read_csv('orders/*.csv');";

    private final Office office;

    DeliveryTest(Office office) {
        this.office = office;
    }

    @Test
    void expectNamesTheMissingDepotAndTheOneThatCameTwice() throws IOException {
        office.deliver(0);
        StringBuilder lines = new StringBuilder("_DONE\r\n\n");
        for (int depot = 0; depot < 5; depot++) {
            String path = "events/depot-" + depot + ".parquet";
            lines.append("./" + path + "\t" + Files.size(office.input.resolve(path)) + "\n");
        }
        Path list = Files.writeString(office.input.resolve("expected.txt"), lines);
        office.remove("events/depot-3.parquet");
        Files.copy(office.input.resolve("events/depot-1.parquet"), office.input.resolve("events/depot-1 (2).parquet"));
        office.write("events/depot-4.parquet", events(1600, 1700));

        assertThat(office.run("first", BILLING, "--expect", list, "--expect-files", 6)
                        .expect(1)
                        .err())
                .contains(
                        "_DONE is missing",
                        "events/depot-3.parquet is missing",
                        "events/depot-1 (2).parquet is not in the list")
                .containsPattern("events/depot-4.parquet has \\d+ bytes instead of \\d+")
                .doesNotContain("customers", "depot-0");

        office.remove("events");
        office.deliver(0);
        Files.createFile(office.input.resolve("_DONE"));
        office.run("first", BILLING, "--expect", list).expect(0);
    }

    @Test
    void expectNamesEachFileOfASourceThatHasNoneYet() {
        assertThat(office.refusal("first", COUNT, "expect", expected("orders/a.csv", "orders/b.csv")))
                .contains("orders/a.csv is missing", "orders/b.csv is missing");
    }

    @Test
    void expectRefusesAFileOfTheRightSizeWithAnotherChecksum() throws IOException {
        Path file = Files.createDirectories(office.input.resolve("orders")).resolve("a.csv");
        String checksum = DigestUtils.sha256Hex("id\n6\n");
        Files.writeString(file, "id\n7\n");
        assertThat(office.refusal(
                        "first", COUNT, "expect", List.of(Map.of("path", "orders/a.csv", "checksum", checksum))))
                .contains("orders/a.csv has the checksum", "instead of " + checksum);
        Path list = Files.writeString(office.input.resolve("SHA256SUMS"), checksum + "  orders/a.csv\n");
        assertThat(office.run("first", COUNT, "--expect", list).expect(1).err()).contains("has the checksum");

        Files.writeString(file, "id\n6\n");
        office.run("first", COUNT, "--expect", list).expect(0);
    }

    @Test
    void aChecksumWithoutItsFileRefusesANewKeyButNoRepeat() throws IOException {
        Path orders = Files.createDirectories(office.input.resolve("orders"));
        Files.writeString(orders.resolve("a.csv"), "id\n6\n");
        office.run("first", COUNT).expect(0);
        Files.writeString(orders.resolve("b.csv.sha256"), DigestUtils.sha256Hex("id\n7\n"));

        office.run("first", COUNT).expect(0);
        assertThat(office.run("second", COUNT).expect(1).err()).contains("orders/b.csv is missing");
        Files.writeString(orders.resolve("b.csv"), "id\n7\n");
        assertThat(office.refusal("first", COUNT)).contains("orders/b.csv");
    }

    @Test
    void anIndexOnIdsRefusesAShortCopyAndATotalThatLooksLikeARecord() throws IOException {
        String sql = """
                CREATE TABLE billed AS FROM read_csv('orders/*.csv', types = {id: 'BIGINT'});
                CREATE UNIQUE INDEX orders_$own ON billed (id);""";
        Path orders = Files.createDirectories(office.input.resolve("orders"));
        String records = "id,x,kg\n1,x,1\n2,x,2\n3,x,3\n%s4,y,7\n5,y,7\n6,y,7\n7,y,7\n8,y,7\n";
        Files.writeString(orders.resolve("8f3a.csv"), records.formatted(",,6\n"));
        assertThat(office.submit("total", sql).path("error").asString()).contains("',,6' is the total");
        assertThat(office.submit("first", sql.replace("types =", "only_records = true, types ="))
                        .path("error")
                        .asString())
                .contains("orders_", "NULL");

        Files.copy(Files.writeString(orders.resolve("8f3a.csv"), records.formatted("")), orders.resolve("91bc.csv"));
        assertThat(office.submit("unlisted", sql).path("error").asString()).contains("is a copy of");
        assertThat(office.submit("second", sql, "expect", expected("orders/8f3a.csv", "orders/91bc.csv"))
                        .path("error")
                        .asString())
                .contains("orders_")
                .doesNotContain("NULL");

        Files.delete(orders.resolve("91bc.csv"));
        office.publish("third", sql);
    }

    @Test
    void expectStaysInsideTheInput() {
        assertThat(office.refusal("first", COUNT, "expect", expected("../other")))
                .contains("outside the run's input");
    }

    @Test
    void expectFindsAMarkerOnS3() throws IOException {
        office.write("orders/a.csv", events(0, 10));
        Files.createFile(office.input.resolve("_DONE"));
        String copy = office.copyToS3();
        assertThat(office.refusal("first", COUNT, "input", copy, "expect", expected("_DON")))
                .contains("_DON is missing");
        office.publish("first", COUNT, "input", copy, "expect", expected("_DONE", "orders/a.csv"));
    }

    @Test
    void aCsvFileThatIsStillBeingWrittenIsNotBilledShort() throws Exception {
        Path file = office.write("orders/a.csv", events(0, 100));
        String line = "7,7,1.00,dock 0,2027-01-04 00:00:07\n";
        Instant written = Instant.now();
        Files.writeString(file, line, StandardOpenOption.APPEND);
        var submitted = CompletableFuture.supplyAsync(() -> office.submit("first", COUNT), Thread::startVirtualThread);
        int rows = 101;
        boolean hasStalled = false;
        for (; !submitted.isDone(); rows += 100) {
            Thread.sleep(2_000);
            Instant quiet = written.plusSeconds(3);
            written = Instant.now();
            Files.writeString(file, line.repeat(100), StandardOpenOption.APPEND);
            hasStalled |= Instant.now().isAfter(quiet);
        }
        // If the machine has held the writer up for three seconds, the file counts as finished.
        if (!hasStalled || submitted.get().hasNonNull("error")) {
            assertThat(submitted.get().path("error").asString(""))
                    .containsPattern("orders/a.csv (is still being written|has changed)");
        }
        assertThat(RunningCluster.table(office.publish(hasStalled ? "second" : "first", COUNT), "total"))
                .containsExactly("" + rows);
    }

    @Test
    void norIsOneThatGrowsWhileItsRunIsQueued() throws Exception {
        Path file = office.write("orders/a.csv", events(0, 100));
        String line = "7,7,1.00,dock 0,2027-01-04 00:00:07\n";
        String index = " CREATE UNIQUE INDEX $own ON total_$own (n);";
        String count = "CREATE TABLE total_$own AS SELECT count(*) AS n FROM read_csv('orders/*.csv');" + index;
        // The night waits for this run's index, so its file grows before it ends however slow the test is.
        var ahead = submitUntil(
                "running",
                "ahead",
                "CREATE TABLE total_$own AS SELECT count(*) AS n FROM range(1000000000000000) WHERE hash(range) = 0;"
                        + index);
        CompletableFuture<JsonNode> night;
        try {
            Instant written = Files.getLastModifiedTime(Files.writeString(file, line, StandardOpenOption.APPEND))
                    .toInstant();
            night = submitUntil("queued", "first", count);
            assertThat(Instant.now()).as("the end of the wait for a writer").isAfter(written.plusSeconds(3));
            Files.writeString(file, line.repeat(100), StandardOpenOption.APPEND);
        } finally {
            office.call(List.of("cancel", office.key("ahead"))).expect(0);
            ahead.get();
        }
        assertThat(night.get().path("error").asString(""))
                .containsPattern("orders/a.csv (is still being written|has changed)");
        assertThat(RunningCluster.table(office.publish("first", COUNT), "total"))
                .containsExactly("201");
    }

    private CompletableFuture<JsonNode> submitUntil(String state, String name, String sql) {
        var run = CompletableFuture.supplyAsync(() -> office.submit(name, sql), Thread::startVirtualThread);
        while (office.status(office.key(name))
                .filter(now -> now.path("state").asString().equals(state))
                .isEmpty()) {
            assertThat(run).isNotDone();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return run;
    }

    @Test
    void theCommandSaysWhichFileItWaitsFor() throws IOException {
        Path file = office.write("orders/a.csv", events(0, 10));
        // The wait is bounded whatever the writer's clock says.
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(3600)));
        assertThat(office.run("first", COUNT).expect(0).err()).contains("orders/a.csv, which may still be written");
    }

    private static List<Map<String, String>> expected(String... paths) {
        return Stream.of(paths).map(path -> Map.of("path", path)).toList();
    }
}

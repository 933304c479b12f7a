package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Claim.on;
import static reckon.acceptance.nights.Claim.shipments;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import tools.jackson.databind.JsonNode;

/** Claims that were declared, adopted or forgotten stay so, whatever becomes of their runs and of the ledger. */
@Execution(ExecutionMode.CONCURRENT)
class LastingClaimsTest {
    private static final Layout.Size SIZE = new Layout.Size(1, 2, "600m");
    private static final String UNDECLARED =
            Claim.undeclared("SELECT *, $day AS issued FROM $events").replace("TEMP TABLE", "TABLE");
    private static final String BOTH = UNDECLARED + Claim.IDS.declaration() + Claim.DAY.declaration();
    /** They bill the days 1 to 4. */
    private static final List<String> STANDING = List.of("adopted", "declared", "retired", "corrected");

    private final LocalCluster cluster;
    private final Office office;
    private List<String> wrapper = List.of();
    private int lastDay = 10;

    LastingClaimsTest(@TempDir Path folder) throws IOException {
        cluster = new LocalCluster(folder.resolve("cluster"));
        office = new Office(cluster, folder);
    }

    @AfterEach
    void stop() {
        cluster.storedLayout().ifPresent(_ -> cluster.stop());
    }

    @Test
    void theyOutliveAFailoverARestartAnOlderLedgerAndALostOne(@TempDir Path backup) throws IOException {
        File nodes = cluster.folder().resolve("nodes").toFile();
        LocalCluster.start(cluster.folder(), SIZE, wrapper);
        bill("adopted", UNDECLARED, 1);
        cluster.stop();
        FileUtils.copyDirectory(nodes, backup.toFile());
        LocalCluster.start(cluster.folder(), SIZE, wrapper);
        billTheOthers();
        assertClaimsHold();

        JsonNode leader = office.call(List.of("status", "--json"))
                .json()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("leader").asBoolean(false))
                .findAny()
                .orElseThrow();
        ProcessHandle.of(leader.path("pid").asLong()).orElseThrow().destroyForcibly();
        assertClaimsHold();

        cluster.stop();
        LocalCluster.start(cluster.folder(), SIZE, wrapper);
        assertClaimsHold();

        loseTheLedger();
        FileUtils.copyDirectory(backup.toFile(), nodes);
        recover();
        assertClaimsHold();

        loseTheLedger();
        recover();
        assertClaimsHold();
        assertReleasedKeysAreFree();
    }

    @Test
    void andTheRestoreOfAWarehouseOnS3() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        var bucket = s3.newBucket();
        Object[] january = {"variables", Map.of("month", "2027-01")};
        wrapper = s3.wrapper();
        LocalCluster.start(cluster.folder(), SIZE, bucket.resolve("warehouse").toString(), wrapper);
        bill("adopted", UNDECLARED, 1);
        billTheOthers();
        String month = ChoiceOfKeyTest.MONTH.replace("'$own'", "'$own-months'");
        office.writeCustomers(20, "1.00");
        office.publish("2027-01-04", ChoiceOfKeyTest.NIGHT);
        office.adoptRuns(month, "*", "--skip").expect(0);
        office.publish("first", month, january);
        office.adoptRuns(BOTH, "first*", "--run=$own-2027-01-04*", "--skip").expect(0);

        loseTheLedger();
        for (var object : s3.store().list(bucket.bucket(), bucket.key())) {
            uploadAgainInParts(s3.store(), object.address());
        }
        recover();
        office.assertClaimed(month, january);
        assertClaimsHold();
        assertReleasedKeysAreFree();
    }

    @Test
    void missingOrDamagedOnesStopANightThatNeedsThemByNameUntilTheyAreAdoptedAgain() throws IOException {
        LocalCluster.start(cluster.folder(), SIZE, wrapper);
        bill("first", BOTH, 1);
        var files = FileUtils.listFiles(new File(cluster.warehouse(), ".reckon/claims"), null, true);
        assertThat(files).isNotEmpty();
        for (File file : files) {
            byte[] sound = Files.readAllBytes(file.toPath());
            var written = Files.getLastModifiedTime(file.toPath());
            byte[] damaged = sound.clone();
            damaged[damaged.length / 4] ^= 1;
            Files.setLastModifiedTime(Files.write(file.toPath(), damaged), written);
            assertStoppedByTheLoss();
            Files.delete(file.toPath());
            assertStoppedByTheLoss();
            Files.setLastModifiedTime(Files.write(file.toPath(), sound), written);
        }
        FileUtils.deleteDirectory(new File(cluster.warehouse(), ".reckon/claims"));
        assertStoppedByTheLoss();
        office.adopt(
                        BOTH,
                        "--set=day=2027-01-02",
                        "--run=$own-first",
                        "--index=$own_shipments",
                        "--from=SELECT shipment FROM lines")
                .expect(0);
        office.assertClaimed(BOTH, on(2));
        bill("second", BOTH, 2);
    }

    /** Its input is still the first night's, so its keys lie between the ends of those claims. */
    private void assertStoppedByTheLoss() {
        JsonNode run = office.submit("second", BOTH, on(2));
        assertThat(run.path("error").asString(""))
                .as(run::toString)
                .contains(office.key("first"), "_shipments", "index adopt")
                .doesNotContain("already claimed");
    }

    /** That gives the same bytes another ETag, as tools that restore a backup do. */
    private static void uploadAgainInParts(S3Store store, S3Address object) {
        String bucket = object.bucket();
        String key = object.key();
        var _ = store.call("restore " + object, client -> {
            byte[] bytes =
                    client.getObjectAsBytes(it -> it.bucket(bucket).key(key)).asByteArray();
            String id = client.createMultipartUpload(it -> it.bucket(bucket).key(key))
                    .uploadId();
            String tag = client.uploadPart(
                            it -> it.bucket(bucket).key(key).uploadId(id).partNumber(1), RequestBody.fromBytes(bytes))
                    .eTag();
            CompletedPart part = CompletedPart.builder().partNumber(1).eTag(tag).build();
            return client.completeMultipartUpload(
                    it -> it.bucket(bucket).key(key).uploadId(id).multipartUpload(all -> all.parts(part)));
        });
    }

    private void billTheOthers() {
        office.adoptRuns(BOTH, "adopted").expect(0);
        bill("declared", BOTH, 2);
        bill("retired", BOTH, 3);
        bill("replaced", BOTH, 5);
        bill("corrected", BOTH, 4, "replaces", office.key("replaced"), "again", true);
        bill("forgotten", BOTH, 6);
        office.retire("retired");
        office.retire("adopted");
        for (String index : List.of("$own_days", "$own_shipments")) {
            office.call(List.of("index", "forget", index, "--run", office.key("forgotten")))
                    .expect(0);
        }
    }

    private void assertClaimsHold() {
        for (int day = 1; day <= STANDING.size(); day++) {
            String owner = "by '" + office.key(STANDING.get(day - 1)) + "'";
            deliver(day);
            assertThat(office.refusal("twice", BOTH, on(30))).contains("_shipments", "300 key(s)", owner);
            deliver(30);
            assertThat(office.refusal("twice", BOTH, on(day))).contains("_days", owner);
        }
        assertThat(office.refusal("twice", UNDECLARED, on(30, "again", true))).contains("does not declare");
        lastDay++;
        bill("next-" + lastDay, BOTH, lastDay);
    }

    private void assertReleasedKeysAreFree() {
        bill("released", BOTH, 5);
        bill("forgotten-b", BOTH, 6);
    }

    private void loseTheLedger() throws IOException {
        cluster.stop();
        FileUtils.deleteDirectory(cluster.folder().resolve("nodes").toFile());
    }

    private void recover() throws IOException {
        cluster.startMissing(wrapper);
        office.call(List.of("coordinator", "recover")).expect(0);
        LocalCluster.start(cluster.folder(), SIZE, wrapper);
    }

    private void bill(String name, String sql, int day, Object... fields) {
        deliver(day);
        office.publish(name, sql, on(day, fields));
    }

    private void deliver(int day) {
        office.write("events/a.csv", shipments(1000 * day, 300, day));
    }
}

package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;

@Execution(ExecutionMode.CONCURRENT)
class LocalClusterOnS3Test {
    @Test
    void publishesToTheBucketWhereCompareAndTheReferenceReadIt(@TempDir Path folder) throws IOException {
        Path sql = Files.writeString(folder.resolve("t.sql"), "CREATE TABLE t AS FROM range(3)");
        Path other = Files.writeString(folder.resolve("other.sql"), "CREATE TABLE t AS FROM range(4)");
        Path dir = folder.resolve("cluster");
        try (Network network = Network.open()) {
            Bucket bucket = new Bucket(folder, network, folder.resolve("copies"));
            Map<String, String> store = bucket.environment;
            bucket.server.start();
            try {
                Reckon.call(store, "cluster", "start", "--dir", dir, "--workers=1", "--warehouse", Bucket.WAREHOUSE)
                        .expect(0);
                String output = Reckon.call("run", sql, "--input", folder, "--key", "a b", "--cluster", dir, "--json")
                        .expect(0)
                        .json()
                        .path("output")
                        .asString();
                assertThat(output).startsWith(Bucket.WAREHOUSE + "/");

                Reckon.call("reference", sql, "--input", folder, "--out", folder.resolve("same"))
                        .expect(0);
                Reckon.call("reference", other, "--input", folder, "--out", folder.resolve("other"))
                        .expect(0);
                Reckon.call(store, "compare", folder.resolve("same"), output).expect(0);
                Reckon.call(store, "compare", folder.resolve("other"), output).expect(1);

                String trial = Reckon.call("run", other, "--input", folder, "--dry-run", "--cluster", dir, "--json")
                        .expect(0)
                        .json()
                        .path("key")
                        .asString();
                assertThat(Reckon.call("show", trial, "--cluster", dir)
                                .expect(0)
                                .out())
                        .contains("t: 4", "range(4)");
                assertThat(Reckon.call("diff", "a b", trial, "--cluster", dir)
                                .expect(1)
                                .out())
                        .contains("3 rows alike, 0 removed, 1 added");

                Path later = Files.writeString(
                        folder.resolve("later.sql"), "CREATE TABLE t AS FROM 'published/a*/t/*.parquet'");
                Path again = folder.resolve("again");
                Reckon.call(
                                store,
                                "reference",
                                later,
                                "--input",
                                folder,
                                "--out",
                                again,
                                "--warehouse",
                                Bucket.WAREHOUSE)
                        .expect(0);
                Reckon.call(store, "compare", again, output).expect(0);
                assertThat(Reckon.call(
                                        store,
                                        "reference",
                                        later,
                                        "--input",
                                        folder,
                                        "--out",
                                        again,
                                        "--warehouse",
                                        Bucket.WAREHOUSE + "s")
                                .expect(2)
                                .err())
                        .contains("There is no warehouse at");
            } finally {
                Reckon.call("cluster", "stop", "--dir", dir);
                bucket.server.destroy();
            }
        }
    }
}

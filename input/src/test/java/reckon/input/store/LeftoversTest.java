package reckon.input.store;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;

/** Layouts in which only some files count, in a folder and in a bucket. They are made by hand. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LeftoversTest extends InputFixture {
    private static final String FIRST = "part-00000-tid-41-aa-1-1-c000.csv";
    private static final String SECOND = "part-00000-tid-42-bb-2-1-c000.csv";

    @Parameter
    boolean inBucket;

    private S3Address bucket;

    @BeforeEach
    void makeBucket() throws IOException {
        bucket = inBucket ? LocalS3.shared().newBucket().resolve("night") : null;
    }

    @Test
    void aFolderOfDatabricksIsReadWhileAllOfItsFilesCount() throws IOException {
        put("fees/d=1/" + FIRST, "x");
        assertThat(list("fees/*/*.csv")).as("its marks were vacuumed").hasSize(1);
        put("fees/d=1/_started_41", "");
        assertFails(DATA, () -> list("fees/*/*.csv"), FIRST, "Databricks has not committed");
        put("fees/d=1/_committed_41", "{\"added\":[\"" + FIRST);
        assertFails(DATA, () -> list("fees/*/*.csv"), "_committed_41", "no whole commit");
        put("fees/d=1/_committed_41", "{\"added\":[\"" + FIRST + "\"],\"removed\":[]}");
        put("fees/d=1/_started_40", "");
        assertThat(list("fees/*/*.csv")).containsExactly("fees/d=1/" + FIRST);

        put("fees/d=1/part-00000-tid-41-aa-1-2-c000.csv", "x");
        assertFails(DATA, () -> list("**/*.csv"), "aa-1-2-c000.csv", "Databricks has not committed");
    }

    @Test
    void aFileThatDatabricksHasOverwrittenIsRefusedUnlessItIsNamedInFull() throws IOException {
        put("old.csv", "x");
        put(SECOND, "x");
        put("_committed_42", "{\"added\":[\"" + SECOND + "\"],\"removed\":[\"old.csv\"]}");
        assertFails(DATA, () -> list("*.csv"), "old.csv", "Databricks has removed");
        assertThat(list("part-*.csv")).containsExactly(SECOND);
        assertThat(list("old.csv")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "base_0000005",
                "base_0000005_v0000123",
                "delta_0000006_0000006_0000",
                "delete_delta_0000001_0000004",
                "delta_12_12"
            })
    void aTransactionalTableOfHiveIsRefused(String transaction) throws IOException {
        put("t/d=1/" + transaction + "/000000_0", "x");
        put("t/d=1/000000_0", "x");
        put("u/000000_0", "x");
        for (String glob : List.of("**", "t", "t/*/*", "t/d=1/" + transaction + "/*")) {
            assertFails(DATA, () -> list(glob), "transactional table of Hive", transaction);
        }
        assertThat(list("*/000000_0")).containsExactly("u/000000_0");
    }

    @Test
    void foldersThatAreNamedByDatesAreNoTransactions() throws IOException {
        for (String folder : List.of("base_2027", "base_20270104", "delta_2027_01", "delta_20270104_20270104")) {
            put(folder + "/a.parquet", "x");
        }
        assertThat(list("**")).hasSize(4);
    }

    @Test
    void filesOfDuckLakeAndUnfinishedCopiesAreRefused() throws IOException {
        put("lake/ducklake-0197a3c2-5f1e-7b3a-9c41-2d6e8f0a1b7c.parquet", "x");
        put("up/a.csv._COPYING_", "x");
        assertFails(DATA, () -> list("lake/*.parquet"), "DuckLake");
        assertFails(DATA, () -> list("up/*.csv*"), "a.csv._COPYING_", "Hadoop");
    }

    @Test
    void emptyMarkersOfFoldersAreSkipped() throws IOException {
        put("t/y=1/m=2/000000_0", "x");
        put("t/y=1/m=3_$folder$", "");
        put("t/y=1/m", "");

        assertThat(list("t/**")).containsExactly("t/y=1/m", "t/y=1/m=2/000000_0");

        // Neither a folder nor MinIO can hold an object with a folder's name, as S3 can.
        Listing listing = new Listing(
                new FolderStore(input.root), Glob.allOf(Input.spec("t")).getFirst(), "", new FoundFiles(_ -> {}));
        Map.of("t", 0, "t/y=1", 0, "t/y=1/a.parquet", 9)
                .forEach((path, bytes) -> listing.add(new Store.Entry(path, bytes, 0, "")));
        assertThat(listing.checked(_ -> {}, _ -> new FolderAbove(List.of()), 1, foreign -> {
                    throw foreign.on("");
                }))
                .containsOnlyKeys("t/y=1/a.parquet");
    }

    private void put(String path, String text) throws IOException {
        if (inBucket) {
            LocalS3.shared().store().upload(input.write("upload", text), bucket.resolve(path));
        } else {
            input.write(path, text);
        }
    }

    private List<String> list(String glob) throws IOException {
        Store store = inBucket
                ? new BucketStore(LocalS3.shared().store(), bucket.toString(), false)
                : new FolderStore(input.root);
        return store.list(Glob.allOf(Input.spec(glob)), _ -> {}).stream()
                .map(Store.Entry::path)
                .toList();
    }
}

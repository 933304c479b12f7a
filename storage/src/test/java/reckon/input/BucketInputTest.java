package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.warehouse.Warehouse;

class BucketInputTest extends InputFixture {
    private S3Store s3;
    private S3Address root;

    @BeforeEach
    void connect() throws Exception {
        s3 = LocalS3.shared().store();
        root = LocalS3.shared().newBucket().resolve("night");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "csv.gz"})
    void readsWhatAFolderWouldGiveAndNamesAChangedObject(String format) throws Exception {
        String rows = "SELECT i, md5(i::VARCHAR) AS t, [i] AS list FROM range(%d) t(i)";
        upload(input.copy(rows.formatted(130_000), "d=1/a b+." + format));
        upload(input.copy(rows.formatted(5), "d=2/b." + format));
        s3.upload(input.write("other", "x"), root.resolve("d=2/deeper/c." + format));
        Source source = pin(Input.spec("d=*/*." + format));
        Source local = input.pin(source.spec());
        assertThat(Input.schema(source)).isEqualTo(Input.schema(local));
        Input.assertSameRows(scan(source, "t", "d"), input.scan(local, "t", "d"));
        Input.assertSameRows(scan(source, "list"), input.scan(local, "list"));

        upload(input.copy(rows.formatted(6), "d=2/b." + format));
        assertFails(DATA, () -> scan(source, "i"), "d=2/b." + format, "changed");
    }

    @Test
    void aPublishedSourceHasOnlyTheFilesThatManifestsName() throws Exception {
        S3Address data = new S3Address(root.bucket(), root.key() + ".data/run-1/lines/");
        Path file = input.copy("SELECT 7 AS id", "a.parquet");
        s3.upload(file, new S3Address(data.bucket(), data.key() + "won.parquet"));
        s3.upload(file, new S3Address(data.bucket(), data.key() + "lost.parquet"));
        Receipt receipt = new Receipt(
                "ledger",
                1,
                "run-1",
                "monday",
                "digest",
                false,
                0,
                new TreeMap<>(),
                new TreeMap<>(),
                "{}",
                RunProfile.UNRECORDED,
                Retention.KEPT);
        OutputFile won = new OutputFile("lines", data + "won.parquet", 1, Files.size(file));
        Warehouse.open(root.toString(), s3).publish(new Publication(receipt, List.of(won)));
        Source source =
                pin(new SourceSpec(SourceSpec.Format.PARQUET, List.of("*/lines/*.parquet"), new TreeMap<>(), true));
        assertThat(scan(source)).containsExactly("7");
    }

    private void upload(Path file) throws Exception {
        s3.upload(file, root.resolve(input.root.relativize(file).toString()));
    }

    private Source pin(SourceSpec spec) {
        try (LocalSite site = new LocalSite((address, published) -> new BucketStore(s3, address, published));
                Catalog catalog = Catalog.shared(site, root.toString(), root.toString())) {
            Source source = catalog.pin(spec);
            assertThat(catalog.sample(source))
                    .isNotEmpty()
                    .allMatch(path -> path.toFile().length() > 0);
            return source;
        }
    }

    private List<String> scan(Source source, String... names) {
        Store store = new BucketStore(s3, root.toString(), source.spec().published());
        Selection selection = new Selection(Input.columns(source, names), List.of());
        return Input.rows(new Scanner(store, source, Input.pieces(source), selection, input.queries, true));
    }
}

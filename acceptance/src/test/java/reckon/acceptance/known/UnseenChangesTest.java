package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import reckon.acceptance.nights.FlippedBits;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.InputFiles;
import reckon.input.site.LocalSite;
import reckon.input.store.BucketStore;
import reckon.parquet.Checksums;
import reckon.plan.Format;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.night.InputRecord;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Changes in bytes of which nobody has kept a checksum that a run could use. */
class UnseenChangesTest {
    private static final Path OLD_FILE =
            Path.of("src/test/resources/reckon/acceptance/known/published-by-0.9.0.parquet");

    @Test
    void aScanDoesNotRelyOnThePageChecksumsOfAnEarlierRelease() throws IOException {
        byte[] bytes = Files.readAllBytes(OLD_FILE);
        FlippedBits.assertNoneChangesAScan(bytes, 1);
        assertThatThrownBy(() -> FlippedBits.assertNoneChangesAScan(bytes, 2)).isInstanceOf(AssertionError.class);
        assertThat(Checksums.coverEveryPage(bytes)).isFalse();
    }

    @Test
    void anEqualObjectWithAnotherOpaqueETagPassesForTheSame() throws Exception {
        S3Store s3 = LocalS3.shared().store();
        S3Address night = LocalS3.shared().newBucket().resolve("night");
        s3.upload(OLD_FILE, night.resolve("a.parquet"));
        try (LocalSite bucket = new LocalSite((address, _) -> new BucketStore(s3, address, false));
                Catalog catalog = Catalog.shared(bucket, night.toString(), "")) {
            Source now = catalog.pin(new SourceSpec.Files(Format.PARQUET, List.of("a.parquet"), new TreeMap<>()));
            Function<String, Optional<InputFiles.Difference>> differenceFrom = etag -> new InputFiles(
                            night.toString(), bucket, new TreeMap<>())
                    .differenceFrom(
                            new InputRecord(
                                    night.toString(),
                                    List.of(new InputRecord.File(
                                            "a.parquet", now.files().getFirst().bytes(), etag, List.of()))),
                            InputRecord.pinnedFiles(List.of(now)));
            assertThat(differenceFrom.apply(DigestUtils.md5Hex(Files.readAllBytes(OLD_FILE))))
                    .isEmpty();
            Optional<InputFiles.Difference> found = differenceFrom.apply("opaque");
            assertThat(found.stream()).noneMatch(InputFiles.Difference::isCertain);
            ExpectedToFail.because(
                    "such an ETag says nothing of the bytes that the run did not read",
                    () -> assertThat(found).isEmpty());
        }
    }
}

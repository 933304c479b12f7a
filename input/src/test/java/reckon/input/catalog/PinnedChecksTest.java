package reckon.input.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.facts.VerifiedChecksums;
import reckon.input.scan.Scanner;
import reckon.input.store.FolderStore;
import reckon.input.store.Stamps;
import reckon.input.store.Store;
import reckon.plan.ExpectedFile;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.night.InputRecord;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** A check judges the version that the run has pinned. */
class PinnedChecksTest extends InputFixture {
    private static final String RIGHT = "id\n2\n";

    private InputFiles files() {
        return new InputFiles(input.root.toString(), input.site, new TreeMap<>());
    }

    @Test
    void theChecksumOfACorrectionDoesNotCountForTheFileThatWasPinned() throws IOException {
        input.write("a.csv", "id\n1\n");
        List<Source> wrong = List.of(input.pin("*.csv"));
        input.write("a.csv", RIGHT);
        List<ExpectedFile> list = List.of(new ExpectedFile("a.csv", null, DigestUtils.sha256Hex(RIGHT)));
        assertFails(DATA, () -> new Delivery(files(), list).requireAsListed(wrong, Map.of()), "a.csv has changed");
        assertThat(new Delivery(files(), list).faultsSoFar(wrong, Map.of())).isEmpty();
    }

    @Test
    void norDoesOneThatAnotherAdmissionHasVerified() throws IOException {
        input.write("a.csv", "id\n1\n");
        Source.PinnedFile wrong = input.pin("*.csv").files().getFirst();
        input.write("a.csv", RIGHT);
        Source.PinnedFile right = input.pin("*.csv").files().getFirst();
        String root = input.root.toString();
        String stamp = new FolderStore(input.root).stamp(new Store.Entry("a.csv", 0, 0, ""));
        while (!Stamps.vouchesFrom(Instant.now(), root, stamp)) {
            LockSupport.parkNanos(10_000_000);
        }
        Shelf shelf = new MemoryShelves().shelf(Scope.of("", "UTC"));
        String checksum = DigestUtils.sha256Hex(RIGHT);
        VerifiedChecksums other = new VerifiedChecksums(shelf, root);
        assertThat(other.has(right, checksum)).isFalse();
        other.confirm("a.csv", "");
        other.keep();
        assertThat(new VerifiedChecksums(shelf, root).has(right, checksum)).isTrue();
        assertThat(new VerifiedChecksums(shelf, root).has(wrong, checksum)).isFalse();
    }

    @Test
    void theRecordHasEveryByteOfAFileOfWhichACheckpointHashedOneColumn() throws IOException {
        Path file = input.copy(
                "SELECT hash(i) AS a, hash(i, 1) AS b FROM range(100000) t(i)",
                "a.parquet",
                "COMPRESSION uncompressed");
        Source source = input.pin("a.parquet");
        String root = input.root.toString();
        Scanner narrow = Scanner.open(
                root, source, Input.pieces(source), Input.columns(source, "a"), List.of(), input.queries, true);
        narrow.hashOnlyWhatItDecodes();
        assertThat(Input.rows(narrow)).hasSize(100_000);
        List<Scanned> scans = List.of(narrow.scanned(0).storedFor(0));
        InputRecord record = files().completed(InputRecord.of(root, List.of(source), scans), List.of(source), scans);

        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, bytes);
        assertThat(files().changedSince(record, InputRecord.pinnedFiles(List.of(source))))
                .isEmpty();
        bytes[bytes.length * 3 / 4] ^= 1;
        Files.write(file, bytes);
        assertThat(files().changedSince(record, InputRecord.pinnedFiles(List.of(source))))
                .contains("a.parquet");
    }
}

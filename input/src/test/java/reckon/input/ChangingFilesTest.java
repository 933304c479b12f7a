package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.TRANSIENT;
import static reckon.plan.ReckonException.Kind.UNREADABLE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.InputFiles;
import reckon.input.delivery.PinnedCopies;
import reckon.input.pin.PublishedFile;
import reckon.input.scan.Scanner;
import reckon.input.scan.Selection;
import reckon.input.scan.Vouchers;
import reckon.input.site.InputRoots;
import reckon.input.store.FolderFile;
import reckon.input.store.FolderStore;
import reckon.input.store.OpenFile;
import reckon.input.store.ReadHash;
import reckon.input.store.Store;
import reckon.parquet.Footer;
import reckon.plan.FileRead;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.InputRecord;

class ChangingFilesTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aFileAddedLaterIsLeftOutAndOneRewrittenOrDeletedIsNamed(String format) throws Exception {
        Path file = input.copy("SELECT 1 AS a", "a." + format);
        FileTime written = Files.getLastModifiedTime(file);
        Source source = input.pin("*." + format);
        input.copy("SELECT 2 AS a", "b." + format);
        assertThat(input.scan(source)).containsExactly("1");

        Files.setLastModifiedTime(input.copy("SELECT 3 AS a", "a." + format), written);
        assertThat(Files.size(file)).isEqualTo(source.files().getFirst().bytes());
        assertFails(DATA, () -> input.scan(source), "a." + format + " has changed");

        Files.delete(file);
        assertFails(UNREADABLE, () -> input.scan(source), "a." + format + " is missing");
        Source.PinnedFile one = source.files().getFirst();
        one = new Source.PinnedFile(one.path(), one.bytes(), one.fingerprint(), 1, 1, List.of("m1", "m2"));
        Source copied = new Source(source.spec(), source.fields(), List.of(one), source.pinning());
        assertFails(UNREADABLE, () -> input.scan(copied), "a." + format + " is missing");
    }

    @Test
    void aRewriteThatTheFingerprintCannotSeeIsNoticedByItsTime() throws Exception {
        String text = "a\n" + "1\n".repeat(500_000);
        Path file = input.write("a.csv", text);
        Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis() - 5000));
        Source source = input.pin("a.csv");
        try (Scanner running = Scanner.open(
                input.root.toString(),
                source,
                Input.pieces(source),
                Input.columns(source),
                List.of(),
                input.queries,
                true)) {
            assertThat(running.next()).isNotNull();
            input.write("a.csv", text.substring(0, 100_000) + "2" + text.substring(100_001));
            assertFails(DATA, running::next, "a.csv has changed");
        }
        assertFails(DATA, () -> input.scan(source), "a.csv has changed");
    }

    @Test
    void aCorrectedValueInASmallParquetFileMakesItAnotherFile() throws Exception {
        Path file = input.copy("FROM (VALUES (1), (5), (9)) t(rate)", "rates.parquet", "COMPRESSION uncompressed");
        byte[] footer = footerOf(file);
        FileTime written = Files.getLastModifiedTime(file);
        Source before = input.pin("rates.parquet");

        input.copy("FROM (VALUES (1), (6), (9)) t(rate)", "rates.parquet", "COMPRESSION uncompressed");
        Files.setLastModifiedTime(file, written);
        assertThat(footerOf(file)).isEqualTo(footer);
        assertThat(input.pin("rates.parquet").files()).isNotEqualTo(before.files());
        assertFails(DATA, () -> input.scan(before), "rates.parquet has changed");
    }

    private byte[] footerOf(Path file) throws IOException {
        try (OpenFile open = new FolderFile(file, new Store.Entry("", Files.size(file), Long.MAX_VALUE, ""))) {
            return Footer.bytesOf(open);
        }
    }

    @Test
    void aWarehouseThatCannotBeExaminedIsNotTakenForAnEmptyOne() throws Exception {
        SourceSpec billed = SourceSpec.inWarehouse(
                List.of("monday/lines/*.parquet"), new TreeMap<>(Map.of("columns", "{id: 'BIGINT'}")));
        var file = new PublishedFile(
                "monday", "monday/lines/0.parquet", new OutputFile("lines", "monday/lines/0.parquet", 1, 1));
        Files.createSymbolicLink(input.root.resolve("monday"), input.root.resolve("monday"));
        try (Catalog catalog = Catalog.shared(input.site, "", input.root.toString())) {
            catalog.show((_, _) -> List.of(file));
            assertFails(TRANSIENT, () -> catalog.pin(billed), "Cannot read", "monday");
        }
    }

    @Test
    void noRowsAddNothingAndNoBytesOfParquetAreReported() throws Exception {
        input.copy("SELECT 'x' AS other, true AS a WHERE false", "a.parquet");
        assertThat(input.scan(input.assertReadsAsStock("a.parquet"))).isEmpty();
        input.copy("SELECT 1 AS a", "b.parquet");
        assertThat(input.scan(input.pin("*.parquet"))).containsExactly("1");
        input.write("c.parquet", "");
        assertFails(DATA, () -> input.pin("*.parquet"), "c.parquet", "0 bytes");
        input.write("c.parquet", "PAR1 and then the upload broke off");
        assertFails(DATA, () -> input.pin("*.parquet"), "c.parquet", "cut short");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv", "csv.gz"})
    void noFailedReadOrCloseIsSwallowed(String format) throws Exception {
        input.copy("SELECT i, 'x' || i AS t FROM range(100) t(i)", "a." + format);
        Source source = input.pin("a." + format);
        AtomicInteger calls = new AtomicInteger();
        assertThat(scanFailingAt(source, calls, -1)).isEqualTo(input.scan(source));
        assertThat(calls.get()).isGreaterThan(3);
        for (int failing = 0; failing < calls.get(); failing++) {
            int at = failing;
            assertFails(TRANSIENT, () -> scanFailingAt(source, new AtomicInteger(), at), "a." + format, "disk gone");
        }
    }

    private List<String> scanFailingAt(Source source, AtomicInteger calls, int failing) {
        Store folder = new FolderStore(input.root);
        Store store = (Store) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, (_, asked, open) -> {
                    if (!asked.getName().equals("open")) {
                        return asked.invoke(folder, open);
                    }
                    OpenFile file = folder.open((Store.Entry) open[0]);
                    return Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {OpenFile.class}, (_, method, arguments) -> {
                                if (method.getName().matches("read|close|checkUnchanged")
                                        && calls.getAndIncrement() == failing) {
                                    throw new UncheckedIOException(new IOException("disk gone"));
                                }
                                try {
                                    return method.invoke(file, arguments);
                                } catch (InvocationTargetException e) {
                                    throw e.getCause();
                                }
                            });
                });
        return Input.rows(new Scanner(
                store,
                source,
                Input.pieces(source),
                new Selection(Input.columns(source), List.of()),
                input.queries,
                true));
    }

    @Test
    void anOlderVersionOfALargeFileIsNoticedAndATouchOfASmallOneIsNone() throws Exception {
        Path large = input.write("a.csv", "a\n" + "1\n".repeat(500_000));
        Path small = input.write("b.csv", "a\n1\n");
        Source first = input.pin("a.csv");
        Source second = input.pin("b.csv");
        Files.setLastModifiedTime(large, FileTime.fromMillis(1_000));
        Files.setLastModifiedTime(small, FileTime.fromMillis(System.currentTimeMillis() + 5_000));
        assertFails(DATA, () -> input.scan(first), "a.csv has changed");
        assertThat(input.scan(second)).containsExactly("1");
        assertThat(input.scan(PinnedCopies.withAnyCopy(first))).hasSize(500_000);
    }

    @Test
    void versionsWithOneSizeAndTimeAreToldApartByTheirBytes() throws Exception {
        String text = "a\n" + "1\n".repeat(500_000);
        Path file = input.write("a.csv", text);
        Source source = input.pin("a.csv");
        Scanned before = scanned(source, () -> {});
        swap(file, text);
        assertThat(PinnedCopies.haveEqualStamps(List.of(source), List.of(input.pin("a.csv"))))
                .isFalse();
        assertThat(PinnedCopies.haveEqualStamps(List.of(input.pin("a.csv")), List.of(input.pin("a.csv"))))
                .isTrue();
        assertThat(mixed(source, before, scanned(source, () -> {}))).isEmpty();
        Scanned during = scanned(source, () -> swap(file, text.substring(0, 100_000) + "2" + text.substring(100_001)));
        assertThat(mixed(source, during)).contains("a.csv");
        assertThat(mixed(source, before, scanned(source, () -> {}))).contains("a.csv");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatWasNotPinnedIsReadOnlyIfItHasTheBytesOfItsVoucher(boolean fromAScan) throws Exception {
        String text = "a\n" + "1\n".repeat(500_000);
        Path file = input.write("a.csv", text);
        Source source = input.pin("a.csv");
        var vouchers = new Vouchers(InputRoots.anywhere(), input.root.toString());
        List<Integer> files = List.of(0);
        List<FileRead> voucher = fromAScan ? scanned(source, () -> {}).reads() : vouchers.issue(source, files);

        // It has the size, the fingerprint and the time that were pinned.
        swap(file, text.substring(0, 100_000) + "2" + text.substring(100_001));
        assertFails(UNREADABLE, () -> vouchers.accept(source, files, voucher), "a.csv differs");

        swap(file, text);
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
        assertFails(UNREADABLE, () -> vouchers.issue(source, files), "a.csv differs");
        assertFails(UNREADABLE, () -> vouchers.accept(source, files, List.of()), "No pinned copy");
        Vouchers.Accepted accepted = vouchers.accept(source, files, voucher);
        FileRead read = scanned(accepted.source(), () -> {}).reads().getFirst();
        assertThat(accepted.asPinned(read).stamp()).isEqualTo(voucher.getFirst().stamp());

        swap(file, text);
        FileRead afterAChange = scanned(accepted.source(), () -> {}).reads().getFirst();
        assertFails(UNREADABLE, () -> accepted.asPinned(afterAChange), "a.csv has changed");
    }

    @Test
    void aVoucherDoesNotCoverBytesThatWereNotRead() throws Exception {
        input.write("a.csv", "a\n" + "1\n".repeat(500_000));
        Source source = input.pin("a.csv");
        FileRead whole = scanned(source, () -> {}).reads().getFirst();
        var header = new ReadHash(source.files().getFirst().bytes());
        header.add(0, ByteBuffer.wrap(new byte[] {'a', '\n'}));
        Vouchers.Accepted accepted = new Vouchers(InputRoots.anywhere(), input.root.toString())
                .accept(source, List.of(0), List.of(header.result("a.csv", whole.stamp())));
        assertFails(UNREADABLE, () -> accepted.asPinned(whole), "More was read of a.csv");
    }

    private void swap(Path file, String text) throws IOException {
        Path other = Files.setLastModifiedTime(input.write("other", text), Files.getLastModifiedTime(file));
        Files.move(other, file, StandardCopyOption.REPLACE_EXISTING);
    }

    private Scanned scanned(Source source, IORunnable meanwhile) throws IOException {
        Scanner scanner = Scanner.open(
                input.root.toString(),
                source,
                Input.pieces(source),
                Input.columns(source),
                List.of(),
                input.queries,
                true);
        assertThat(scanner.next()).isNotNull();
        meanwhile.run();
        assertThat(Input.rows(scanner)).isNotEmpty();
        return scanner.scanned(0);
    }

    private Optional<String> mixed(Source source, Scanned... scans) {
        String root = input.root.toString();
        return new InputFiles(root, input.site, new TreeMap<>())
                .mixedIn(
                        InputRecord.of(root, List.of(source), List.of(scans)),
                        InputRecord.pinnedFiles(List.of(source)));
    }
}

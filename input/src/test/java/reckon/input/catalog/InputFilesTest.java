package reckon.input.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.scan.Scanner;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.store.Store;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.night.InputRecord;

/** The machines a and b each have a copy of one file of two row groups. */
class InputFilesTest {
    private static final String ROWS =
            "SELECT CASE i WHEN 10000 THEN '%s' WHEN 30000 THEN '%s' ELSE i %% 9 || '-' || i END AS amount FROM range(40960) t(i)";

    private final List<Inspection> asked = new ArrayList<>();
    private final SortedMap<String, RemoteSite> machines = new TreeMap<>();
    private final Set<String> broken = new HashSet<>();
    private final Set<String> paused = new HashSet<>();
    private final LocalSite site = new LocalSite(this::storeAt);
    private Input input;
    private InputFiles files;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException, SQLException {
        input = new Input(folder);
        for (String name : List.of("a", "b")) {
            machines.put(name, new Machine(input.root.resolve(name).toString()));
            write(name, "51.11", "52.11");
        }
        files = new InputFiles("/night", input.site, machines);
    }

    @AfterEach
    void close() throws Exception {
        site.close();
        input.close();
    }

    @Test
    void partsOfTwoCopiesPassOnlyIfOneCopyHasThemAll() throws IOException {
        assertThat(mixed(read("a", "b"))).isEmpty();
        write("b", "51.99", "52.99");
        assertThat(mixed(read("b", "b"))).isEmpty();
        assertThat(mixed(read("b", "a"))).contains("x.parquet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void theCopyOfWhichMostWasReadIsComparedWithTheRest(String most) {
        assertThat(mixed(read("a", "b").and(read(most, most)))).isEmpty();
        assertThat(asked)
                .filteredOn(Inspection::mayRead)
                .extracting(Inspection::root)
                .containsExactly(input.root.resolve(most).toString());
    }

    @Test
    void nothingIsReadAgainUnlessItMayHaveChanged() throws IOException {
        InputRecord record = read("a", "a");
        assertThat(mixed(record)).isEmpty();
        assertThat(changed(record)).isEmpty();
        assertThat(asked).isNotEmpty().noneMatch(Inspection::mayRead);

        write("a", "51.11", "52.11");
        assertThat(changed(record)).isEmpty();
        write("a", "51.11", "52.99");
        write("b", "51.11", "52.99");
        assertThat(changed(record)).contains("x.parquet");
    }

    @Test
    void aCsvFileThatHasGrownSinceItWasReadHoldsTheCommitBack() throws IOException {
        Path file = Files.setLastModifiedTime(input.write("a.csv", "id\n1\n"), FileTime.fromMillis(1_000));
        List<Source> sources = List.of(input.pin("a.csv"));
        Delivery delivery = new Delivery(new InputFiles(input.root.toString(), input.site, new TreeMap<>()), List.of());
        delivery.requireFinished(sources);
        Files.writeString(file, "2\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> delivery.requireFinished(sources))
                .hasMessageContaining("a.csv is still being written: it went from 5 to 7 bytes");
    }

    @Test
    void eachCopyMustHaveATimeThatWasPinned() throws IOException {
        Files.setLastModifiedTime(input.root.resolve("a/x.parquet"), FileTime.fromMillis(5_000));
        Source source = pin();
        assertThat(mixed(read(source, "a", "b"))).isEmpty();
        Files.setLastModifiedTime(input.root.resolve("b/x.parquet"), FileTime.fromMillis(6_000));
        assertThatThrownBy(() -> read(source, "a", "b")).hasMessageContaining("x.parquet has changed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void anUnreadableCopyGivesWayToAnother(String bad) throws IOException {
        InputRecord record = read("a", "b");
        SortedMap<String, Source.PinnedFile> pinned = InputRecord.pinnedFiles(List.of(pin()));
        broken.add(input.root.resolve(bad).toString());
        assertThat(files.mixedIn(record, pinned)).isEmpty();
        assertThat(pin().files().getFirst().holders()).hasSize(1).doesNotContain(bad);
        List.of("a", "b").forEach(name -> broken.add(input.root.resolve(name).toString()));
        assertThatThrownBy(this::pin).hasMessageContainingAll("On a", "x.parquet", "disk gone");
    }

    @Test
    void aCsvFileOfWhichNoHolderAnswersMayHaveGrown() throws IOException {
        input.write("a/x.csv", "id\n1\n");
        try (Catalog catalog = Catalog.onMachines(machines, 1, input.site, "/night", "/warehouse")) {
            List<Source> sources = List.of(catalog.pin(Input.spec("x.csv")));
            new Delivery(files, List.of()).requireFinished(sources);
            machines.remove("a");
            input.write("b/x.csv", "id\n1\n");
            assertThatThrownBy(() -> new Delivery(files, List.of()).requireFinished(sources))
                    .as("though a copy that was not pinned has the size")
                    .hasMessageContaining("No machine with x.csv")
                    .hasCauseInstanceOf(SpreadSite.Silence.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aCopyAtRestDoesNotSpeakForOneThatIsBeingWritten(String writer) throws IOException {
        List<Source> sources = csvOnBoth();
        Delivery delivery = new Delivery(files, List.of());
        try (var out = Files.newOutputStream(input.root.resolve(writer + "/x.csv"), StandardOpenOption.APPEND)) {
            assertThatThrownBy(() -> delivery.awaitWriters(sources, _ -> {})).hasMessageContaining("open for writing");
            assertThatThrownBy(() -> delivery.requireFinished(sources)).hasMessageContaining("open for writing");
            out.write('2');
        }
        assertThatThrownBy(() -> delivery.requireFinished(sources)).hasMessageContaining("went from 5 to 6 bytes");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 240})
    void aFileThatGrowsIsNoticedThoughItsServersClockIsBehind(int seconds) throws IOException {
        Files.setLastModifiedTime(
                input.write("a/x.csv", "id\n1\n"), FileTime.from(Instant.now().minusSeconds(seconds)));
        try (Catalog catalog = Catalog.onMachines(machines, 1, input.site, "/night", "/warehouse")) {
            List<Source> sources = List.of(catalog.pin(Input.spec("x.csv")));
            Consumer<String> append = _ -> assertDoesNotThrow(() -> input.write("a/x.csv", "id\n1\n2\n"));
            assertThatThrownBy(() -> new Delivery(files, List.of()).awaitWriters(sources, append))
                    .hasMessageContaining("went from 5 to 7 bytes");
        }
    }

    @Test
    void theLookForWritersDoesNotWaitForAPausedMachine() throws IOException {
        List<Source> sources = csvOnBoth();
        paused.add(input.root.resolve("a").toString());
        new Delivery(files, List.of()).requireFinished(sources);
        assertThat(asked).hasSize(2);
    }

    private List<Source> csvOnBoth() throws IOException {
        for (String machine : machines.keySet()) {
            Files.setLastModifiedTime(input.write(machine + "/x.csv", "id\n1\n"), FileTime.fromMillis(1_000));
        }
        try (Catalog catalog = Catalog.onMachines(machines, 1, input.site, "/night", "/warehouse")) {
            return List.of(catalog.pin(Input.spec("x.csv")));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.CSV",
                "b.csv.gz",
                "b.csv/part-00000",
                "late/b.csv",
                "b.parquet",
                "late/b.json",
                "b.dat",
                "south"
            })
    void aListedFileOfDataThatNoSourceReadsIsNoMarker(String unread) throws IOException {
        List<String> names = List.of("a.csv", unread, "_DONE", "c.csv/_SUCCESS", "README.txt", "ready.flag");
        for (String name : names) {
            input.write(name, name.equals("ready.flag") ? "" : "id\n1\n");
        }
        Delivery delivery = new Delivery(
                new InputFiles(input.root.toString(), input.site, new TreeMap<>()),
                names.stream().map(name -> new ExpectedFile(name, null)).toList());
        delivery.foresee(List.of(Input.spec("*.csv")));
        assertThatThrownBy(() -> delivery.requireAllRead(List.of(input.pin("*.csv"))))
                .hasMessageContaining(unread + " would not be read")
                .hasMessageNotContainingAny("_DONE", "_SUCCESS", "README", "ready.flag");
    }

    private Store storeAt(String root, boolean published) {
        Store folder = Store.at(root, published);
        return (Store) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open") && broken.contains(root)) {
                        throw new UncheckedIOException(new IOException("disk gone"));
                    }
                    return method.invoke(folder, arguments);
                });
    }

    private void write(String machine, String first, String second) throws IOException {
        input.copy(
                ROWS.formatted(first, second),
                machine + "/x.parquet",
                "COMPRESSION uncompressed",
                "ROW_GROUP_SIZE 20480");
    }

    private Source pin() {
        try (Catalog catalog = Catalog.onMachines(machines, 1, input.site, "/night", "/warehouse")) {
            return catalog.pin(Input.spec("x.parquet"));
        }
    }

    /** Each row group on the machine of its turn. */
    private InputRecord read(String... readers) {
        return read(pin(), readers);
    }

    private InputRecord read(Source source, String... readers) {
        List<Scanned> scans = new ArrayList<>();
        for (int piece = 0; piece < readers.length; piece++) {
            Scanner scanner = Scanner.open(
                    input.root.resolve(readers[piece]).toString(),
                    source,
                    List.of(new Split(0, piece, piece + 1)),
                    Input.columns(source),
                    List.of(),
                    input.queries,
                    true);
            assertThat(Input.rows(scanner)).hasSize(20480);
            scans.add(scanner.scanned(0));
        }
        return InputRecord.of("/night", List.of(source), scans);
    }

    private Optional<String> mixed(InputRecord record) {
        return files.mixedIn(record, InputRecord.pinnedFiles(List.of(pin())));
    }

    private Optional<String> changed(InputRecord record) {
        return files.changedSince(record, InputRecord.pinnedFiles(List.of(pin())));
    }

    private final class Machine implements RemoteSite {
        private final String root;

        Machine(String root) {
            this.root = root;
        }

        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return answer(List.of(
                    site.survey(new SurveyRequest(root, requests.getFirst().spec()))));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            asked.add(new Inspection(root, inspection.files(), inspection.mayRead()));
            if (paused.contains(root)) {
                return new CompletableFuture<>();
            }
            return answer(site.inspect(new Inspection(root, inspection.files(), inspection.mayRead())));
        }

        @Override
        public boolean sendsHeartbeats() {
            return !paused.contains(root);
        }

        private static <T> CompletableFuture<Optional<T>> answer(T value) {
            return CompletableFuture.completedFuture(Optional.of(value));
        }
    }

    @Test
    void aFileThatIsOpenForWritingIsNotFinishedUnlessItsSizeIsListed() throws IOException {
        Path file = input.write("a.csv", "id\n1\n");
        List<Source> sources = List.of(input.pin("a.csv"));
        InputFiles shared = new InputFiles(input.root.toString(), input.site, new TreeMap<>());
        try (var _ = Files.newInputStream(file)) {
            try (var _ = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                assertThatThrownBy(() -> new Delivery(shared, List.of()).requireFinished(sources))
                        .hasMessageContainingAll("a.csv", "open for writing");
                new Delivery(shared, List.of(new ExpectedFile("a.csv", 5L))).requireFinished(sources);
            }
            new Delivery(shared, List.of()).requireFinished(sources);
        }
    }

    @Test
    void aChangeInAnUnreadColumnOfALargeSourceIsOtherInput() throws IOException {
        Path file = input.copy(
                "SELECT i, 'note ' || i AS note FROM range(100000) t(i)",
                "x.parquet",
                "COMPRESSION uncompressed",
                "ROW_GROUP_SIZE 20480");
        Source small = input.pin("x.parquet");
        Source source = new Source(
                small.spec(),
                Lists.map(small.fields(), field -> new Source.Field(field.name(), field.type(), 1L << 40)),
                small.files(),
                small.pinning());
        String root = input.root.toString();
        Scanner scan = Scanner.open(
                root, source, Input.pieces(source), Input.columns(source, "i"), List.of(), input.queries, true);
        assertThat(Input.rows(scan)).hasSize(100_000);
        InputRecord record = InputRecord.of(root, List.of(source), List.of(scan.scanned(0)));
        InputFiles shared = new InputFiles(root, input.site, new TreeMap<>());
        String bytes = Files.readString(file, ISO_8859_1);
        for (String note : List.of("note 54321", "note 54320")) {
            Files.delete(file);
            Files.writeString(file, bytes.replace("note 54321", note), ISO_8859_1);
            assertThat(shared.changedSince(record, InputRecord.pinnedFiles(List.of(input.pin("x.parquet"))))
                            .isPresent())
                    .isEqualTo(note.endsWith("0"));
        }
    }
}

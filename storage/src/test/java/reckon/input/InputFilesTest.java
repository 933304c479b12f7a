package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.InputSite.Sample;
import reckon.input.InputSite.SampleRequest;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyRequest;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Scanned;

/** The machines a and b each have a copy of one file of two row groups. */
class InputFilesTest {
    private static final String ROWS =
            "SELECT CASE i WHEN 10000 THEN '%s' WHEN 30000 THEN '%s' ELSE i %% 9 || '-' || i END AS amount FROM range(40960) t(i)";

    private final List<Inspection> asked = new ArrayList<>();
    private final SortedMap<String, RemoteSite> machines = new TreeMap<>();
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
        input.close();
    }

    @Test
    void partsOfTwoCopiesPassOnlyIfOneCopyHasThemAll() throws IOException {
        assertThat(mixed(read("a", "b"))).isEmpty();
        write("b", "51.99", "52.99");
        assertThat(mixed(read("b", "b"))).isEmpty();
        assertThat(mixed(read("b", "a"))).contains("x.parquet");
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
        Path file = input.write("a.csv", "id\n1\n");
        List<Source> sources = List.of(input.pin("a.csv"));
        Delivery delivery = new Delivery(new InputFiles(input.root.toString(), input.site, new TreeMap<>()), List.of());
        delivery.requireFinished(sources, System.currentTimeMillis());
        Files.writeString(file, "2\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> delivery.requireFinished(sources, System.currentTimeMillis()))
                .hasMessageContaining("a.csv is still being written: it went from 5 to 7 bytes");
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
        Source source = pin();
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
            return answer(List.of(input.site.survey(
                    new SurveyRequest(root, requests.getFirst().spec()))));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            asked.add(inspection);
            return answer(input.site.inspect(new Inspection(root, inspection.files(), inspection.mayRead())));
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }

        private static <T> CompletableFuture<Optional<T>> answer(T value) {
            return CompletableFuture.completedFuture(Optional.of(value));
        }
    }
}

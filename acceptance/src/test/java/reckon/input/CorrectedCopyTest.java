package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.columns.Batches;
import reckon.coordinator.records.InputVersions;
import reckon.duck.Database;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.Pins;
import reckon.input.scan.Scanner;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.plan.Column;
import reckon.plan.ExpectedFile;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.sql.database.Databases;

/** A large file on a worker's own disk is rewritten between its checksum and its scan, with the same size and time. */
class CorrectedCopyTest {
    /** The six lies where no fingerprint looks. */
    private static final String SENT = "kg\n" + "1\n".repeat(20_000) + "6\n" + "1\n".repeat(200_000);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"5, true, true", "5, false, true", "6, true, true", "6, false, true", "5, true, false", "6, true, false"
    })
    void theRunFailsUnlessItHasTheSameBytes(char rewritten, boolean isExpected, boolean isAtRest) throws IOException {
        String root = folder.toString();
        write(SENT);
        String checksum = DigestUtils.sha256Hex(SENT);
        List<ExpectedFile> list = isExpected ? List.of(new ExpectedFile("a.csv", null, checksum)) : List.of();
        Files.writeString(folder.resolve("a.csv.sha256"), isExpected ? "" : checksum);
        try (LocalSite site = new LocalSite();
                Database duck = Database.open(Databases.Settings.reading(Scanner.readableFolders(root)))) {
            SortedMap<String, RemoteSite> machines = new TreeMap<>(Map.of("kiel", new Machine(site)));
            InputFiles files = new InputFiles(root, site, machines);
            Source source;
            try (Catalog catalog = Catalog.onMachines(machines, 1, site, root, "")) {
                List<Source> pinned =
                        List.of(catalog.pin(new SourceSpec.Files(Format.CSV, List.of("a.csv"), new TreeMap<>())));
                // The stamp of a file that has just been written vouches for nothing.
                do {
                    Delivery delivery = new Delivery(files, list);
                    delivery.requireAsListed(pinned, catalog.checksumsBeside(pinned));
                    source = delivery.withComparedCopies(new Pipeline(pinned, List.of(), 0, List.of(), List.of()))
                            .sources()
                            .getFirst();
                } while (isAtRest
                        && Objects.requireNonNull(Pins.comparedIn(source).get("a.csv"))
                                .stamps()
                                .isEmpty());
            }
            List<Source> sources = List.of(source);

            if (isAtRest) {
                // An untouched copy needs no machine at the commit.
                InputFiles away = new InputFiles(root, site, new TreeMap<>(Map.of("ulm", new Machine(site))));
                var _ = InputVersions.recordOf(away, sources, list, List.of(scan(source, duck)));
            }

            write(SENT.replace('6', rewritten));
            List<Scanned> scans = List.of(scan(source, duck));
            Throwable failure = catchThrowable(() -> InputVersions.recordOf(files, sources, list, scans));
            if (rewritten == '6') {
                assertThat(failure).isNull();
            } else {
                assertThat(failure).hasMessageContaining("a.csv has changed");
            }
        }
    }

    private Scanned scan(Source source, Database duck) {
        List<Column> columns = source.columns();
        try (Scanner rows =
                Scanner.open(folder.toString(), source, List.of(new Split(0, 0, 1)), columns, List.of(), duck, true)) {
            assertThat(Batches.collect(rows, Lists.map(columns, Column::type)).rows())
                    .isEqualTo(220_001);
            return rows.scanned(0);
        }
    }

    private void write(String text) throws IOException {
        Files.setLastModifiedTime(Files.writeString(folder.resolve("a.csv"), text), FileTime.fromMillis(1_000_000));
    }

    private record Machine(LocalSite site) implements RemoteSite {
        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return CompletableFuture.completedFuture(Optional.of(Lists.map(requests, site::survey)));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            return CompletableFuture.completedFuture(Optional.of(site.sample(request)));
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            return CompletableFuture.completedFuture(Optional.of(site.inspect(inspection)));
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }
    }
}

package reckon.input.site;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.catalog.Catalog;
import reckon.input.catalog.Disputes;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

@Timeout(30)
class MachinesTest extends InputFixture {
    private static final SourceSpec ALL = Input.spec("*.parquet");
    private static final SourceSpec ONLY_Y = Input.spec("y.parquet");
    private static final long PAUSED_MILLIS = 600_000;
    private static final long SLOW_MILLIS = 3_000;

    private final SortedMap<String, RemoteSite> machines = new TreeMap<>();
    private final Machine first = new Machine("m1");
    private final Machine second = new Machine("m2");
    private final Machine third = new Machine("m3");

    private Records records;
    private Disputes disputes;

    @BeforeEach
    void writeTwoFiles(@TempDir Path warehouse) throws Exception {
        records = Warehouse.open(warehouse.resolve("warehouse").toString()).records();
        Files.createDirectories(warehouse.resolve("warehouse"));
        assertThat(records.create("identity.json", new byte[1])).isTrue();
        disputes = new Disputes(records);
        input.copy("SELECT 1 AS a", "m1/x.parquet");
        input.copy("SELECT 1 AS a", "m2/x.parquet");
        input.copy("SELECT 2 AS a", "m2/y.parquet");
        List.of(first, second, third).forEach(machine -> machines.put(machine.name, machine));
    }

    private Catalog catalog(int expectedFiles) {
        Catalog catalog = Catalog.onMachines(machines, expectedFiles, input.site, "", "");
        catalog.input().remember(disputes);
        return catalog;
    }

    @Test
    void copiesAreOneFileAndAllSourcesTakeOneQuestion() {
        try (Catalog catalog = catalog(2)) {
            catalog.foresee(List.of(ALL, ONLY_Y, ALL));
            Source source = catalog.pin(ALL);
            assertThat(source.files()).extracting("holders").containsExactly(List.of("m1", "m2"), List.of("m2"));
            assertThat(input.sampleRows(catalog, source)).containsExactly("1", "2");
            assertThat(catalog.pin(ONLY_Y).files()).extracting("path").containsExactly("y.parquet");
            assertThat(second.surveys).isEqualTo(1);
        }
    }

    @Test
    void detectedTypesDoNotDependOnWhereTheFilesLie() throws Exception {
        Random random = new Random(1);
        for (int night = 0; night < 12; night++) {
            for (int file = 0; file < 20; file++) {
                String path = "/n%d/%d.csv".formatted(night, file);
                String text =
                        "id,kg\n%s,%s\n".formatted(random.nextBoolean() ? "007" : "7", file == night ? "1.5" : "1");
                input.write("all" + path, text);
                input.write("m" + (1 + random.nextInt(3)) + path, text);
                input.write("m" + (1 + random.nextInt(3)) + path, text);
            }
            SourceSpec spec = Input.spec("n" + night + "/*.csv");
            try (Catalog catalog = catalog(20)) {
                String all = input.root.resolve("all").toString();
                try (Catalog shared = Catalog.shared(input.site, all, all)) {
                    assertThat(Input.schema(catalog.pin(spec))).isEqualTo(Input.schema(shared.pin(spec)));
                }
            }
        }
    }

    @Test
    void aDifferingCopyIsRefusedThoughItIsTheLastToBeReported() throws Exception {
        input.copy("SELECT 3 AS a", "m3/x.parquet");
        third.delayMillis = 300;
        try (Catalog catalog = catalog(2)) {
            assertFails(DATA, () -> catalog.pin(ALL), "x.parquet", "m1", "m3");
        }
    }

    @Test
    void aCopyThatWasSeenToBeStaleIsRefusedWhileTheCorrectedOnesMachineIsDown() throws Exception {
        Path corrected = input.copy("SELECT 3 AS a", "m3/x.parquet");
        for (String machine : List.of("m1", "m2")) {
            Files.setLastModifiedTime(input.root.resolve(machine + "/x.parquet"), FileTime.fromMillis(1_000));
        }
        assertFails(DATA, this::admit, "x.parquet", "differ");
        third.dead = true;
        assertFails(DATA, this::admit, "x.parquet", "m3 had another, later copy");
        machines.remove("m3");
        assertFails(DATA, this::admit, "x.parquet", "m3 had another, later copy");

        for (String machine : List.of("m1", "m2")) {
            Files.copy(corrected, input.root.resolve(machine + "/x.parquet"), REPLACE_EXISTING, COPY_ATTRIBUTES);
        }
        assertThat(admit().files()).hasSize(2);
    }

    @Test
    void eachLeaderKnowsWhatTheOthersSawOfDifferingCopies() throws Exception {
        assertThat(admit().files()).hasSize(2);
        assertThat(records.names("copies-")).isEmpty();
        Disputes ofFirstLeader = disputes;
        Path later = input.copy("SELECT 3 AS a", "m3/x.parquet");
        for (String machine : List.of("m1", "m2")) {
            Files.setLastModifiedTime(input.root.resolve(machine + "/x.parquet"), FileTime.fromMillis(1_000));
        }
        assertFails(DATA, this::admit, "x.parquet", "differ");
        assertFails(DATA, this::admit, "x.parquet", "differ");
        assertThat(records.names("copies-")).hasSize(1);

        disputes = new Disputes(records);
        third.dead = true;
        assertFails(DATA, this::admit, "x.parquet", "m3 had another, later copy");
        third.dead = false;
        Files.delete(later);
        assertThat(admit().files()).hasSize(2);

        third.dead = true;
        for (Disputes ofLeader : List.of(ofFirstLeader, new Disputes(records))) {
            disputes = ofLeader;
            assertThat(admit().files()).hasSize(2);
        }
    }

    @Test
    void aMachineThatIsDownWithTheStaleCopyHoldsNothingUp() throws Exception {
        Files.setLastModifiedTime(input.copy("SELECT 3 AS a", "m3/x.parquet"), FileTime.fromMillis(1_000));
        assertFails(DATA, this::admit, "x.parquet", "differ");
        third.dead = true;
        assertThat(admit().files()).hasSize(2);
    }

    @Test
    void aStaleCopyIsStillKnownWhenItsMachineReturns() throws Exception {
        Files.setLastModifiedTime(input.copy("SELECT 3 AS a", "m3/x.parquet"), FileTime.fromMillis(1_000));
        input.copy("SELECT 2 AS a", "m3/y.parquet");
        assertFails(DATA, this::admit, "x.parquet", "differ");
        third.dead = true;
        assertThat(admit().files()).hasSize(2);
        third.dead = false;
        first.dead = true;
        second.dead = true;
        assertFails(DATA, this::admit, "x.parquet", "had another, later copy");
    }

    private Source admit() {
        try (Catalog catalog = catalog(2)) {
            return catalog.pin(ALL);
        }
    }

    @Test
    void aSlowMachineThatIsAliveHasItsCopiesCompared() throws Exception {
        input.copy("SELECT 3 AS a", "m3/x.parquet");
        third.delayMillis = SLOW_MILLIS;
        try (Catalog catalog = catalog(2)) {
            assertFails(DATA, () -> catalog.pin(ALL), "x.parquet", "m1", "m3");
        }
    }

    @Test
    void aSlowMachineIsLeftOutWhenItsHeartbeatsStop() {
        first.delayMillis = PAUSED_MILLIS;
        CompletableFuture.delayedExecutor(SLOW_MILLIS, TimeUnit.MILLISECONDS).execute(() -> first.beating = false);
        try (Catalog catalog = catalog(2)) {
            assertThat(catalog.pin(ALL).files()).extracting("holders").containsExactly(List.of("m2"), List.of("m2"));
            assertThat(first.beating).isFalse();
        }
    }

    @Test
    void aPausedMachineIsLeftOutOnceAllFilesAreFound() {
        first.delayMillis = PAUSED_MILLIS;
        first.beating = false;
        try (Catalog catalog = catalog(2)) {
            assertThat(catalog.pin(ALL).files()).extracting("holders").containsExactly(List.of("m2"), List.of("m2"));
            assertThat(catalog.pin(ONLY_Y).files()).hasSize(1);
            assertThat(first.surveys).isEqualTo(1);
        }
    }

    @Test
    void aPausedMachineWithTheOnlyCopyIsWaitedFor() {
        second.delayMillis = SLOW_MILLIS;
        second.beating = false;
        try (Catalog catalog = catalog(2)) {
            assertThat(catalog.pin(ALL).files()).extracting("path").containsExactly("x.parquet", "y.parquet");
        }
    }

    @Test
    void aFileOfAnEarlierSourceIsNotLostWithItsMachine() {
        try (Catalog catalog = catalog(2)) {
            catalog.pin(ONLY_Y);
            second.dead = true;
            assertFails(TRANSIENT, () -> catalog.pin(ALL), "y.parquet");
        }
    }

    @Test
    void aFailureInAForeseenSurveyIsThrownForItsOwnSource() throws Exception {
        input.write("m3/z.parquet", "no Parquet at all");
        try (Catalog catalog = catalog(3)) {
            catalog.foresee(List.of(ONLY_Y, ALL));
            assertThat(catalog.pin(ONLY_Y).files()).hasSize(1);
            assertFails(DATA, () -> catalog.pin(ALL), "On m3", "z.parquet");
        }
    }

    @Test
    void aSampleComesFromAnyHolderThatCanGiveIt() throws Exception {
        try (Catalog catalog = catalog(2)) {
            Source source = catalog.pin(ALL);
            Files.delete(input.root.resolve("m1/x.parquet"));
            assertThat(input.sampleRows(catalog, source)).containsExactly("1", "2");
            first.delayMillis = PAUSED_MILLIS;
            assertThat(input.sampleRows(catalog, source)).containsExactly("1", "2");

            first.delayMillis = 0;
            first.dead = true;
            second.dead = true;
            assertFails(TRANSIENT, () -> catalog.sample(source), "x.parquet", "m1, m2");
        }
    }

    @Test
    void pinsFifteenThousandFilesOfFiveHundredMachines() {
        Survey one = input.site.survey(new SurveyRequest(first.root(), ALL));
        machines.clear();
        for (int machine = 0; machine < 500; machine++) {
            int start = machine * 30;
            List<SurveyedFile> files = IntStream.range(start, start + 90)
                    .mapToObj(file -> new SurveyedFile(file % 15_000 + ".parquet", 100, start, "f", 10, 1, 0))
                    .toList();
            machines.put("m" + machine, new Machine("") {
                @Override
                public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
                    return CompletableFuture.completedFuture(Optional.of(List.of(new Survey(files, one.layouts()))));
                }
            });
        }
        try (Catalog catalog = catalog(15_000)) {
            Source source = catalog.pin(ALL);
            assertThat(source.files())
                    .hasSize(15_000)
                    .allMatch(file -> file.holders().size() == 3);
            assertThat(Json.BINARY.writeValueAsBytes(source).length).isLessThan(1_000_000);
        }
    }

    /** Has a folder of its own, and is reached through bytes. */
    private class Machine implements RemoteSite {
        final String name;
        long delayMillis;
        boolean dead;
        volatile boolean beating = true;
        int surveys;

        Machine(String name) {
            this.name = name;
        }

        String root() {
            return input.root.resolve(name).toString();
        }

        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            surveys++;
            return answer(() -> requests.stream()
                    .map(request -> carried(input.site.survey(carried(new SurveyRequest(root(), request.spec())))))
                    .toList());
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            return answer(() -> carried(input.site.sample(carried(new SampleRequest(
                    root(),
                    false,
                    request.pin(),
                    request.fields(),
                    request.piece(),
                    request.rows(),
                    request.bytes())))));
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            return CompletableFuture.completedFuture(Optional.of(List.of()));
        }

        @Override
        public boolean sendsHeartbeats() {
            return beating;
        }

        private <T> CompletableFuture<Optional<T>> answer(Supplier<T> work) {
            return CompletableFuture.supplyAsync(
                    () -> dead ? Optional.empty() : Optional.of(work.get()),
                    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
        }

        @SuppressWarnings("unchecked")
        private static <T> T carried(T message) {
            return (T) Json.BINARY.readValue(Json.BINARY.writeValueAsBytes(message), message.getClass());
        }
    }
}

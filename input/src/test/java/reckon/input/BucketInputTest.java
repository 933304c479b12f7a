package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Queries;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.InputFiles;
import reckon.input.delivery.PinnedCopies;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.PublishedFile;
import reckon.input.scan.Scanner;
import reckon.input.scan.Selection;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.store.BucketStore;
import reckon.input.store.Glob;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.StoreRefusal;
import reckon.parquet.ByteRange;
import reckon.plan.Format;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.night.InputRecord;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

class BucketInputTest extends InputFixture {
    private static final InputFiles.Difference CHANGED = new InputFiles.Difference("a.parquet", true);
    private static final InputFiles.Difference IN_DOUBT = new InputFiles.Difference("a.parquet", false);

    private S3Store s3;
    private S3Address root;
    private List<PublishedFile> published = List.of();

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

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aScanOutlastsAnswersThatBreakOffOrNeverCome(String format) throws Exception {
        for (int file = 0; file < 4; file++) {
            upload(input.copy(
                    "SELECT i, md5(i::VARCHAR) AS t FROM range(%d, %d) t(i)"
                            .formatted(file * 40_000, (file + 1) * 40_000),
                    file + "." + format));
        }
        Source source = pin(Input.spec("*." + format));
        List<Fault> faults = List.of(
                Fault.CUT_ANSWER,
                Fault.NONE,
                Fault.SILENCE,
                Fault.THROTTLE,
                Fault.NONE,
                Fault.NONE,
                Fault.NONE,
                Fault.CUT_ANSWER,
                Fault.SILENCE);
        try (FaultyProxy proxy =
                new FaultyProxy(LocalS3.shared().endpoint(), n -> n < faults.size() ? faults.get(n) : Fault.NONE)) {
            // No time-out ends a silent request, so only a repeat can.
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofHours(1), proxy.endpoint()));
            Input.assertSameRows(scan(source, "i", "t"), input.scan(input.pin(source.spec()), "i", "t"));
            assertThat(proxy.faults).hasValue(5);
        }
    }

    @Test
    void aScanTakesASmallFileInOneRequest() throws Exception {
        for (int file = 0; file < 12; file++) {
            upload(input.copy(
                    "SELECT i, md5(i::VARCHAR) AS t FROM range(%d) t(i)".formatted(5_000 + file), file + ".parquet"));
        }
        Source source = pin(Input.spec("*.parquet"));
        assertThat(source.files()).allMatch(file -> file.bytes() > 64 << 10);
        try (FaultyProxy proxy = new FaultyProxy(LocalS3.shared().endpoint(), _ -> Fault.NONE)) {
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofHours(1), proxy.endpoint()));
            Input.assertSameRows(scan(source, "i", "t"), input.scan(input.pin(source.spec()), "i", "t"));
            // A request that a busy machine makes late is sent again, with the same range.
            assertThat(proxy.ranges.stream().distinct()).hasSize(12).allMatch(range -> range.startsWith("0-"));
        }
    }

    @Test
    void aListOfGlobsListsEachPrefixOnce() throws Exception {
        List<String> globs = new ArrayList<>();
        for (int depot = 10; depot < 30; depot++) {
            upload(input.copy("SELECT " + depot + " AS id", "depot" + depot + "/in/a.parquet"));
            globs.addAll(List.of("depot" + depot + "/*/*.parquet", "depot" + depot + "/in/a*"));
        }
        try (FaultyProxy proxy = new FaultyProxy(LocalS3.shared().endpoint(), _ -> Fault.NONE)) {
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofHours(1), proxy.endpoint()));
            assertThat(pin(new SourceSpec.Files(Format.PARQUET, globs, new TreeMap<>()))
                            .files())
                    .hasSize(20);
            // A request that is slow is repeated.
            assertThat(proxy.requestLines)
                    .filteredOn(line -> line.contains("list-type"))
                    .hasSizeBetween(20, 40);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void anObjectThatThisMachineMayNotReadIsLeftToAnother(String format) throws Exception {
        upload(input.copy("SELECT 1 AS id", "a." + format));
        Source source = pin(Input.spec("*." + format));
        s3 = withWrongPassword();
        assertFails(ReckonException.Kind.UNREADABLE, () -> scan(source, "id"), "a." + format);
    }

    /** The leader tries again if it was only turned away. */
    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aRefusalToReadAListedObjectIsKnownForOne(String format) throws Exception {
        upload(input.copy("SELECT 1 AS id", "a." + format));
        try (FaultyProxy proxy = new FaultyProxy(
                "127.0.0.1",
                LocalS3.shared().endpoint(),
                (_, line) -> line.contains("/a." + format) ? Fault.DENY : Fault.NONE)) {
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofSeconds(30), proxy.endpoint()));
            assertThatThrownBy(() -> pin(Input.spec("*." + format)))
                    .hasMessageContaining("a." + format)
                    .matches(StoreRefusal::caused);
        }
    }

    private static S3Store withWrongPassword() throws IOException {
        return new S3Store(new S3Settings(
                List.of(LocalS3.shared().endpoint()),
                "us-east-1",
                "reckon",
                "wrong",
                "",
                false,
                Duration.ofMinutes(1)));
    }

    @Test
    void aPublishedSourceIsReadWithoutAnyListing() throws Exception {
        S3Address data = new S3Address(root.bucket(), root.key() + ".data/run-1/lines");
        Path file = input.copy("SELECT 7 AS id", "a.parquet");
        s3.upload(file, data.resolve("won.parquet"));
        s3.upload(file, data.resolve("lost.parquet"));
        OutputFile won = new OutputFile("lines", data.resolve("won.parquet").toString(), 1, Files.size(file));
        published = List.of(new PublishedFile("monday", "monday/lines/part-00000.parquet", won));
        SourceSpec spec = SourceSpec.inWarehouse(List.of("*/lines/*.parquet"), new TreeMap<>());
        try (FaultyProxy proxy = new FaultyProxy(LocalS3.shared().endpoint(), _ -> Fault.NONE)) {
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofSeconds(30), proxy.endpoint()));
            assertThat(scan(pin(spec))).containsExactly("7");
            assertThat(proxy.requestLines).isNotEmpty().allMatch(line -> line.contains("/won.parquet"));

            s3.delete(data.resolve("won.parquet"));
            assertFails(DATA, () -> pin(spec), won.location(), "'monday'", "missing");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void workersShareTheSurveyAndTheSharesOfThoseThatFailAreNotLost(String format) throws Exception {
        byte[] usual = Files.readAllBytes(input.copy("SELECT 1 AS id", "usual." + format));
        var _ = Parallel.map(IntStream.range(0, 204).boxed().toList(), 8, i -> {
            s3.put(root.resolve("f" + i + "." + format), usual);
            return i;
        });
        upload(input.copy("SELECT 5000000000 AS id", "f99." + format));
        SourceSpec spec = Input.spec("f*." + format);
        AtomicInteger surveyed = new AtomicInteger();
        S3Store denied = withWrongPassword();
        try (LocalSite site = site();
                LocalSite forbidden = new LocalSite((address, earlier) -> new BucketStore(denied, address, earlier))) {
            Function<SurveyRequest, CompletableFuture<Optional<List<Survey>>>> works = request -> {
                Survey survey =
                        site.survey(Json.TEXT.readValue(Json.TEXT.writeValueAsString(request), SurveyRequest.class));
                surveyed.addAndGet(survey.files().size());
                return completedFuture(Optional.of(List.of(survey)));
            };
            var workers = new TreeMap<String, RemoteSite>(Map.of(
                    "first", new Worker(works),
                    "second", new Worker(works),
                    "gone", new Worker(_ -> completedFuture(Optional.empty())),
                    "forbidden",
                            new Worker(request -> completedFuture(Optional.of(List.of(forbidden.survey(request))))),
                    "paused", new Worker(_ -> new CompletableFuture<>()),
                    "refusing", new Worker(_ -> failedFuture(new ReckonException(DATA, "no credentials")))));
            try (Catalog catalog = Catalog.shared(new SpreadSite(site, workers), root.toString(), root.toString())) {
                Source source = catalog.pin(spec);
                Source alone = pin(spec);
                assertThat(surveyed).hasValueGreaterThanOrEqualTo(204);
                assertThat(source.files()).hasSize(204).isEqualTo(alone.files());
                assertThat(Input.schema(source)).isEqualTo(Input.schema(alone));
                assertThat(scan(source, "id")).hasSize(204).containsOnlyOnce("5000000000");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"i", "file_row_number"})
    void aNestedColumnIsReadFromAnyRowGroups(String first) throws Exception {
        upload(input.copy(
                "SELECT i AS " + first + ", [i] AS list, hash(i) FROM range(100000) t(i)",
                "a.parquet",
                "ROW_GROUP_SIZE 20480"));
        Input.assertSameRows(scan(pin(Input.spec("a.parquet")), "list"), input.scan(input.pin("a.parquet"), "list"));
    }

    /** A bit among the values would change one of them, and one in the footer would have the input called damaged. */
    @ParameterizedTest
    @ValueSource(ints = {3000, -2})
    void aCopyThatTheLocalDiskDamagesFailsOnlyTheAttempt(int place) throws Exception {
        upload(input.copy("SELECT [hash(i)] AS list FROM range(1000) t(i)", "a.parquet", "COMPRESSION uncompressed"));
        Source source = pin(Input.spec("a.parquet"));
        Queries onBadDisk = (sql, types) -> {
            String path = sql.split("read_parquet\\('", -1)[1].split("'", -1)[0];
            try {
                byte[] bytes = Files.readAllBytes(Path.of(path));
                bytes[Math.floorMod(place, bytes.length)] ^= 1;
                Files.write(Path.of(path), bytes);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
            return input.queries.query(sql, types);
        };
        Selection selection = new Selection(Input.columns(source, "list"), List.of());
        Store store = new BucketStore(s3, root.toString(), false);

        assertFails(
                ReckonException.Kind.TRANSIENT,
                () -> Input.rows(new Scanner(store, source, Input.pieces(source), selection, onBadDisk, true)),
                "does not hold what was written");
    }

    @Test
    void anotherETagProvesNoChange() throws Exception {

        upload(input.copy(
                "SELECT i, md5(i::VARCHAR) AS t FROM range(40000) t(i)", "a.parquet", "COMPRESSION uncompressed"));
        Source source = pin(Input.spec("a.parquet"));
        Scanner scanner = scanner(source, "i");
        assertThat(Input.rows(scanner)).hasSize(40_000);
        InputRecord record = InputRecord.of(root.toString(), List.of(source), List.of(scanner.scanned(0)));
        InputRecord.File read = record.files().getFirst();
        try (LocalSite site = site()) {
            InputFiles files = new InputFiles(root.toString(), site, new TreeMap<>());
            InputRecord inParts = new InputRecord(
                    record.root(), List.of(new InputRecord.File(read.path(), read.bytes(), "ab-2", read.reads())));
            assertThat(files.changedSince(inParts, InputRecord.pinnedFiles(List.of(source))))
                    .isEmpty();
            byte[] bytes = Files.readAllBytes(input.root.resolve("a.parquet"));
            bytes[bytes.length * 3 / 4] ^= 1;
            s3.put(root.resolve("a.parquet"), bytes);
            assertThat(files.changedSince(record, InputRecord.pinnedFiles(List.of(pin(Input.spec("a.parquet"))))))
                    .contains("a.parquet");
            assertThat(scan(PinnedCopies.withAnyCopy(source), "i")).hasSize(40_000);
        }
    }

    @Test
    void aChangeInAnUnreadColumnOfAnObjectInPartsIsOtherInput() throws Exception {
        byte[] bytes = largeFile(200_000);
        List<InputRecord> records = new ArrayList<>();
        for (int partBytes : List.of(5 << 20, 5_500_000, bytes.length, 0)) {
            putInParts(bytes, 1, partBytes);
            records.add(recordOfOneColumn());
        }
        for (boolean changed : List.of(false, true)) {
            for (int partBytes : List.of(6 << 20, 0)) {
                putInParts(bytes, 1, partBytes);
                assertThat(records)
                        .allSatisfy(record -> assertThat(differenceFrom(record))
                                .isEqualTo(Optional.of(CHANGED).filter(_ -> changed)));
            }
            bytes[bytes.length / 2] ^= 1;
        }
    }

    @Test
    void anObjectInUnevenPartsIsComparedWithAnyCopy() throws Exception {
        byte[] bytes = largeFile(450_000);
        putInParts(bytes, 1, 6 << 20, 5 << 20, 7 << 20);
        InputRecord record = recordOfOneColumn();
        assertThat(record.files().getFirst().fingerprint()).contains("-4");
        putInParts(bytes, 1, 0);
        assertThat(differenceFrom(record)).isEmpty();
        assertThat(differenceInTheFolder(record)).isEmpty();

        bytes[2 << 20] ^= 1;
        putInParts(bytes, 1, 0);
        assertThat(differenceFrom(record)).contains(CHANGED);
        Files.write(input.root.resolve("a.parquet"), bytes);
        assertThat(differenceInTheFolder(record)).contains(IN_DOUBT);
    }

    @Test
    void anObjectWhoseETagCannotBeComputedNeverPassesForAnother() throws Exception {
        byte[] bytes = largeFile(200_000);
        putInParts(bytes, 2, 5 << 20);
        InputRecord withGaps = recordOfOneColumn();
        assertThat(differenceFrom(withGaps)).isEmpty();
        InputRecord.File read = withGaps.files().getFirst();
        InputRecord opaque = new InputRecord(
                withGaps.root(), List.of(new InputRecord.File(read.path(), read.bytes(), "opaque", read.reads())));
        bytes[bytes.length / 2] ^= 1;
        putInParts(bytes, 1, 0);
        assertThat(differenceFrom(withGaps)).isPresent();
        assertThat(differenceFrom(opaque)).contains(IN_DOUBT);
    }

    @Test
    void anObjectOfWhichEveryValueWasReadNeedsNoETag() throws Exception {
        upload(input.copy("SELECT i, 'dock ' || i % 50 AS t FROM range(20000) t(i)", "a.parquet"));
        Source source = pin(Input.spec("a.parquet"));
        Scanner scanner = scanner(source, "i", "t");
        assertThat(Input.rows(scanner)).hasSize(20_000);
        var read = new InputRecord.File(
                "a.parquet",
                source.files().getFirst().bytes(),
                "opaque",
                scanner.scanned(0).reads());
        putInParts(Files.readAllBytes(input.root.resolve("a.parquet")), 1, 5 << 20);
        assertThat(differenceFrom(new InputRecord(root.toString(), List.of(read))))
                .isEmpty();
    }

    private byte[] largeFile(int rows) throws Exception {
        return Files.readAllBytes(input.copy(
                "SELECT i, md5(i::VARCHAR) AS t FROM range(" + rows + ") t(i)",
                "a.parquet",
                "COMPRESSION uncompressed"));
    }

    private InputRecord recordOfOneColumn() {
        Source source = pin(Input.spec("a.parquet"));
        Scanner scanner = scanner(source, "i");
        assertThat(Input.rows(scanner)).hasSize((int) source.files().getFirst().rows());
        return InputRecord.decode(InputRecord.of(root.toString(), List.of(source), List.of(scanner.scanned(0)))
                .encode());
    }

    private Optional<InputFiles.Difference> differenceFrom(InputRecord record) {
        try (LocalSite site = site()) {
            return new InputFiles(root.toString(), site, new TreeMap<>())
                    .differenceFrom(record, InputRecord.pinnedFiles(List.of(pin(Input.spec("a.parquet")))));
        }
    }

    private Optional<InputFiles.Difference> differenceInTheFolder(InputRecord record) {
        return new InputFiles(input.root.toString(), input.site, new TreeMap<>())
                .differenceFrom(record, InputRecord.pinnedFiles(List.of(input.pin("a.parquet"))));
    }

    /**
     * @param step between the numbers of the parts
     * @param sizes which they have in turn, or 0 to put it whole
     */
    private void putInParts(byte[] bytes, int step, int... sizes) {
        if (sizes[0] == 0) {
            s3.put(root.resolve("a.parquet"), bytes);
            return;
        }
        String bucket = root.bucket();
        String key = root.resolve("a.parquet").key();
        var _ = s3.call("upload in parts", client -> {
            String id = client.createMultipartUpload(
                            request -> request.bucket(bucket).key(key))
                    .uploadId();
            List<CompletedPart> parts = new ArrayList<>();
            for (int at = 0; at < bytes.length; ) {
                int number = parts.size() * step + 1;
                int partBytes = sizes[parts.size() % sizes.length];
                String tag = client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(id)
                                        .partNumber(number),
                                RequestBody.fromBytes(
                                        Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + partBytes))))
                        .eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
                at += partBytes;
            }
            return client.completeMultipartUpload(request ->
                    request.bucket(bucket).key(key).uploadId(id).multipartUpload(upload -> upload.parts(parts)));
        });
    }

    private record Worker(Function<SurveyRequest, CompletableFuture<Optional<List<Survey>>>> answer)
            implements RemoteSite {
        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return answer.apply(requests.getFirst());
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            throw new AssertionError();
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            throw new AssertionError();
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }
    }

    /** A turn through a shared window would be under way in one thread while the other's file leaves it. */
    @Test
    void filesThatAreComparedSideBySideShareNoWindow() throws Exception {
        byte[] text = "1234567\n".repeat(20_000).getBytes(UTF_8);
        s3.put(root.resolve("a.csv"), text);
        Store store = new BucketStore(s3, root.toString(), false);
        Store.Entry entry = store.find("a.csv").orElseThrow();
        int threads = 8;
        Phaser together = new Phaser(threads);
        var _ = Parallel.map(IntStream.range(0, threads).boxed().toList(), threads, thread -> {
            try {
                for (int round = 0; round < 40; round++) {
                    try (OpenFile file = store.open(entry)) {
                        together.arriveAndAwaitAdvance();
                        file.foresee(List.of(List.of(new ByteRange(0, text.length))));
                        assertThat(file.read(0, text.length)).isEqualTo(text);
                        together.arriveAndAwaitAdvance();
                    }
                }
            } finally {
                together.arriveAndDeregister();
            }
            return thread;
        });
        assertThat(store.window()).isEmpty();
    }

    @Test
    void anEqualObjectIsRefusedUnderAnyName() throws Exception {
        upload(input.copy("FROM range(100000)", "x.csv"));
        upload(input.copy("FROM range(100000)", "y.csv.gz"));
        try (LocalSite site = site();
                Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Source source = catalog.pin(Input.spec("*.csv*"));
            assertFails(
                    DATA,
                    () -> catalog.refuseCopies(
                            source, false, _ -> true, new InputFiles(root.toString(), site, new TreeMap<>())),
                    "y.csv.gz is a copy of x.csv");
        }
    }

    private LocalSite site() {
        return new LocalSite((address, earlier) -> new BucketStore(s3, address, earlier));
    }

    @Test
    void aHugeRowGroupIsNotCopiedForASample() throws Exception {
        upload(input.copy(
                "SELECT [repeat(md5(i::VARCHAR), 90)] AS list FROM range(100000) t(i)",
                "a.parquet",
                "COMPRESSION uncompressed"));
        try (FaultyProxy proxy = new FaultyProxy(LocalS3.shared().endpoint(), _ -> Fault.NONE)) {
            s3 = new S3Store(LocalS3.shared().settings(Duration.ofHours(1), proxy.endpoint()));

            assertThat(pin(Input.spec("a.parquet")).files().getFirst().bytes()).isGreaterThan(256L << 20);
            assertThat(proxy.requests.get()).isLessThan(20);
        }
    }

    private void upload(Path file) throws Exception {
        s3.upload(file, root.resolve(input.root.relativize(file).toString()));
    }

    private Source pin(SourceSpec spec) {
        try (LocalSite site = site();
                Catalog catalog = Catalog.shared(site, root.toString(), root.toString())) {
            catalog.show((_, _) -> published);
            Source source = catalog.pin(spec);
            assertThat(catalog.sample(source)).isNotEmpty().allMatch(sample -> sample.rows().length > 0);
            return source;
        }
    }

    private List<String> scan(Source source, String... names) {
        return Input.rows(scanner(source, names));
    }

    private Scanner scanner(Source source, String... names) {
        Store store = new BucketStore(s3, root.toString(), source.spec().published()).forOneThread();
        Selection selection = new Selection(Input.columns(source, names), List.of());
        return new Scanner(store, source, Input.pieces(source), selection, input.queries, true);
    }

    @Test
    void aLongListingHasEveryFolderWhoseNameExtendsAnothers() {
        List<String> depots = List.of(
                "berlin",
                "berlin-ost",
                "bonn",
                "bremen",
                "essen",
                "hamburg",
                "kiel",
                "kiel-nord",
                "ulm",
                "ulm-west",
                "ulm2");
        List<String> paths = IntStream.range(0, 5200)
                .mapToObj(i -> "events/%s/x%d.csv".formatted(depots.get(i % depots.size()), i))
                .sorted()
                .toList();
        var _ = Parallel.map(paths, 8, path -> {
            s3.put(root.resolve(path), new byte[1]);
            return path;
        });
        List<String> listed = Lists.map(
                new BucketStore(s3, root.toString(), false).list(Glob.allOf(Input.spec("events/*/*.csv")), _ -> {}),
                Store.Entry::path);
        assertThat(listed.size()).isEqualTo(paths.size());
        assertThat(listed).isEqualTo(paths);
    }
}

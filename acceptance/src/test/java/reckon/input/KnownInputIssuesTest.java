package reckon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.columns.Batches;
import reckon.input.InputSite.SurveyRequest;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Spellings;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.sql.BindSettings;
import reckon.sql.Binder;
import reckon.sql.Databases;
import reckon.sql.Sql;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Input that is misread, or refused without need. In the texts of files a slash is a line feed. */
class KnownInputIssuesTest {
    private final LocalSite site = new LocalSite();

    @TempDir
    Path root;

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "a second table in the words of the records is read as records~Who,City/Acme,Kiel//Depot,Manager/North,Ann",
                "a first record of words is taken for the header~Acme,Kiel/Beta,Ulm",
                "one small total without a label between records is a record~who,x,kg/a,x,1/b,x,2/c,x,3/,,6/d,y,7/e,y,7/f,y,7/g,y,7/h,y,7",
                "thousands with a point throughout are read as decimals~who|kg/a|1.250/b|2.500"
            })
    void aFileWithTwoMeaningsIsRefused(String bug, String text) throws IOException {
        write("a.csv", text);
        ExpectedToFail.because(
                bug, () -> assertThatThrownBy(() -> rows("a.csv")).isInstanceOf(ReckonException.class));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "a record that happens to be a sum is refused~who,note,kg/Acme,a,1/Beta,b,2/Gamma,c,3/Delta,,6",
                "three decimals need an option beside semicolons~who;kg/a;1.250"
            })
    void aCleanFileIsRead(String bug, String text) throws IOException {
        write("a.csv", text);
        ExpectedToFail.because(bug, () -> assertThatCode(() -> rows("a.csv")).doesNotThrowAnyException());
    }

    @Test
    void aCopyOfAFewRowsUnderAnUnrelatedNameIsRefused() throws IOException {
        Files.copy(write("upload-8f3a.csv", "id/1/2/"), root.resolve("upload-91bc.csv"));
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Source source = catalog.pin(spec("*.csv"));
            ExpectedToFail.because(
                    "it is billed twice",
                    () -> assertThatThrownBy(() -> catalog.refuseCopies(source, false, files()))
                            .hasMessageContaining("copy"));
        }
    }

    @Test
    void aFileWhoseUnseenWriterHasStalledIsNotCommitted() throws IOException {
        write("a.csv", "id/1/");
        List<Source> sources = List.of(pin("a.csv"));
        ExpectedToFail.because(
                "a writer that has closed it, or is on another machine, leaves no sign",
                () -> assertThatThrownBy(() -> new Delivery(files(), List.of()).requireFinished(sources))
                        .hasMessageContaining("a.csv"));
    }

    @Test
    void aTouchOfALargeFileIsNoChange() throws IOException {
        Path file = write("a.csv", "id/" + "1/".repeat(200_000));
        Source source = pin("a.csv");
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
        ExpectedToFail.because(
                "it fails the run", () -> assertThatCode(() -> scan(source)).doesNotThrowAnyException());
    }

    @Test
    void aFlippedBitInAPageWithoutAChecksumIsNoticed() throws Exception {
        Path file = copy("SELECT 'v' || range AS t FROM range(1000)", "a.parquet");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("v500", "v501"), ISO_8859_1);
        ExpectedToFail.because(
                "it gives another value",
                () -> assertThatThrownBy(() -> rows("a.parquet")).hasMessageContaining("a.parquet"));
    }

    @Test
    void aNestedDecimalOfOver38DigitsIsRead() throws Exception {
        Files.copy(resource("nested-wide-decimal.parquet"), root.resolve("a.parquet"));
        ExpectedToFail.because(
                "nested columns are left to DuckDB",
                () -> assertThatCode(() -> rows("a.parquet")).doesNotThrowAnyException());
    }

    @Test
    void aStaleCopyIsNotBilledWhileTheCorrectedOnesMachineIsDown() throws IOException {
        write("up/a.csv", "id,kg/1,5/");
        write("down/a.csv", "id,kg/1,6/");
        var machines = new TreeMap<>(Map.of("up", machine("up", true), "down", machine("down", false)));
        try (Catalog catalog = Catalog.onMachines(machines, 1, site, "", "")) {
            ExpectedToFail.because(
                    "a silent machine is left out",
                    () -> assertThatThrownBy(() -> catalog.pin(spec("a.csv"))).hasMessageContaining("a.csv"));
        }
    }

    private RemoteSite machine(String name, boolean up) {
        return (RemoteSite) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RemoteSite.class},
                (_, method, _) -> method.getName().equals("sendsHeartbeats")
                        ? (Object) up
                        : CompletableFuture.completedFuture(Optional.of(List.of(site.survey(
                                        new SurveyRequest(root.resolve(name).toString(), spec("a.csv")))))
                                .filter(_ -> up)));
    }

    private InputStream resource(String name) {
        return Objects.requireNonNull(getClass().getResourceAsStream("/known/" + name));
    }

    private Path write(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        return Files.writeString(root.resolve(path), text.replace('/', '\n'));
    }

    private Path copy(String query, String path) throws SQLException {
        try (Connection connection = Databases.open(Databases.Settings.reading(List.of(root)))) {
            Databases.execute(
                    connection,
                    "COPY (" + query + ") TO " + Sql.literal(root.resolve(path).toString())
                            + " (COMPRESSION uncompressed)");
        }
        return root.resolve(path);
    }

    private InputFiles files() {
        return new InputFiles(root.toString(), site, new TreeMap<>());
    }

    /** @param option a name and its value, if any */
    private static SourceSpec spec(String glob, String... option) {
        return new SourceSpec(
                glob.contains(".csv") ? SourceSpec.Format.CSV : SourceSpec.Format.PARQUET,
                List.of(glob),
                new TreeMap<>(option.length == 0 ? Map.<String, String>of() : Map.of(option[0], option[1])),
                false);
    }

    private Source pin(String glob, String... option) {
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            return catalog.pin(spec(glob, option));
        }
    }

    private static List<Column> columns(Source source) {
        return IntStream.range(0, source.fields().size())
                .mapToObj(id -> new Column(
                        id,
                        source.fields().get(id).name(),
                        source.fields().get(id).type()))
                .toList();
    }

    private int rows(String glob) {
        return scan(pin(glob));
    }

    private int scan(Source source) {
        return scan(source, (_, count) -> count);
    }

    /** @param result of the finished scan and its count of rows */
    private <T> T scan(Source source, BiFunction<Scanner, Integer, T> result) {
        List<Split> splits = IntStream.range(0, source.files().size())
                .mapToObj(file -> new Split(file, 0, 1))
                .toList();
        try (var duck = reckon.duck.Database.open(
                        Databases.Settings.reading(Scanner.readableFolders(root.toString())));
                Scanner rows = Scanner.open(root.toString(), source, splits, columns(source), List.of(), duck, true)) {
            return result.apply(
                    rows,
                    Batches.collect(rows, Lists.map(columns(source), Column::type))
                            .rows());
        }
    }

    /** The earlier run read none of the object, and knew it by another ETag. */
    @Test
    void aChangeInAnUnreadColumnOfAnObjectInPartsIsOtherInput() throws Exception {
        S3Store s3 = LocalS3.shared().store();
        S3Address night = LocalS3.shared().newBucket().resolve("night");
        Path file = copy("SELECT range AS i, 'v' || range AS t FROM range(100000)", "a.parquet");
        try (LocalSite bucket = new LocalSite((address, _) -> new BucketStore(s3, address, false))) {
            s3.upload(file, night.resolve("a.parquet"));
            Source now;
            try (Catalog catalog = Catalog.shared(bucket, night.toString(), "")) {
                now = catalog.pin(spec("a.parquet"));
            }
            InputFiles files = new InputFiles(night.toString(), bucket, new TreeMap<>());
            Function<String, Optional<String>> changedSince = etag -> files.changedSince(
                    new InputRecord(
                            night.toString(),
                            List.of(new InputRecord.File(
                                    "a.parquet", now.files().getFirst().bytes(), etag, List.of()))),
                    InputRecord.pinnedFiles(List.of(now)));
            assertThat(changedSince.apply("0".repeat(32))).contains("a.parquet");
            ExpectedToFail.because(
                    "such an ETag says nothing of the bytes",
                    () -> assertThat(changedSince.apply("0".repeat(32) + "-2")).contains("a.parquet"));
        }
    }

    @Test
    void unevenPartsThatAddUpAsEvenOnesDoAreNotTakenForThose() throws Exception {
        Optional<Long> partBytes = partBytesOfAnUpload(1, List.of(6, 5, 7, 1));
        ExpectedToFail.because(
                "only the first and the last are asked for, so an equal upload seems changed",
                () -> assertThat(partBytes).isEmpty());
    }

    @Test
    void evenPartsWithGapsInTheirNumbersAreKnown() throws Exception {
        Optional<Long> partBytes = partBytesOfAnUpload(2, List.of(5, 5, 5, 1));
        ExpectedToFail.because(
                "the last is asked for by their count, so a change in an unread column is missed",
                () -> assertThat(partBytes).contains(5L << 20));
    }

    private static Optional<Long> partBytesOfAnUpload(int step, List<Integer> sizes) throws Exception {
        S3Store s3 = LocalS3.shared().store();
        S3Address night = LocalS3.shared().newBucket().resolve("night");
        String key = night.resolve("a.parquet").key();
        var _ = s3.call("upload in parts", client -> {
            String id = client.createMultipartUpload(
                            it -> it.bucket(night.bucket()).key(key))
                    .uploadId();
            List<CompletedPart> parts = new ArrayList<>();
            for (int mebibytes : sizes) {
                int number = parts.size() * step + 1;
                String tag = client.uploadPart(
                                it -> it.bucket(night.bucket())
                                        .key(key)
                                        .uploadId(id)
                                        .partNumber(number),
                                RequestBody.fromBytes(new byte[mebibytes << 20]))
                        .eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            }
            return client.completeMultipartUpload(it ->
                    it.bucket(night.bucket()).key(key).uploadId(id).multipartUpload(upload -> upload.parts(parts)));
        });
        Store store = new BucketStore(s3, night.toString(), false);
        try (OpenFile file = store.open(store.find("a.parquet").orElseThrow())) {
            return file.partBytes();
        }
    }

    @Test
    void aSubtotalThatOnlyAnAggregateLeavesOutIsPassed(@TempDir Path folder) throws IOException {
        try (InProcess engine = new InProcess(folder)) {
            Files.createDirectories(engine.input());
            Files.writeString(
                    engine.input().resolve("a.csv"), "id,x,kg\nS1,a,1\nS2,a,2\nSubtotal,,3\n" + "S3,b,5\n".repeat(5));
            String sql =
                    "CREATE TABLE t AS SELECT sum(kg) FILTER (lower(id) <> 'subtotal') AS kg FROM read_csv('a.csv'%s)";
            engine.run(sql.formatted(", only_records = true"), InProcess.OPTIONS);
            ExpectedToFail.because(
                    "a scan knows only the filter right above it",
                    () -> assertThatCode(() -> engine.run(sql.formatted(""), InProcess.OPTIONS))
                            .doesNotThrowAnyException());
        }
    }

    @Test
    void aRecordOfWordsBelowABlankLineIsRead() throws IOException {
        write("a.csv", "Code,Name/A1,Kiel/A2,Ulm//Other,Bonn/A3,Ulm/");
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Throwable failure = catchThrowable(() -> scan(Binder.bind(
                            "a.sql",
                            "CREATE TABLE t AS FROM read_csv('a.csv')",
                            new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"),
                            catalog::pin)
                    .sources()
                    .getFirst()));
            assertThat(Optional.ofNullable(failure).stream())
                    .allMatch(refusal -> refusal.toString().contains("second table"));
            ExpectedToFail.because(
                    "it has the form of a second header",
                    () -> assertThat(failure).isNull());
        }
    }

    @Test
    void aJoinByAFoldersDayDoesNotMeetTheStoredDate() throws IOException {
        write("day=04/a.csv", "id,day/1,20270104/");
        Source source = checked("FROM read_csv('*/a.csv') JOIN range(1, 8) week(day) USING (day)");
        ExpectedToFail.because(
                "only a comparison with a constant shows that the folder's value is meant",
                () -> assertThatThrownBy(() -> scan(source)).hasMessageContaining("its folder gives"));
    }

    @Test
    void anOddSpellingAmongVeryManyFractionsCanBeGroupedBy() throws IOException {
        for (int depot = 10; depot < 50; depot++) {
            write(depot + ".csv", "id,price/" + depot + ",19.99/");
        }
        write(
                "11.csv",
                IntStream.range(1, 600)
                        .mapToObj(euros -> "11," + euros + ".33/11," + euros + ".44/")
                        .collect(Collectors.joining("", "id,price/11,12.5/", "")));
        Source source = checked("SELECT DISTINCT price FROM read_csv('*.csv')");
        Spellings met = scan(source, (rows, _) -> rows.spellings());
        assertThat(met.odd()).containsOnlyKeys("12.5");
        ExpectedToFail.because(
                "scans report only so many spellings",
                () -> assertThatCode(() -> Spellings.requireOneEach(List.of(met)))
                        .doesNotThrowAnyException());
    }

    @Test
    void aPriceWithFewerDecimalsThanTheSamplesCanBeJoinedBy() throws IOException {
        for (int depot = 10; depot < 50; depot++) {
            write(depot + ".csv", "id,price/" + depot + "," + (depot == 11 ? "12.5" : "19.99") + "/");
        }
        Source source = checked("FROM read_csv('*.csv') JOIN (VALUES (12.5), (19.99)) list(price) USING (price)");
        Throwable failure = catchThrowable(() -> scan(source));
        assertThat(Optional.ofNullable(failure).stream())
                .allMatch(refusal -> refusal.toString().contains("other decimals"));
        ExpectedToFail.because(
                "no scan sees how the other side spells it",
                () -> assertThat(failure).isNull());
    }

    @Test
    void aSecondSpellingFailsAStatementThatRunsWhole() throws IOException {
        for (int depot = 10; depot < 50; depot++) {
            write(depot + ".csv", "id,tariff/" + depot + "," + (depot == 11 ? "1.10" : "1.1") + "/");
        }
        String sampled = " FROM read_csv('*.csv') USING SAMPLE 100 PERCENT (bernoulli)";
        for (String keyed :
                List.of("DISTINCT tariff", "count(DISTINCT tariff)", "sum(id) OVER (PARTITION BY tariff)")) {
            assertThatThrownBy(() -> scan(checked("SELECT " + keyed + sampled)), keyed)
                    .hasMessageContaining("1.10");
        }
        String grouped = "SELECT %s FROM read_csv('*.csv') GROUP BY %s USING SAMPLE 100 PERCENT (bernoulli)";
        assertThatThrownBy(() -> scan(checked(grouped.formatted("count(*)", "tariff"))))
                .hasMessageContaining("1.10");
        assertThat(scan(checked(grouped.formatted("sum(tariff)", "id")))).isEqualTo(40);
        Source compared = checked("SELECT tariff = 1.1" + sampled);
        ExpectedToFail.because(
                "only its groups are looked for, not its comparisons",
                () -> assertThatThrownBy(() -> scan(compared)).hasMessageContaining("1.10"));
    }

    /** The first source of a query, as admission leaves it. */
    private Source checked(String query) {
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Pipeline pipeline = Binder.bind(
                    "a.sql",
                    "CREATE TABLE t AS " + query,
                    new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"),
                    catalog::pin);
            return catalog.check(pipeline, pipeline.sources(), files(), _ -> true)
                    .sources()
                    .getFirst();
        }
    }
}

package reckon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.columns.Batches;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.scan.Scanner;
import reckon.input.site.LocalSite;
import reckon.plan.Column;
import reckon.plan.ExpectedFile;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;

/** Input that only a declaration can settle, or that is refused without need. In the texts of files a slash is a line feed. */
class KnownInputIssuesTest {
    private final LocalSite site = new LocalSite();

    @TempDir
    Path root;

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void aSubtotalWithoutALabelIsNoRecord() throws IOException {
        write("a.csv", "who,x,kg/a,x,1/b,x,2/c,x,3/,,6/d,y,7/e,y,7/f,y,7/g,y,7/h,y,7");
        assertThatThrownBy(() -> rows("a.csv")).hasMessageContaining("is the total");
        write("b.csv", "who,x,kg/a,x,1/b,x,2/,,3/d,y,7/e,y,7/f,y,7/g,y,7/h,y,7");
        ExpectedToFail.because(
                "a sound record is too often the sum of two",
                () -> assertThatThrownBy(() -> rows("b.csv")).hasMessageContaining("is the total"));
    }

    @Test
    void aTotalThatCreditsNearlyCancelIsNoRecord() throws IOException {
        String file = "who,kg/" + "a,100/b,-100/".repeat(100_000) + "c,5/%s,5/" + "d,7/".repeat(20);
        write("a.csv", file.formatted("Total"));
        assertThatThrownBy(() -> rows("a.csv")).hasMessageContaining("is the total");
        write("b.csv", file.formatted("Total Kiel"));
        ExpectedToFail.because(
                "far into a file, a small line whose label may be a name is not tested",
                () -> assertThatThrownBy(() -> rows("b.csv")).hasMessageContaining("is the total"));
    }

    @Test
    void fractionsThatAreNeverFilledWithZerosAreRead() throws IOException {
        write("a.csv", "id,price/1,9.5/" + "2,9.99/".repeat(200_000));
        assertThat(rows("a.csv")).isEqualTo(200_001);
        write("b.csv", "id,price/" + "2,9.99/".repeat(200_000) + "1,9.5/");
        ExpectedToFail.because(
                "a sample of one length is taken to be filled to it",
                () -> assertThatCode(() -> rows("b.csv")).doesNotThrowAnyException());
    }

    @Test
    void aDateWithAShortYearIsNoReject(@TempDir Path folder) throws IOException {
        try (InProcess engine = new InProcess(folder)) {
            Files.writeString(
                    Files.createDirectories(engine.input()).resolve("a.csv"), "id,day\n1,01/04/27\n2,01/05/27\n");
            String sql =
                    "CREATE TABLE t AS SELECT day FROM read_csv('a.csv', types = {day: 'DATE'}, store_rejects = true%s)";
            var declared = engine.run(sql.formatted(", dateformat = '%m/%d/%y'"), InProcess.OPTIONS);
            assertThat(RunningCluster.rows("FROM '" + declared.output() + "/t/*.parquet'"))
                    .containsExactlyInAnyOrder("2027-01-04", "2027-01-05");
            assertThatThrownBy(() -> engine.run(sql.formatted(""), InProcess.OPTIONS))
                    .hasMessageContaining("dateformat");
        }
    }

    @Test
    void aPaddedMonthMayBeComparedBesideAGuessedInteger() throws IOException {
        write("a.csv", "id,day/1,2027-01-04/");
        var _ = checked("SELECT id FROM 'a.csv' WHERE month(day) = '01' AND id > 0 AND day(day) IN ('04', '05')");
        for (String guessed :
                List.of("id = '01'", "month(day) + id = '02'", "'01' IN (month(day), id)", "[id][1] = '01'")) {
            assertThatThrownBy(() -> checked("SELECT day FROM 'a.csv' WHERE " + guessed))
                    .hasMessageContaining("leading zero");
        }
    }

    @Test
    void soMayOneThatHasBecomeAColumn() throws IOException {
        write("a.csv", "id,day/1,2027-01-04/");
        String query = "FROM (SELECT month(day) AS m FROM 'a.csv') WHERE m = '01'";
        var _ = checked(query + "::INTEGER");
        Throwable refusal = catchThrowable(() -> checked(query));
        assertThat(Optional.ofNullable(refusal).stream())
                .allMatch(each -> each.toString().contains("leading zero"));
        ExpectedToFail.because(
                "no BIGINT is traced to its column", () -> assertThat(refusal).isNull());
    }

    @Test
    void aDeclarationSettlesAFileWithTwoMeanings(@TempDir Path folder) throws IOException {
        write("a.csv", "Acme,Kiel/Beta,Ulm");
        assertThat(scan(pin("a.csv", "header", "false"))).isEqualTo(2);
        write("a.csv", "id,city/1,Kiel/2,Ulm/Depot,Manager/North,Ann");
        assertThatThrownBy(() -> scan(pin("a.csv", "types", "{'id': 'BIGINT'}")))
                .hasMessageContaining("Depot");

        try (InProcess engine = new InProcess(folder)) {
            Files.writeString(Files.createDirectories(engine.input()).resolve("a.csv"), "who,kg\na,1.250\nb,2.500\n");
            Function<String, List<String>> sum = options -> RunningCluster.rows("FROM '"
                    + engine.run(
                                    "CREATE TABLE t AS SELECT sum(kg)::DOUBLE FROM read_csv('a.csv'" + options + ")",
                                    InProcess.OPTIONS)
                            .output()
                    + "/t/*.parquet'");
            assertThat(sum.apply(", thousands = '.', decimal_separator = ',', delim = ','"))
                    .containsExactly("3750.0");
        }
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
            assertThatThrownBy(() -> catalog.refuseCopies(source, false, _ -> true, files()))
                    .hasMessageContaining("is a copy of");
            assertRefused(source, new ExpectedFile("upload-8f3a.csv", null), "upload-91bc.csv is not in the list");
        }
    }

    @Test
    void twoDepotsMaySendEqualFees() throws IOException {
        Files.copy(write("kiel.csv", "item,fee/rent,100/"), root.resolve("ulm.csv"));
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Source source = catalog.pin(spec("*.csv"));
            catalog.refuseCopies(source, true, _ -> true, files());
            Throwable unlisted = catchThrowable(() -> catalog.refuseCopies(source, false, _ -> true, files()));
            ExpectedToFail.because(
                    "they look like one file that was sent twice",
                    () -> assertThat(unlisted).isNull());
        }
    }

    /** Both results are those of DuckDB 1.5.1. */
    @Test
    void onlyThePathKeepsAFolderFromTypingAKey(@TempDir Path folder) throws IOException {
        try (InProcess engine = new InProcess(folder)) {
            for (String place : List.of("day=4/depot=9", "day=4/depot=10", "day=5/depot=K7")) {
                Files.writeString(
                        Files.createDirectories(engine.input().resolve(place)).resolve("a.csv"), "fee\n5\n");
            }
            Function<String, List<String>> first = days -> RunningCluster.rows("FROM '"
                    + engine.run(
                                    "CREATE TABLE t AS SELECT min(depot) FROM read_csv('" + days
                                            + "/*/a.csv') WHERE day = 4",
                                    InProcess.OPTIONS)
                            .output()
                    + "/t/*.parquet'");
            assertThat(first.apply("day=4")).containsExactly("9");
            assertThat(first.apply("*")).containsExactly("10");
        }
    }

    private void assertRefused(Source source, ExpectedFile listed, String cause) {
        assertThatThrownBy(() -> new Delivery(files(), List.of(listed)).requireAsListed(List.of(source), Map.of()))
                .hasMessageContaining(cause);
    }

    @Test
    void onlyAListShowsThatAnUnseenWriterHasStalled() throws IOException {
        write("a.csv", "id/1/");
        Source source = pin("a.csv");
        assertThatCode(() -> new Delivery(files(), List.of()).requireFinished(List.of(source)))
                .doesNotThrowAnyException();
        assertRefused(source, new ExpectedFile("a.csv", 7L), "has 5 bytes instead of 7");
        assertRefused(source, new ExpectedFile("a.csv", null, DigestUtils.md5Hex("id\n1\n2\n")), "has the checksum");
    }

    @Test
    void aFileThatLooksAnHourOldIsNotWaitedFor() throws IOException {
        Path file = Files.setLastModifiedTime(
                write("a.csv", "id/1/"), FileTime.from(Instant.now().minusSeconds(3_600)));
        List<String> watched = new ArrayList<>();
        new Delivery(files(), List.of())
                .awaitWriters(List.of(pin(file.getFileName().toString())), watched::add);
        assertThat(watched).isEmpty();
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
    void onlyAListShowsAFlippedBitInAPageWithoutAChecksum() throws Exception {
        Path file = copy("SELECT 'v' || range AS t FROM range(1000)", "a.parquet");
        ExpectedFile sent =
                new ExpectedFile("a.parquet", Files.size(file), DigestUtils.sha256Hex(Files.readAllBytes(file)));
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("v500", "v501"), ISO_8859_1);
        assertThat(rows("a.parquet")).isEqualTo(1000);
        assertRefused(pin("a.parquet"), sent, "a.parquet has the checksum");
    }

    @Test
    void aNestedDecimalOfOver38DigitsIsRead() throws Exception {
        Files.copy(resource("nested-wide-decimal.parquet"), root.resolve("a.parquet"));
        ExpectedToFail.because(
                "nested columns are left to DuckDB",
                () -> assertThatCode(() -> rows("a.parquet")).doesNotThrowAnyException());
    }

    @ParameterizedTest
    @ValueSource(strings = {"nested-split-decimal.parquet", "split-uuid.parquet"})
    void valuesOfAFixedLengthAreReadFromSplitStreams(String name) throws Exception {
        Files.copy(resource(name), root.resolve("a.parquet"));
        ExpectedToFail.because(
                "nested columns and rare types are left to DuckDB, which splits only numbers",
                () -> assertThatCode(() -> rows("a.parquet")).doesNotThrowAnyException());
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
        return new SourceSpec.Files(
                glob.contains(".csv") ? Format.CSV : Format.PARQUET,
                List.of(glob),
                new TreeMap<>(option.length == 0 ? Map.<String, String>of() : Map.of(option[0], option[1])));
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
        List<Split> splits = IntStream.range(0, source.files().size())
                .mapToObj(file -> new Split(file, 0, 1))
                .toList();
        try (var duck = reckon.duck.Database.open(
                        Databases.Settings.reading(Scanner.readableFolders(root.toString())));
                Scanner rows = Scanner.open(root.toString(), source, splits, columns(source), List.of(), duck, true)) {
            return Batches.collect(rows, Lists.map(columns(source), Column::type))
                    .rows();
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
        assertThatThrownBy(() -> scan(source)).hasMessageContaining("its folder gives");
    }

    @Test
    void anImpossibleDayOfANamedMonthIsAReject() throws IOException {
        write("a.csv", "id,day/1,2027-01-04/2,30-Feb-2027/");
        Throwable failure =
                catchThrowable(() -> scan(pin("a.csv", "types", "{'day': 'DATE'}", "store_rejects", "true")));
        assertThat(Optional.ofNullable(failure).stream())
                .allMatch(refusal -> refusal.toString().contains("dateformat"));
        ExpectedToFail.because(
                "any word may be a month of 31 days", () -> assertThat(failure).isNull());
    }

    /** The first source of a query, as admission leaves it. */
    private Source checked(String query) {
        try (Catalog catalog = Catalog.shared(site, root.toString(), "")) {
            Pipeline pipeline = Binder.bind(
                    "a.sql",
                    "CREATE TABLE t AS " + query,
                    new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"),
                    catalog::pin);
            pipeline.sources().forEach(each -> catalog.refuseCopies(each, true, _ -> true, files()));
            catalog.check(pipeline.sources());
            return pipeline.sources().getFirst();
        }
    }
}

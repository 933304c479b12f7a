package reckon.input.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.columns.BatchStream;
import reckon.columns.Queries;
import reckon.input.Input;
import reckon.input.scan.Scanner;
import reckon.input.site.InputRoots;
import reckon.input.site.InputSite;
import reckon.input.site.LocalSite;
import reckon.plan.Source;

@Isolated
class InputRootsTest {
    private static final String OUTSIDE = "is under no --input-root";
    private static final String CLOSED = "which no run may read";

    @TempDir
    Path folder;

    private Path file(String path) throws IOException {
        Files.createDirectories(folder.resolve(path).getParent());
        return Files.writeString(folder.resolve(path), "a\n1\n");
    }

    private static void assertReads(InputRoots roots, Object input, String... paths) {
        assertThatCode(() -> roots.check(input.toString(), List.of(paths))).doesNotThrowAnyException();
    }

    private static void assertRefuses(String cause, InputRoots roots, Object input, String... paths) {
        assertThatThrownBy(() -> roots.check(input.toString(), List.of(paths))).hasMessageContaining(cause);
    }

    @Test
    void aRootHoldsWhatLiesUnderItOnceLinksAreFollowed() throws IOException {
        file("disk/data/night/a.csv");
        file("disk/data2/a.csv");
        Path root = Files.createSymbolicLink(folder.resolve("data"), folder.resolve("disk/data"));
        Files.createSymbolicLink(root.resolve("out"), folder.resolve("disk/data2"));
        InputRoots roots = InputRoots.of(List.of(root.toString()));

        assertReads(roots, root.resolve("night"), "a.csv");
        assertReads(roots, folder.resolve("disk/data/night"), "a.csv");
        assertReads(roots, root.resolve("not-there-yet"));
        assertRefuses(OUTSIDE, roots, folder.resolve("disk/data2"));
        assertRefuses(OUTSIDE, roots, root.resolve("out"));
        assertRefuses(OUTSIDE, roots, root.resolve("out/not-there"));
        assertRefuses(OUTSIDE, roots, root.resolve("../disk/data2"));
        assertRefuses(OUTSIDE, roots, "s3://bucket/night");
        assertRefuses("this node has none", InputRoots.of(List.of()), root);
    }

    @Test
    void aPrefixHoldsWholeNamesOfOneBucketAndNeverTheStaging() {
        InputRoots roots = InputRoots.of(List.of("s3://billing/in/"));
        assertReads(roots, "s3://billing/in", "a.csv");
        assertReads(roots, "s3://billing/in/night/", "a.csv");
        assertRefuses(OUTSIDE, roots, "s3://billing/internal");
        assertRefuses(OUTSIDE, roots, "s3://billing2/in");
        assertRefuses(OUTSIDE, roots, "s3://other/../billing/in");
        assertRefuses(OUTSIDE, roots, "/billing/in");
        assertRefuses(OUTSIDE, roots, "s3://billing//in");
        assertRefuses(OUTSIDE, roots, "s3://billing/./in/night");
        assertReads(InputRoots.of(List.of("s3://billing//in")), "s3://billing//in/night", "a.csv");
        assertRefuses(OUTSIDE, InputRoots.of(List.of("s3://billing//in")), "s3://billing/in");

        InputRoots all = InputRoots.anywhere().withoutStagingOf("s3://billing/warehouse");
        assertReads(all, "s3://billing", "in/a.csv");
        assertReads(all, "s3://billing/in", "a..b.csv");
        assertRefuses(CLOSED, all, "s3://billing/in", "a.csv", "../warehouse.data/a.csv");
        assertRefuses(CLOSED, all, "s3://billing", "warehouse.data/run/a.parquet");
        assertRefuses(CLOSED, all, "s3://billing//warehouse.data");
    }

    @Test
    void secretsStateAndStagingAreClosedEvenUnderARoot() throws IOException {
        for (String path : List.of(
                "night/a.csv",
                "night/token",
                "own/notes.csv",
                "worker/worker.lock",
                "worker/scratch/blocks/1",
                "coordinator/ledger/member.json",
                "copy/ca.pem",
                "copy/token",
                "warehouse.staging/run/a.parquet")) {
            file(path);
        }
        Files.createSymbolicLink(folder.resolve("night/b.csv"), folder.resolve("copy/token"));
        InputRoots roots = InputRoots.of(List.of(folder.toString()), folder.resolve("own"))
                .withoutStagingOf(folder.resolve("warehouse").toString());

        assertReads(roots, folder, "night/a.csv", "night/token");
        for (String path : List.of(
                "own/notes.csv",
                "worker/scratch/blocks/1",
                "coordinator/ledger/member.json",
                "copy/token",
                "night/b.csv",
                "warehouse.staging/run/a.parquet")) {
            assertRefuses(CLOSED, roots, folder, "night/a.csv", path);
        }
    }

    /** The SDK reads each of these properties as it does its variable. */
    @ParameterizedTest
    @CsvSource({
        "aws.sharedCredentialsFile, named",
        "aws.configFile, named",
        "aws.configFile, of-the-profile",
        "aws.webIdentityTokenFile, named",
        "aws.containerAuthorizationTokenFile, named"
    })
    void everyFileInWhichTheSdkLooksForSecretsIsClosed(String property, String closed) throws IOException {
        file("a.csv");
        Path named = Files.writeString(
                file("named"), "[profile made-up]\nweb_identity_token_file = " + file("of-the-profile") + "\n");
        assertReads(InputRoots.anywhere(), folder, closed);
        System.setProperty(property, named.toString());
        try {
            assertRefuses(CLOSED, InputRoots.anywhere(), folder, closed);
            Files.writeString(named, "no profile at all");
            assertReads(InputRoots.anywhere(), folder, "a.csv");
        } finally {
            System.clearProperty(property);
        }
    }

    /** The link is made after the listing has been checked, in place of the file or of its folder. */
    @ParameterizedTest
    @CsvSource({"in/a.csv, worker/a.csv", "in, worker"})
    @EnabledOnOs(OS.LINUX)
    void aLinkThatIsSwappedAfterTheCheckLeadsToNoNodesState(String swapped, String target) throws IOException {
        file("worker/worker.lock");
        Files.writeString(file("worker/a.csv"), "secret\n1\n");
        Files.writeString(file("in/a.csv"), "public\n1\n");
        Store real = Store.at(folder.toString(), false);
        Store swapping = (Store) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open") && !Files.exists(folder.resolve("moved"))) {
                        Files.move(folder.resolve(swapped), folder.resolve("moved"));
                        Files.createSymbolicLink(folder.resolve(swapped), folder.resolve(target));
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        try (LocalSite racing = new LocalSite((_, _) -> swapping)) {
            assertThat(racing.survey(new InputSite.SurveyRequest(folder.toString(), Input.spec("in/a.csv")))
                            .toString())
                    .doesNotContain("secret")
                    .contains("has changed");
        }
    }

    /** The link stands only while DuckDB reads, so no later look shows it. */
    @ParameterizedTest
    @CsvSource({"in/a.parquet, worker/a.parquet", "in, worker"})
    @EnabledOnOs(OS.LINUX)
    void duckDbReadsTheFileThatWasChecked(String swapped, String target) throws Exception {
        try (Input input = new Input(folder)) {
            input.copy("SELECT ['secret'] AS list", "worker/a.parquet");
            input.copy("SELECT ['public'] AS list", "in/a.parquet");
            Source source = input.pin("in/a.parquet");
            Queries racing = (sql, types) -> {
                try {
                    Files.move(folder.resolve(swapped), folder.resolve("moved"));
                    Files.createSymbolicLink(folder.resolve(swapped), folder.resolve(target));
                    BatchStream rows = input.queries.query(sql, types);
                    Files.delete(folder.resolve(swapped));
                    Files.move(folder.resolve("moved"), folder.resolve(swapped));
                    return rows;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
            assertThat(Input.rows(Scanner.open(
                            folder.toString(),
                            source,
                            Input.pieces(source),
                            Input.columns(source),
                            List.of(),
                            racing,
                            true)))
                    .containsExactly("[public]");
        }
    }
}

package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.known.ExpectedToFail;

/** What the borders of projects do not keep apart, and what a restore loses of them. */
@Execution(ExecutionMode.CONCURRENT)
class ProjectLimitsTest {
    private static final String NIGHT = """
            CREATE TABLE bills AS SELECT next_number(getvariable('series'), row_number() OVER (ORDER BY item)) AS no, item
            FROM (SELECT i || getvariable('night') AS item FROM range(2) t(i)) ANTI JOIN claimed('billed') USING (item);
            CREATE UNIQUE INDEX billed ON bills (item);
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** A client with its own notes. */
    private record User(Outpost cluster, Path credentials, Path home, Path pipeline) {
        Reckon.Result call(Object... words) {
            return Reckon.call(
                    Map.of(Reckon.DATA_HOME, home.toString()),
                    Stream.concat(
                                    Stream.of(words),
                                    Stream.of("--cluster", cluster.address, "--credentials", credentials))
                            .toArray());
        }

        Reckon.Result bill(String key, String series) {
            return call(
                    "run",
                    pipeline,
                    "--input",
                    cluster.input,
                    "--key",
                    key,
                    "--set",
                    "night=" + key,
                    "--set",
                    "series=" + series,
                    "--json");
        }
    }

    @Test
    void projectsDoNotRepeatOrHoldUpOthersNumbers() throws IOException {
        try (Outpost cluster = Outpost.on(folder.resolve("cluster"), folder.resolve("warehouse"))) {
            cluster.status();
            User operator = userOf(cluster, cluster.credentials.folder());
            List.of("acme", "beta").forEach(name -> found(cluster, name));
            operator.bill("monday", "INV").expect(0);
            User tenant = tenantOf(cluster, "acme", "anna");

            tenant.bill("acme/monday", "FEES").expect(0);
            assertThat(operator.call("series", "start", "beta/FEES", 2)
                            .expect(2)
                            .err())
                    .contains("reckon series advance acme/FEES NUMBER");
            operator.call("series", "advance", "acme/FEES", 1000).expect(0);
            operator.call("series", "start", "beta/FEES", 2).expect(0);
            assertThat(firstOf(operator.bill("beta/tuesday", "FEES"), "beta/FEES"))
                    .isEqualTo(3);
            assertThat(firstOf(tenant.bill("acme/late", "FEES"), "acme/FEES")).isEqualTo(1001);

            operator.bill("beta/hire", "HIRE").expect(0);
            operator.call("series", "start", "acme/HIRE", 2).expect(2);
            tenant.call("series", "separate", "acme/HIRE").expect(2);
            operator.call("series", "separate", "acme/HIRE").expect(0);
            operator.call("series", "start", "acme/HIRE", 2).expect(0);

            operator.bill("beta/rent", "RENT").expect(0);
            tenant.call("series", "start", "acme/RENT", 2).expect(0);
            tenant.bill("acme/rent", "RENT").expect(0);
            Reckon.Result leftBehind = operator.bill("beta/late", "RENT");
            ExpectedToFail.because(
                    "a project's token must not learn of another project's series",
                    () -> assertRefusedOrAfter(leftBehind, "beta/RENT", 4));

            for (String verb : List.of("start", "advance")) {
                assertThat(tenant.call("series", verb, "acme/INV", 5000)
                                .expect(2)
                                .err())
                        .contains("reckon series separate acme/INV");
            }
            tenant.call("series", "separate", "acme/INV").expect(0);
            tenant.call("series", "start", "acme/INV", 5000).expect(0);
            assertThat(firstOf(operator.bill("tuesday", "INV"), "INV")).isEqualTo(3);

            tenant.call("series", "start", "acme/TOLL", 5000).expect(0);
            operator.call("series", "start", "TOLL", 0).expect(0);
            operator.bill("toll-1", "TOLL").expect(0);
            Reckon.Result outside = operator.bill("toll-2", "TOLL");
            ExpectedToFail.because("a series without runs counts as the later one", () -> outside.expect(0));
            assertThat(outside.err()).contains("reckon series separate acme/TOLL");

            FileUtils.deleteDirectory(folder.resolve("warehouse/.reckon/claims").toFile());
            Reckon.Result unclaimed = tenant.bill("acme/wednesday", "FEES");
            String advice = Pattern.compile("`reckon (index forget [^`]*)`")
                    .matcher(unclaimed.out())
                    .results()
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(unclaimed.out()))
                    .group(1);
            Reckon.Result followed = tenant.call((Object[]) advice.split(" ", -1));
            ExpectedToFail.because("the advice lacks the project's name", () -> followed.expect(0));
        }
    }

    @Test
    void aRestoreLosesNoNumberProjectOrName() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder.resolve("cluster"), warehouse)) {
            cluster.status();
            User operator = userOf(cluster, cluster.credentials.folder());
            operator.bill("monday", "INV").expect(0);
            found(cluster, "acme");
            operator.call("series", "start", "acme/INV", 2).expect(0);
            tenantOf(cluster, "acme", "anna");
            operator.call("token", "revoke", "anna").expect(0);
            operator.call("token", "create", "anna", "--role", "reader").expect(2);

            restart(
                    cluster,
                    () -> FileUtils.copyDirectory(
                            warehouse.toFile(), folder.resolve("backup").toFile()));
            cluster.status();
            assertThat(firstOf(operator.bill("late", "INV"), "INV")).isEqualTo(3);
            found(cluster, "beta");
            operator.bill("beta/monday", "FEES").expect(0);
            User clerk = new User(cluster, operator.credentials, folder.resolve("clerk"), operator.pipeline);
            clerk.bill("dues-1", "DUES").expect(0);
            clerk.call("series", "start", "acme/DUES", 2).expect(0);
            assertThat(firstOf(clerk.bill("acme/dues-2", "DUES"), "acme/DUES")).isEqualTo(3);
            restart(cluster, () -> {
                FileUtils.deleteDirectory(folder.resolve("cluster/nodes/c1").toFile());
                FileUtils.deleteDirectory(warehouse.toFile());
                Files.move(folder.resolve("backup"), warehouse);
            });
            operator.call("coordinator", "recover").expect(0);

            Reckon.Result reused = operator.call("token", "create", "anna", "--role", "reader");
            ExpectedToFail.because("a rebuilt ledger knows no token's name", () -> reused.expect(2));

            Path token = tenantOf(cluster, "acme", "bert").credentials;
            User moved = new User(cluster, token, operator.home, operator.pipeline);
            assertThat(moved.bill("acme/tuesday", "INV").expect(2).err()).contains("reckon series advance INV 4");

            assertThat(operator.bill("beta/tuesday", "INV").expect(2).err()).contains("project create beta");
            operator.call("series", "advance", "INV", 4).expect(0);
            assertThat(moved.bill("acme/tuesday", "INV").expect(2).err()).contains("reckon series advance acme/INV 4");
            operator.call("series", "advance", "acme/INV", 4).expect(0);
            Reckon.Result unnoted = new User(
                            cluster, operator.credentials, folder.resolve("new-home"), operator.pipeline)
                    .bill("beta/tuesday", "INV");
            ExpectedToFail.because("only the notes know of a lost project", () -> unnoted.expect(2));
            unnoted.expect(0);
            operator.call("series", "advance", "acme/INV", 6).expect(0);
            assertThat(firstOf(moved.bill("acme/tuesday", "INV"), "acme/INV")).isEqualTo(7);

            clerk.call("series", "advance", "DUES", 2).expect(0);
            clerk.call("series", "advance", "acme/DUES", 4).expect(0);
            assertThat(clerk.bill("dues-3", "DUES").expect(2).err()).contains("has gone on as 'acme/DUES'");
            clerk.bill("acme/dues-3", "DUES").expect(0);
            assertThat(clerk.bill("dues-4", "DUES").expect(2).err()).contains("reckon series advance DUES 6");
        }
    }

    private static void restart(Outpost cluster, IORunnable meanwhile) throws IOException {
        cluster.coordinator.kill();
        cluster.workers().getFirst().kill();
        meanwhile.run();
        cluster.coordinator.start();
        cluster.workers().getFirst().start();
        Wait.until("the coordinator answers", () -> {
            try {
                return cluster.client().endpoints().getFirst().call("/v1/node", null, Wait.LIMIT) != null;
            } catch (IOException notYet) {
                Wait.millis(100);
                return false;
            }
        });
    }

    private static void found(Outpost cluster, String project) {
        cluster.client().post("/v1/projects/" + project, Map.of("input_roots", List.of(cluster.input.toString())));
        cluster.call("index", "start", project + "/billed").expect(0);
    }

    private User tenantOf(Outpost cluster, String project, String name) throws IOException {
        Path credentials = Files.createDirectory(folder.resolve(name));
        Files.writeString(
                credentials.resolve("token"),
                cluster.client()
                        .post("/v1/tokens/" + name, Map.of("role", "operator", "project", project))
                        .path("token")
                        .asString());
        PathUtils.copyFileToDirectory(cluster.credentials.folder().resolve("ca.pem"), credentials);
        return userOf(cluster, credentials);
    }

    private User userOf(Outpost cluster, Path credentials) throws IOException {
        return new User(
                cluster,
                credentials,
                folder.resolve("home-of-" + credentials.getFileName()),
                Files.writeString(folder.resolve("night.sql"), NIGHT));
    }

    private static long firstOf(Reckon.Result run, String series) {
        return Outpost.firstOf(run.expect(0).json(), series);
    }

    private static void assertRefusedOrAfter(Reckon.Result run, String series, long last) {
        if (run.exitCode() != 2) {
            assertThat(firstOf(run, series)).isGreaterThan(last);
        }
    }
}

package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.client.Client;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.s3.LocalS3;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A pipeline bills, is moved into a project, and has nights corrected and retired on both sides. Everything is then lost but
 * the client's notes and a backup that ran during some of that. The operator runs `recover`, and only what the refusals print.
 * {@code -Dstory=N} draws another story, and {@code -Dseeds=N} restores more backups of it.
 */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("BackupStoriesTest")
class BackupStoriesTest {
    private static final int STORY = Integer.getInteger("story", 0);
    private static final int SEEDS = Integer.getInteger("seeds", 4);
    private static final String PROJECT = "acme";
    private static final String SQL = """
            CREATE TABLE bills AS SELECT next_number('INV', row_number() OVER (ORDER BY item)) AS no, item
            FROM read_csv(getvariable('file')) ANTI JOIN claimed('billed') USING (item);
            CREATE UNIQUE INDEX billed ON bills (item);
            """;
    private static final Pattern ADVICE =
            Pattern.compile("(?m)^ +reckon ((?:series advance|project create|index start) .*?)(?: --cluster.*)?$");
    private static final Pattern LOST_CLAIMS = Pattern.compile("index forget \\S*billed --run '?([\\w/-]+)");
    private static final int MOST_REFUSALS = 12;

    private enum Step {
        NIGHT,
        CORRECTION,
        RETIREMENT,
        MOVE
    }

    /** @param step how many had ended before it */
    private record Night(
            String key, List<String> items, @Nullable String replaces, int step) {
        String project() {
            return Project.namedBy(key);
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final List<Night> nights = new ArrayList<>();
    private final Set<Long> sent = new HashSet<>();
    private final List<Integer> retirements = new ArrayList<>();
    private final Set<String> forgotten = new HashSet<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noNumberRepeatsAndOnlyWhatTheOperatorGaveUpIsBilledAgain(boolean onS3) throws IOException {
        Backups backups = onS3 ? Backups.of(LocalS3.shared()) : Backups.of(folder.resolve("shared"));
        Files.createDirectories(folder.resolve("shared/warehouse"));
        Files.writeString(folder.resolve("bill.sql"), SQL);
        List<String> wrapper = onS3 ? LocalS3.shared().wrapper() : List.of();
        try (Outpost cluster = new Outpost(folder, backups.warehouse(), wrapper, Map.of())) {
            Node worker = cluster.startWorker("w0", wrapper, Map.of());
            cluster.awaitWorker("w0", seen -> seen.path("alive").asBoolean(false));
            Random random = new Random(2L * STORY + (onS3 ? 1 : 0));
            int steps = tell(cluster, backups, random);
            Files.move(folder.resolve("home"), folder.resolve("notes"));
            for (int seed = 0; seed < SEEDS; seed++) {
                cluster.coordinator.kill();
                worker.kill();
                FileUtils.deleteDirectory(folder.resolve("nodes/c1").toFile());
                FileUtils.deleteDirectory(folder.resolve("home").toFile());
                FileUtils.copyDirectory(
                        folder.resolve("notes").toFile(), folder.resolve("home").toFile());
                // In turn, two backups meet a retirement, and two any steps.
                int first =
                        seed % 4 < 2 ? retirements.get(random.nextInt(retirements.size())) : random.nextInt(1, steps);
                int last = Math.min(steps, first + random.nextInt(1, 4));
                List<String> lacking = backups.restoreInOrder(random, seed % 2 == 1, first, last);
                cluster.coordinator.start();
                worker.start();
                try {
                    recoverAndBill(cluster, first);
                } catch (AssertionError e) {
                    throw new AssertionError(
                            "seed %d, whose backup began after step %d of %s and lacks %s"
                                    .formatted(seed, first, nights, lacking),
                            e);
                }
            }
        }
    }

    /** Returns the number of its steps. */
    private int tell(Outpost cluster, Backups backups, Random random) throws IOException {
        List<Step> steps = new ArrayList<>(List.of(Step.NIGHT));
        for (List<Step> act : List.of(
                List.of(Step.NIGHT, Step.CORRECTION),
                List.of(Step.MOVE),
                List.of(Step.NIGHT),
                List.of(Step.NIGHT, Step.CORRECTION, Step.CORRECTION, Step.RETIREMENT, Step.RETIREMENT))) {
            List<Step> shuffled = new ArrayList<>(act);
            Collections.shuffle(shuffled, random);
            steps.addAll(shuffled);
        }
        String project = Project.NONE;
        List<Night> standing = new ArrayList<>();
        for (int at = 0; at < steps.size(); at++) {
            switch (steps.get(at)) {
                case NIGHT -> {
                    List<String> items = List.of("item-" + at + "a", "item-" + at + "b");
                    standing.add(publish(cluster, new Night(Project.fullName(project, "n" + at), items, null, at)));
                }
                case CORRECTION -> {
                    Night wrong = standing.remove(random.nextInt(standing.size()));
                    standing.add(publish(cluster, new Night(wrong.key + "-b", wrong.items, wrong.key, at)));
                }
                case RETIREMENT -> {
                    call(cluster, "retire", standing.remove(random.nextInt(standing.size())).key)
                            .expect(0);
                    retirements.add(at);
                }
                case MOVE -> {
                    project = PROJECT;
                    call(cluster, "project", "create", project).expect(0);
                    call(cluster, "series", "start", project + "/INV", Collections.max(sent))
                            .expect(0);
                    call(cluster, "index", "start", project + "/billed").expect(0);
                }
            }
            backups.noteNight();
        }
        return steps.size();
    }

    private Night publish(Outpost cluster, Night night) throws IOException {
        assertThat(sent.addAll(numbersOf(bill(cluster, night), sent))).isTrue();
        nights.add(night);
        return night;
    }

    /** @param safe how many steps had ended when the backup began */
    private void recoverAndBill(Outpost cluster, int safe) throws IOException {
        Wait.until(
                "the coordinator has read its folder",
                () -> cluster.call("status").out().contains("recover"));
        Reckon.Result recovery = cluster.call("coordinator", "recover");
        if (recovery.exitCode() != 0) {
            assertThat(recovery.err()).contains("--accept-loss");
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);
        }
        for (Night night : nights) {
            Wait.until(night.key + " is settled, or asks for an operator", () -> {
                JsonNode run = recordOf(cluster, night);
                if (run.path("waiting_for").asString("").contains("reckon void " + night.key)) {
                    cluster.call("void", night.key).expect(0);
                }
                return run.isMissingNode() || Client.hasEnded(run);
            });
        }

        forgotten.clear();
        Set<Long> used = new HashSet<>(sent);
        for (String project : List.of(PROJECT, Project.NONE)) {
            List<Night> own = Lists.filter(nights, night -> night.project().equals(project));
            List<String> again = Stream.concat(
                            Stream.of("new-" + project), own.stream().flatMap(night -> night.items.stream()))
                    .distinct()
                    .toList();
            String key = Project.fullName(project, "next");
            used.addAll(numbersOf(bill(cluster, new Night(key, again, null, 0)), used));
            List<String> billed = itemsOf(cluster, key);
            assertThat(billed).contains("new-" + project);
            for (Night night : own) {
                JsonNode run = recordOf(cluster, night);
                boolean stands =
                        run.path("state").asString("").matches("published|missing") && !forgotten.contains(night.key);
                assertThat(stands || night.step >= safe)
                        .as("%s was whole before the backup, and is %s", night.key, run)
                        .isTrue();
                if (stands && !run.has("replaced_by")) {
                    assertThat(billed).as("%s stands", night.key).doesNotContainAnyElementsOf(night.items);
                }
                if (stands && night.replaces != null && night.step < safe) {
                    assertThat(recordOf(cluster, night.replaces).has("replaced_by"))
                            .as("%s stays replaced", night.replaces)
                            .isTrue();
                }
            }
        }
    }

    /** Follows the refusals until the night is published. */
    private JsonNode bill(Outpost cluster, Night night) throws IOException {
        String file = night.key.replace('/', '-') + ".csv";
        Path rows = Files.write(cluster.input.resolve(file), Lists.join(List.of("item"), night.items));
        Files.setLastModifiedTime(rows, FileTime.fromMillis(0));
        List<Object> words = new ArrayList<>(List.of(
                "run", folder.resolve("bill.sql"), "--input", cluster.input, "--key", night.key, "--set=file=" + file));
        words.addAll(night.replaces == null ? List.of("--json") : List.of("--json", "--replaces", night.replaces));
        for (int refusals = 0; ; refusals++) {
            Reckon.Result result = call(cluster, words.toArray());
            if (result.exitCode() == 0) {
                return result.json();
            }
            Matcher advice = ADVICE.matcher(result.err());
            Matcher lost = LOST_CLAIMS.matcher(result.err());
            assertThat(refusals).as(result.err()).isLessThan(MOST_REFUSALS);
            if (advice.find()) {
                call(cluster, (Object[]) advice.group(1).split(" ")).expect(0);
            } else {
                assertThat(lost.find()).as(result.err()).isTrue();
                call(cluster, (Object[]) lost.group().replace("'", "").split(" "))
                        .expect(0);
                forgotten.add(lost.group(1));
            }
        }
    }

    private static List<Long> numbersOf(JsonNode run, Set<Long> used) {
        List<Long> numbers = run.path("series")
                .valueStream()
                .flatMap(drawn -> LongStream.rangeClosed(
                                drawn.path("first").asLong(), drawn.path("last").asLong())
                        .boxed())
                .toList();
        assertThat(numbers)
                .as("the numbers of %s", run.path("key"))
                .isNotEmpty()
                .noneMatch(used::contains);
        return numbers;
    }

    private List<String> itemsOf(Outpost cluster, String key) {
        String project = Project.namedBy(key);
        String query = "SELECT item FROM 'published/%s/bills/*.parquet'".formatted(Project.shortName(project, key));
        return call(cluster, "query", query, "--json", "--project=" + project)
                .expect(0)
                .json()
                .path("rows")
                .valueStream()
                .map(row -> row.path("item").asString())
                .toList();
    }

    private static JsonNode recordOf(Outpost cluster, Night night) {
        return recordOf(cluster, night.key);
    }

    private static JsonNode recordOf(Outpost cluster, String key) {
        return cluster.client().get(Client.runPath(key)).orElse(MissingNode.getInstance());
    }

    private Reckon.Result call(Outpost cluster, Object... words) {
        return Reckon.call(
                Map.of(Reckon.DATA_HOME, folder.resolve("home").toString()),
                Stream.concat(
                                Stream.of(words),
                                Stream.of("--cluster", cluster.address, "--credentials", cluster.credentials.folder()))
                        .toArray());
    }
}

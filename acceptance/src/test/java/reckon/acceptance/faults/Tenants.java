package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.file.PathUtils;
import reckon.client.Client;
import reckon.net.Credentials;
import tools.jackson.databind.JsonNode;

/**
 * Two projects, each with a token of its own, that work through all episodes. Their books have the same SQL, keys, series, index
 * and shipments as each other's and as those outside, so whatever crosses a border is refused, left out or billed twice. They
 * prepare each delivery before they submit it, and between books they may run costly nights, which have checkpoints.
 *
 * <p>While a project has a series or an index, none of that name may begin outside by itself. That beginning is to be met under
 * faults, so until then the projects bill without either.
 */
final class Tenants {
    private static final List<String> PROJECTS = List.of("acme", "globex");
    private static final int LATEST_CANCELLATION_MILLIS = 6000;
    private static final int PAUSE_MILLIS = 200;
    private static final String SERIES = "SHP";
    /** So that their books with numbers begin at 0, as those outside do. */
    private static final int FIRST_EARLY_BOOK = 1000;

    private final Trial trial;
    private final Deliveries deliveries;
    private final List<CompletableFuture<Void>> loops;
    private final AtomicInteger prepared = new AtomicInteger();
    private final Set<String> costly = ConcurrentHashMap.newKeySet();
    private final Set<String> billing = ConcurrentHashMap.newKeySet();
    /** The number of each project's present book, by prefix. */
    private final Map<String, Integer> books = new ConcurrentHashMap<>();

    private volatile boolean keepsToNumbers;
    private volatile boolean hasPrepared;
    private volatile boolean hasCostlyNights;
    private volatile boolean stopped;

    /** They must have been declared. */
    Tenants(Trial trial, Random random) {
        this.trial = trial;
        deliveries = new Deliveries(trial.folder, trial.input, Optional.empty());
        loops = PROJECTS.stream()
                .map(project -> {
                    Random own = new Random(random.nextLong());
                    return Wait.inBackground(() -> work(project + "/", own));
                })
                .toList();
    }

    /** To be called before any book is played. */
    static void declare(Trial trial) throws IOException {
        Client operator = trial.cluster.client(Wait.LIMIT);
        List<String> roots = List.of(
                Files.createDirectories(trial.folder.resolve(Deliveries.NAME)).toString(),
                trial.input.toString(),
                Bucket.INPUT);
        for (String project : PROJECTS) {
            var _ = operator.post("/v1/projects/" + project, Map.of("input_roots", roots));
            JsonNode token = operator.post("/v1/tokens/" + project, Map.of("role", "operator", "project", project));
            Credentials own = credentialsOf(trial, project);
            PathUtils.copyDirectory(trial.cluster.credentials.folder(), own.folder());
            Files.writeString(own.folder().resolve("token"), token.path("token").asString() + "\n");
            trial.clients.sendAs(project + "/", own);
        }
    }

    /** Whatever fault is under way. An answer may be lost, so each command may come twice. */
    private void startBilling(String prefix) {
        trial.history.add(new Event.Asked(trial.history.now(), "series start " + prefix + SERIES));
        insist("/v1/series/" + Shelves.folderOf(prefix) + SERIES, Map.of("last", 0));
        insist("/v1/indexes/" + Shelves.folderOf(prefix) + "billed_shipments/start", Map.of());
    }

    private void insist(String path, Object body) {
        Wait.until(path + " is confirmed", () -> {
            trial.clients.requireOpen();
            return trial.clients.tryPost(path, body).isPresent();
        });
    }

    private static Credentials credentialsOf(Trial trial, String project) {
        return new Credentials(trial.folder.resolve("credentials-" + project));
    }

    void addCostlyNights() {
        hasCostlyNights = true;
    }

    /** Once each has sent a job with the names that are in use outside, they send no further one, even in the middle of a book. */
    void stop() {
        awaitBilling();
        stopped = true;
    }

    void awaitBilling() {
        Wait.until(
                "each project bills",
                () -> billing.size() == PROJECTS.size() || loops.stream().anyMatch(CompletableFuture::isDone));
    }

    /** From now on each new book draws numbers, and no costly night comes between two. */
    void keepToNumbers() {
        keepsToNumbers = true;
    }

    /** Returns once each has ended the book that it is playing, or throws what has ended its work. */
    void awaitOpenBooks() {
        Map<String, Integer> open = Map.copyOf(books);
        Wait.until("each project has ended its book", () -> {
            loops.forEach(loop -> loop.getNow(null));
            return open.entrySet().stream().noneMatch(books.entrySet()::contains);
        });
    }

    /** Whether each has drawn the numbers of shipments with one of those runs. */
    boolean haveNumberedWith(Set<String> runIds) {
        List<String> drawn = trial.cluster
                .status()
                .path("runs")
                .valueStream()
                .map(Event.Run::of)
                .filter(run -> runIds.contains(run.id()))
                .flatMap(run -> run.series().keySet().stream())
                .toList();
        return PROJECTS.stream().allMatch(project -> drawn.contains(project + "/" + SERIES));
    }

    /** Each token must still work, and show just its project's runs. Returns how many files they were told to have prepared. */
    int finish() {
        loops.forEach(Wait::resultOf);
        List<String> all = keysIn(trial.cluster.status());
        for (String project : PROJECTS) {
            Client own = trial.cluster.client(Wait.LIMIT, trial.cluster.coordinators, credentialsOf(trial, project));
            assertThat(keysIn(own.get("/v1/status").orElseThrow()))
                    .allMatch(key -> key.startsWith(project + "/"))
                    .containsAll(all.stream()
                            .filter(key -> key.startsWith(project + "/"))
                            .toList());
        }
        return prepared.get();
    }

    /** How many tasks the last executions of costly nights took from checkpoints. */
    long reusedTasks() {
        return costly.stream()
                .flatMap(key -> trial.cluster.analysisOf(key).path("stages").valueStream())
                .mapToLong(stage -> stage.path("stored").path("reused_tasks").asLong(0))
                .sum();
    }

    private static List<String> keysIn(JsonNode status) {
        return status.path("runs")
                .valueStream()
                .map(run -> run.path("key").asString())
                .toList();
    }

    private void work(String prefix, Random random) {
        for (int number = FIRST_EARLY_BOOK;
                !trial.cluster.status().path("series").has(SERIES);
                number++) {
            new Book(trial, number, random, prefix, deliveries, this::prepare).play(Book.Story.OVERLAP_WITHOUT_NUMBERS);
        }
        startBilling(prefix);
        for (int number = 0; number == 0 || !stopped; number++) {
            books.put(prefix, number);
            Book.Story story = keepsToNumbers
                    ? Book.Story.OVERLAP_WITH_NUMBERS
                    : Book.Story.values()[random.nextInt(Book.Story.values().length)];
            new Book(trial, number, random, prefix, deliveries, this::prepare).play(story);
            if (hasCostlyNights && !keepsToNumbers && !stopped) {
                weigh(prefix + "costly-" + number, number, random);
            }
        }
    }

    /** However short the trial, it goes on until some file has been prepared. */
    private boolean prepare(Job job, Path input) {
        if (job.pipeline() != Pipeline.ROLL_UP) {
            Wait.until("a delivery is prepared", () -> (stopped && hasPrepared) || (pass(job, input) && hasPrepared));
        }
        boolean goesOn = !stopped;
        if (job.pipeline() != Pipeline.UNBILLED_WITHOUT_NUMBERS) {
            billing.add(job.prefix());
        }
        return goesOn;
    }

    private boolean pass(Job job, Path input) {
        trial.clients.requireOpen();
        Optional<JsonNode> found = Preparers.pass(trial, trial.clients.request(job, input));
        if (found.isEmpty()) {
            Wait.millis(PAUSE_MILLIS);
            return false;
        }
        assertThat(found.get().path("problems"))
                .as("the problems of %s", job.key())
                .isEmpty();
        prepared.addAndGet(found.get().path("new_files").asInt());
        if (found.get().path("prepared_files").asInt() > 0) {
            hasPrepared = true;
        }
        return true;
    }

    /** Two nights in three are cancelled at some moment. If that ends them, their key is given an edited pipeline. */
    private void weigh(String key, int salt, Random random) {
        Job job = Job.of(key, Pipeline.SALTED).numbering(salt);
        costly.add(key);
        Clients.Submission first = trial.submit(job);
        if (random.nextInt(3) > 0) {
            long moment = trial.history.now() + 1000L * random.nextInt(LATEST_CANCELLATION_MILLIS);
            Wait.until("it is time to cancel", () -> first.isDone() || trial.history.now() > moment);
            var _ = trial.clients.cancel(key);
        }
        if (first.result().path("state").asString().equals("failed") && !stopped) {
            Job edited = Job.of(key, Pipeline.SALTED_EDITED)
                    .named(key, key + "-edited")
                    .numbering(salt);
            var _ = trial.clients.settle(edited, trial.input, trial.cluster.coordinators);
        }
    }
}

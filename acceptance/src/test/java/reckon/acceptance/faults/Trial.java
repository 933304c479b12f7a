package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.plan.Trials;
import reckon.sql.Sql;
import reckon.task.Folders;

/**
 * A cluster with its faults, clients and readers. Its history and the nodes' logs stay under acceptance/target/faults,
 * and so does everything else unless the check passes.
 */
final class Trial implements AutoCloseable {
    /** With 290m, the least that a worker accepts, blocks and sorts go to disk. */
    static final String MEMORY = System.getProperty("faults.memory", "600m");

    final Path folder;
    final Path input;
    final History history;
    final Cluster cluster;
    final Faults faults;
    final Clients clients;
    final Deliveries deliveries;
    final Retirements retirements;
    private final Readers readers;
    private boolean passed;

    /** Nothing runs until {@link #start}. */
    Trial(String name) throws IOException {
        this(name, Setup.PLAIN);
    }

    Trial(String name, Setup setup) throws IOException {
        this(name, setup, 3, true);
    }

    /** @param takesTraps whether the workers have the debugger's agent that a {@link Trap} needs */
    Trial(String name, Setup setup, int coordinators, boolean takesTraps) throws IOException {
        input = setup.input().folder();
        Folders.delete(Input.TRIALS.resolve(name));
        folder = Files.createDirectories(Input.TRIALS.resolve(name)).toRealPath();
        history = new History(folder.resolve("history.jsonl"));
        cluster = new Cluster(folder, setup, input, coordinators, takesTraps);
        setup.machines().forEach(machine -> cluster.addWorker(machine, MEMORY));
        faults = new Faults(cluster, history);
        clients = new Clients(cluster, history);
        deliveries = new Deliveries(folder, input, cluster.disks);
        retirements = new Retirements(cluster, history, retired());
        readers = new Readers(cluster, history);
    }

    /** Starts every node, with one more worker for each machine number given. */
    void start(int... machines) {
        IntStream.of(machines).forEach(machine -> cluster.addWorker(machine, MEMORY));
        if (cluster.setup.store() == Setup.Store.FOUR_MACHINES) {
            faults.revive(cluster.store());
            cluster.bucket.orElseThrow().create();
        }
        faults.calm();
        if (cluster.gateways.isPresent()) {
            cluster.bucket.orElseThrow().uploadInput(input);
        }
    }

    Clients.Submission submit(Job job) {
        return clients.submit(job, input);
    }

    /** Ends the faults and the readers, and holds all that happened against the promises. */
    List<Event> check() {
        return check(finish());
    }

    List<Event> check(List<Event> events) {
        assertThat(violations(events)).as("the promises, by %s", folder).isEmpty();
        passed = true;
        return events;
    }

    List<Event> finish() {
        cluster.gateways.ifPresent(FaultyGateways::calm);
        faults.calm();
        Wait.until(
                "every run has ended",
                () -> cluster.status().path("runs").valueStream().allMatch(Client::hasEnded));
        try {
            Wait.until("scratch and staging are empty again", () -> leftovers().isEmpty());
        } catch (AssertionError e) {
            throw new AssertionError("left over: " + leftovers(), e);
        }
        Wait.until("the files of retired runs are gone", retirements::areDone);
        readers.finish();
        readers.askLeader();
        cluster.nodes().forEach(Node::destroy);
        return history.events();
    }

    /** The output of a dry run stays in its staging for a day. */
    private List<Path> leftovers() {
        return Stream.concat(
                        Stream.of(cluster.staging()),
                        cluster.workers.stream().map(worker -> worker.folder.resolve("scratch")))
                .flatMap(LiveFiles::under)
                .filter(file ->
                        !(file.startsWith(cluster.staging()) && file.toString().contains(Trials.LABEL)))
                .toList();
    }

    List<Violation> violations(List<Event> events) {
        return Stream.of(
                        HistoryCheck.of(events),
                        FailureCheck.of(events),
                        LogCheck.of(logs(), History.only(Event.FullDisks.class, events)),
                        RowCheck.of(events, this::tablesOf, input),
                        BillCheck.of(events, this::chargesOf))
                .flatMap(List::stream)
                .toList();
    }

    /** The address of each worker's machine. */
    Map<String, String> machines() {
        return cluster.workers.stream()
                .collect(Collectors.toMap(worker -> worker.id, worker -> cluster.network.host(worker.machine)));
    }

    /** Also of coordinators that were replaced. */
    List<Path> logs() {
        return LiveFiles.under(folder.resolve("logs"))
                .filter(log -> cluster.store().stream().noneMatch(store -> store.log.equals(log)))
                .toList();
    }

    /** What a job of a book has billed, or its roll-up has seen. */
    List<Delivery.Charge> chargesOf(Job job) {
        Path table = tablesOf(job.key())
                .resolve(
                        job.pipeline() == Pipeline.ROLL_UP
                                ? "seen"
                                : job.pipeline().tableOfShipments());
        return RunningCluster.rows(
                        "SELECT shipment, customer, cents FROM read_parquet(" + Sql.literal(table + "/*") + ")")
                .stream()
                .map(row -> Stream.of(row.split(",")).mapToLong(Long::parseLong).toArray())
                .map(row -> new Delivery.Charge(row[0], row[1], row[2]))
                .toList();
    }

    private Path tablesOf(String key) {
        String name = Shelves.folderOf(key);
        return (Files.exists(retired().resolve(name)) ? retired() : cluster.warehouse()).resolve(name);
    }

    private Path retired() {
        return folder.resolve("retired");
    }

    @Override
    public void close() throws IOException {
        // The clients end before the network does, so that none of them ever sends to an address that has lost its
        // route.
        try (history;
                cluster;
                clients;
                readers) {
            cluster.nodes().forEach(Node::destroy);
        }
        if (passed) {
            for (Path bulky : List.of(
                    folder.resolve("nodes"),
                    cluster.warehouse(),
                    cluster.staging(),
                    cluster.storedWork(),
                    retired(),
                    folder.resolve("tried"),
                    folder.resolve(Deliveries.NAME))) {
                Folders.delete(bulky);
            }
        }
    }
}

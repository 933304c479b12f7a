package reckon.acceptance.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.acceptance.cluster.Reckon;
import reckon.client.Client;
import reckon.client.Endpoint;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.protocol.Topology;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Coordinators and some workers, started as on real machines, and what they say of themselves. */
final class Cluster implements AutoCloseable {
    private static final int PORT = 7400;
    private static final int FIRST_DEBUG_PORT = 7500;
    private static final int FIRST_COORDINATOR = 100;
    private static final int FIRST_WORKER = 21;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    final Network network = Network.open();
    final List<Node> coordinators = new CopyOnWriteArrayList<>();
    final List<Node> workers = new CopyOnWriteArrayList<>();
    final Setup setup;
    final int majority;
    final Optional<Bucket> bucket;
    final Optional<FaultyGateways> gateways;
    final Optional<OwnDisks> disks;
    private final Path folder;
    private final boolean takesTraps;
    final Credentials credentials;
    private final Map<Node, Endpoint> endpoints = new ConcurrentHashMap<>();
    private final Thread atExit = new Thread(() -> nodes().forEach(Node::destroy));

    Cluster(Path folder, Setup setup, Path input, int size, boolean takesTraps) throws IOException {
        this.folder = folder;
        this.setup = setup;
        this.takesTraps = takesTraps;
        majority = size / 2 + 1;
        bucket = setup.store() == Setup.Store.FOLDER
                ? Optional.empty()
                : Optional.of(
                        new Bucket(folder, network, warehouse(), setup.store() == Setup.Store.FOUR_MACHINES ? 4 : 1));
        gateways = setup.store() == Setup.Store.GATEWAYS
                ? Optional.of(new FaultyGateways(network.host(Network.OWN_MACHINE), bucket.orElseThrow().endpoint))
                : Optional.empty();
        // Without namespaces every machine has every file.
        disks = setup.ownDisks() && network instanceof Namespaces
                ? Optional.of(new OwnDisks(folder.resolve("nodes"), input, setup.machines()))
                : Optional.empty();
        credentials = Certificates.create(folder.resolve("credentials"), List.of());
        Runtime.getRuntime().addShutdownHook(atExit);
        List<Integer> members = IntStream.rangeClosed(1, size).boxed().toList();
        members.parallelStream()
                .forEach(number -> Reckon.call(
                                "coordinator", "init",
                                "--id", "c" + number,
                                "--dir", folder.resolve("nodes/c" + number),
                                "--members", asOption(members),
                                "--credentials", credentials.folder())
                        .expect(0));
        members.forEach(number -> addCoordinator(number, members));
    }

    /** For a warehouse on S3, a copy that is made when the trial ends. */
    Path warehouse() {
        return folder.resolve("warehouse");
    }

    Path staging() {
        return folder.resolve("warehouse.staging");
    }

    Path storedWork() {
        return folder.resolve("warehouse.work");
    }

    List<Node> nodes() {
        return Stream.of(store(), coordinators, workers).flatMap(List::stream).toList();
    }

    /** Empty for a warehouse in a folder. */
    List<Node> store() {
        return bucket.map(present -> present.servers).orElse(List.of());
    }

    /** It is not started yet, nor is a worker that is added. */
    Node addCoordinator(int number, List<Integer> members) {
        Node node = node(
                "c" + number,
                FIRST_COORDINATOR + number,
                List.of(),
                Stream.of(
                        "coordinator",
                        "--members",
                        asOption(members),
                        "--warehouse",
                        bucket.isPresent() ? Bucket.WAREHOUSE : warehouse().toString()));
        node.setProperty(Topology.PROPERTY, setup.exchange());
        endpoints.put(node, new Endpoint(address(number), credentials));
        coordinators.add(node);
        return node;
    }

    Node addWorker(int machineNumber, String memory, String... options) {
        int machine = FIRST_WORKER + machineNumber;
        String listen = network.host(machine) + ":" + (PORT + workers.size());
        Node node = node(
                "w" + workers.size(),
                machine,
                disks.map(own -> own.enter(machineNumber)).orElse(List.of()),
                Stream.concat(
                        Stream.of(
                                "worker",
                                "--coordinators",
                                addresses(),
                                "--listen",
                                listen,
                                "--slots",
                                "1",
                                "--memory",
                                memory),
                        Stream.of(options)));
        if (takesTraps) {
            node.debugAt(Address.parse(network.host(machine) + ":" + (FIRST_DEBUG_PORT + workers.size())));
        }
        workers.add(node);
        return node;
    }

    /** From their next start on, as an operator does after a replacement. */
    void setMembers(List<Integer> members) {
        coordinators.forEach(node -> node.setOption("--members", asOption(members)));
        workers.forEach(node -> node.setOption("--coordinators", addresses()));
    }

    Endpoint endpoint(Node coordinator) {
        return Objects.requireNonNull(endpoints.get(coordinator));
    }

    Client client(Duration patience) {
        return client(patience, coordinators);
    }

    /** It asks them in this order. */
    Client client(Duration patience, List<Node> asked) {
        return client(patience, asked, credentials);
    }

    Client client(Duration patience, List<Node> asked, Credentials as) {
        return new Client(asked.stream().map(node -> endpoint(node).address()).toList(), as, patience);
    }

    /** A command as an operator would give it. */
    Reckon.Result call(Object... arguments) {
        return Reckon.call(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--cluster", addresses(), "--credentials", credentials.folder(), "--json"))
                .toArray());
    }

    /** Empty unless the coordinator answers in time, with success or with "there is no such thing". */
    Optional<JsonNode> ask(Node coordinator, String path) {
        try {
            Endpoint.Response response = endpoint(coordinator).call(path, null, TIMEOUT);
            return Optional.of(response.body()).filter(_ -> response.status() == 200 || response.status() == 404);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Waits for one. */
    Node leader() {
        AtomicReference<Optional<Node>> leader = new AtomicReference<>();
        Wait.until(
                "a coordinator leads",
                () -> leader.updateAndGet(_ -> currentLeader()).isPresent());
        return Objects.requireNonNull(leader.get()).orElseThrow();
    }

    Optional<Node> currentLeader() {
        return coordinators.stream()
                .filter(node -> node.isAwake() && ask(node, "/v1/status").isPresent())
                .findFirst();
    }

    List<Node> followersOf(Node leader) {
        return coordinators.stream().filter(node -> !node.equals(leader)).toList();
    }

    JsonNode status() {
        return client(Wait.LIMIT).get("/v1/status").orElseThrow();
    }

    /** A missing node if the leader has none. */
    JsonNode analysisOf(String key) {
        return client(Wait.LIMIT)
                .get(Client.runPath(key) + "/detail")
                .map(detail -> detail.path("analysis"))
                .orElse(MissingNode.getInstance());
    }

    /** Until every started coordinator votes, and the leader knows every started worker. */
    void awaitReady() {
        for (Node node : coordinators.stream().filter(Node::isStarted).toList()) {
            Wait.until(node + " votes", () -> {
                Wait.millis(50);
                long pid = node.pid();
                return ask(node, "/v1/node")
                        .filter(self -> self.path("pid").asLong(0) == pid && !self.hasNonNull("waiting_for"))
                        .isPresent();
            });
        }
        Wait.until("the leader knows every worker", () -> {
            Wait.millis(50);
            List<Long> known = status().path("workers")
                    .valueStream()
                    .filter(worker -> worker.path("alive").asBoolean())
                    .map(worker -> worker.path("pid").asLong())
                    .toList();
            return workers.stream().filter(Node::isStarted).map(Node::pid).allMatch(known::contains);
        });
    }

    @Override
    public void close() {
        nodes().forEach(Node::destroy);
        gateways.ifPresent(FaultyGateways::close);
        network.close();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    private Node node(String id, int machine, List<String> wrapper, Stream<String> arguments) {
        Node node = new Node(
                id,
                machine,
                folder,
                Stream.concat(network.enter(machine).stream(), wrapper.stream()).toList(),
                Stream.concat(
                                arguments,
                                Stream.of(
                                        "--credentials",
                                        credentials.folder().toString(),
                                        "--input-root",
                                        "/",
                                        "--input-root",
                                        Bucket.INPUT))
                        .toList());
        bucket.ifPresent(present -> node.setVariables(present.environment));
        gateways.ifPresent(present -> node.setVariables(Map.of(Bucket.ENDPOINTS, present.endpoints())));
        return node;
    }

    private Address address(int number) {
        return Address.parse(network.host(FIRST_COORDINATOR + number) + ":" + PORT);
    }

    private String addresses() {
        return coordinators.stream()
                .map(node -> endpoint(node).address().toString())
                .collect(Collectors.joining(","));
    }

    private String asOption(List<Integer> members) {
        return members.stream()
                .map(number -> "c" + number + "=" + address(number))
                .collect(Collectors.joining(","));
    }
}

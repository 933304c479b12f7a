package reckon.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.ApiJson;
import reckon.client.Client;
import reckon.client.ClusterView;
import reckon.client.Endpoint;
import reckon.coordinator.custody.Founding;
import reckon.coordinator.project.GuestRoots;
import reckon.input.Lasting;
import reckon.input.site.InputRoots;
import reckon.local.Readiness.Need;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.net.Release;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.warehouse.Warehouse;

/** Three coordinators and some workers on loopback, with everything that they keep under one folder. */
public final class LocalCluster {
    /** A node that is down refuses at once, so only a busy or hung one takes this long. */
    private static final Duration PATIENCE_WITH_RUNNING = Duration.ofSeconds(5);

    private static final Duration GRACE = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(20);
    private static final int FEW_WORKERS = 16;

    private final Path folder;

    public LocalCluster(Path folder) throws IOException {
        this.folder = Files.exists(folder)
                ? folder.toRealPath()
                : folder.toAbsolutePath().normalize();
    }

    /** The one in the user's data folder. */
    public static LocalCluster ofUser() throws IOException {
        return new LocalCluster(dataFolder().resolve("cluster"));
    }

    /** Where Reckon keeps what is this user's. */
    public static Path dataFolder() {
        String data = System.getenv().getOrDefault("XDG_DATA_HOME", "");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        return Path.of(data.isEmpty() ? home + "/.local/share" : data, "reckon");
    }

    public Path folder() {
        return folder;
    }

    /** A folder or an {@code s3://} address. */
    public String warehouse() {
        return storedLayout()
                .map(Layout::warehouse)
                .orElse(folder.resolve("warehouse").toString());
    }

    public Credentials credentials() {
        return new Credentials(folder.resolve("credentials"));
    }

    public Optional<Layout> storedLayout() {
        return Optional.of(layoutFile()).filter(Files::exists).map(Layout::read);
    }

    public Layout layout() {
        return storedLayout()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        folder + " holds no cluster: `reckon cluster start --dir DIR` makes one"));
    }

    /** As stored, or else the usual one. */
    public Layout.Size size() {
        return storedLayout().map(Layout::size).orElseGet(Layout.Size::inFewProcesses);
    }

    public Client client(Duration patience) {
        return new Client(
                layout().coordinators().stream().map(Address::parse).toList(),
                credentials(),
                patience,
                folder.resolve(NodeProcess.FOLDER));
    }

    public List<NodeProcess> coordinators() {
        return nodes("coordinator", layout().coordinators().size());
    }

    public List<NodeProcess> workers() {
        return nodes("worker", layout().size().workers());
    }

    public List<NodeProcess> nodes() {
        return Stream.concat(coordinators().stream(), workers().stream()).toList();
    }

    /**
     * Starts the nodes that are down, and returns when all are ready.
     *
     * @param wrapper a command to start each node with, or nothing
     */
    public static LocalCluster start(Path folder, Layout.Size size, List<String> wrapper) throws IOException {
        return start(folder, size, null, wrapper);
    }

    /** @param warehouse fixed at the first start; null for the one that the cluster has, or else the usual one */
    public static LocalCluster start(Path folder, Layout.Size size, @Nullable String warehouse, List<String> wrapper)
            throws IOException {
        return start(folder, size, warehouse, wrapper, Need.EVERY_NODE);
    }

    /** Starts the nodes that are down, and waits only for those. */
    public static LocalCluster startForUse(Path folder, Layout.Size size) throws IOException {
        return start(folder, size, null, List.of(), Need.USE);
    }

    /** Also returns if all nodes are up and wait for an operator. */
    public static LocalCluster startForRepair(Path folder, Layout.Size size) throws IOException {
        return start(folder, size, null, List.of(), Need.REPAIR);
    }

    private static LocalCluster start(
            Path folder, Layout.Size size, @Nullable String warehouse, List<String> wrapper, Need need)
            throws IOException {
        LocalCluster cluster = new LocalCluster(Files.createDirectories(folder));
        try (FileChannel turn = FileChannel.open(folder.resolve("start.lock"), CREATE, WRITE);
                var _ = turn.lock()) {
            cluster.arrange(size, warehouse);
            List<NodeProcess> down =
                    Lists.filter(cluster.nodes(), node -> node.process().isEmpty());
            cluster.startMissing(wrapper);
            new Readiness(cluster, need).await(down);
        }
        return cluster;
    }

    /** Does not wait for them. */
    public void startMissing(List<String> wrapper) throws IOException {
        for (NodeProcess node : nodes()) {
            if (node.process().isEmpty()) {
                node.start(wrapper, options(node, layout()), javaOptions(node));
            }
        }
    }

    public void stop() {
        stop(nodes());
    }

    /** Whether no run goes on. Coordinators that could lead and give no answer in time may well have one. */
    public boolean isIdle(Duration patience) {
        ClusterView view = ClusterView.of(client(Duration.ZERO));
        if (view.majority()) {
            return haveEnded(view);
        }
        long up = coordinators().stream()
                .filter(node -> node.process().isPresent())
                .count();
        if (2 * up <= coordinators().size() || view.nodes().stream().anyMatch(ClusterView.Node::blocked)) {
            return true;
        }
        return patience.isPositive() && haveEnded(ClusterView.of(client(patience)));
    }

    private static boolean haveEnded(ClusterView view) {
        return view.majority() && view.runs().valueStream().allMatch(Client::hasEnded);
    }

    private void arrange(Layout.Size size, @Nullable String warehouse) throws IOException {
        if (warehouse != null && storedLayout().isPresent() && !warehouse.equals(warehouse())) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the cluster in " + folder + " publishes under " + warehouse()
                            + ", which cannot change. Give another --dir for a new cluster.");
        }
        if (warehouse != null) {
            // A malformed address must not be stored.
            var _ = Warehouse.stagingOf(warehouse);
            if (storedLayout().isEmpty()) {
                Founding.requirePlace(warehouse, folder);
            }
        }
        if (!Files.exists(credentials().folder())) {
            Certificates.create(credentials().folder(), List.of());
        }
        new GuestRoots(credentials()).closeUnlessShared();
        Optional<Layout> stored = storedLayout();
        // Fails if a copy of this folder answers, whose cluster the nodes would join.
        List<String> releases = stored.isPresent() ? runningReleases() : List.of();
        if (credentials().needsUpgrade()) {
            // Nodes of the earlier release could not talk to any that start now.
            stored.ifPresent(_ -> stop());
            Certificates.upgrade(credentials());
        } else if (!releases.stream().allMatch(Release.VERSION::equals)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the cluster in %s is running another release. Let its runs end, and stop it with `reckon cluster stop --dir` first."
                            .formatted(folder));
        }
        Layout layout = stored.isPresent()
                ? stored.get().withSize(size)
                : Layout.onFreePorts(size).withWarehouse(warehouse);
        if (stored.isPresent()) {
            stop(workers().stream().skip(size.workers()).toList());
            stop(workers().stream()
                    .filter(worker -> worker.runsWithout(optionsOf(worker, size)))
                    .toList());
        } else {
            new LocalCoordinators(nodes("coordinator", layout.coordinators().size()), layout).initialize(credentials());
        }
        store(layout);
    }

    public void store(Layout layout) throws IOException {
        Path draft = Files.write(folder.resolve("cluster.json.new"), ApiJson.MAPPER.writeValueAsBytes(layout));
        Lasting.putInPlace(draft, layoutFile());
    }

    private List<String> runningReleases() {
        List<String> releases = new ArrayList<>();
        for (Endpoint coordinator : client(Duration.ZERO).endpoints()) {
            try {
                Endpoint.Response self = coordinator.call("/v1/node", null, PATIENCE_WITH_RUNNING);
                if (self.status() == 200) {
                    releases.add(self.body().path("release").asString(""));
                }
            } catch (IOException down) {
                // It is about to be started.
            }
        }
        return releases;
    }

    private List<String> optionsOf(NodeProcess worker, Layout.Size size) {
        List<String> options =
                new ArrayList<>(List.of("--slots", Integer.toString(size.slots()), "--memory", size.workerMemory()));
        if (size.zones() > 0) {
            options.addAll(List.of("--zone", Integer.toString(workers().indexOf(worker) % size.zones())));
        }
        return options;
    }

    private List<String> options(NodeProcess node, Layout layout) {
        Stream<String> own = node.role().equals("worker")
                ? Stream.concat(
                        Stream.of("--coordinators", String.join(",", layout.coordinators()), "--machine", node.id()),
                        optionsOf(node, layout.size()).stream())
                : Stream.of(
                        "--members",
                        new LocalCoordinators(coordinators(), layout).asOption(),
                        "--warehouse",
                        warehouse());
        Stream<String> roots = InputRoots.ALL.stream().map(root -> "--input-root=" + root);
        return Stream.of(Stream.of("--credentials", credentials().folder().toString()), roots, own)
                .flatMap(options -> options)
                .toList();
    }

    /** Optimizing the code of a few workers' coordinators takes more from the shared cores than it ever saves. */
    private String javaOptions(NodeProcess node) {
        return node.role().equals("coordinator") && size().workers() <= FEW_WORKERS
                ? "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m"
                : "";
    }

    private static void stop(List<NodeProcess> nodes) {
        nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
        long killAt = System.nanoTime() + GRACE.toNanos();
        while (nodes.stream().anyMatch(node -> node.process().isPresent())) {
            if (System.nanoTime() - killAt > GRACE.multipliedBy(10).toNanos()) {
                throw new ReckonException(ReckonException.Kind.TRANSIENT, "some nodes did not end, even when killed");
            } else if (System.nanoTime() - killAt > 0) {
                nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private List<NodeProcess> nodes(String role, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new NodeProcess(folder, role + "-" + number, role))
                .toList();
    }

    private Path layoutFile() {
        return folder.resolve("cluster.json");
    }
}

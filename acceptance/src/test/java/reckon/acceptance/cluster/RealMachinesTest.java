package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static reckon.acceptance.cluster.RunningCluster.join;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.Wait;
import reckon.gate.GateMessage;
import reckon.local.Layout;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.net.Receiver;
import reckon.net.Transport;
import reckon.peers.Identity;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.peers.RoleTrust;
import reckon.plan.Installation;
import reckon.protocol.Message;
import reckon.protocol.Report;
import reckon.protocol.WorkerInfo;
import reckon.site.SiteMessage;
import tools.jackson.databind.JsonNode;

/**
 * Three coordinators and a worker, set up as the manual says, on a machine whose name maps to 127.0.1.1, and in the middle
 * of a rotation: the old authority has signed the coordinators' certificate, and the new one the worker's.
 */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RealMachinesTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RealMachinesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** One of this machine's addresses, but not the one that it takes its name for. */
    private static final String FROM_OUTSIDE = "127.0.0.2";

    private static final List<String> HOSTS = List.of("alpha", "beta", "gamma", "delta", "worker");
    private static final List<String> FOUNDERS = HOSTS.subList(0, 3);
    private static final List<Process> NODES = new ArrayList<>();

    @TempDir
    static Path folder;

    static Map<String, String> environment;
    static List<Integer> ports;

    @BeforeAll
    static void setUp() throws Exception {
        Set<Integer> free = new TreeSet<>();
        while (free.size() < HOSTS.size()) {
            Layout.onFreePorts(Layout.Size.forThisMachine())
                    .coordinators()
                    .forEach(address -> free.add(Address.parse(address).port()));
        }
        ports = List.copyOf(free).subList(0, HOSTS.size());
        Path hosts =
                Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost\n127.0.1.1 " + String.join(" ", HOSTS));
        Path secrets = folder.resolve("secrets");
        environment = Map.of(
                "RECKON_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts,
                "RECKON_CLUSTER", addresses(FOUNDERS),
                "RECKON_CREDENTIALS", secrets.toString());
        for (String input : List.of("both", "leader-only", "neither")) {
            Files.writeString(Files.createDirectory(folder.resolve(input)).resolve("a.csv"), "id\n1\n2\n");
        }
        Files.writeString(folder.resolve("copy.sql"), "CREATE TABLE t AS FROM read_csv('a.csv');");

        reckon("credentials", "--dir", secrets, "--hosts", "alpha").expect(0);
        Path alpha = issue("coordinator", "alpha");
        reckon("credentials", "rotate", "--dir", secrets).expect(0);
        Files.copy(secrets.resolve("ca.pem"), alpha.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);

        for (String founder : FOUNDERS) {
            List<Object> member = member(founder, FOUNDERS, alpha);
            reckon(join(List.of("coordinator", "init"), member.toArray())).expect(0);
            startCoordinator(member);
        }
        start(
                List.of("worker", "--coordinators", addresses(FOUNDERS), "--id", "real"),
                List.of("--listen", address("worker"), "--slots", 1, "--memory", "600m"),
                List.of("--dir", folder.resolve("worker"), "--credentials", issue("worker", "worker")),
                List.of("--input-root", folder.resolve("both")));
        awaitWorkers(workers -> workers.contains("real"));
    }

    @AfterAll
    static void stop() {
        NODES.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void aHostWhoseNameMapsToLoopbackIsReachedFromOutsideAndOnlyOverTls() throws Exception {
        assertThat(firstByteFrom(ports.getFirst() + 2, Role.COORDINATOR)).isNotNegative();
        for (int port : List.of(ports.getFirst(), ports.getFirst() + 1, ports.getLast())) {
            try (SSLSocket socket = connect(port, Role.COORDINATOR)) {
                socket.startHandshake();
                assertThat(socket.getSession().getPeerPrincipal().getName()).contains("CN=reckon");
            }
        }
    }

    @Test
    void aCommandWithoutAClusterGoesToTheOneThatTheEnvironmentNames() {
        JsonNode run = run("default", "both").expect(0).json();
        assertThat(Path.of(run.path("output").asString())).hasParent(folder.resolve("warehouse"));
        assertThat(RunningCluster.table(run, "t")).containsExactly("1", "2");
    }

    @Test
    void eachNodeReadsOnlyUnderItsOwnRoots() {
        String outside = "is under no --input-root";
        assertThat(run("neither", "neither").expect(2).err()).contains(outside);
        assertThat(reckon("explain", folder.resolve("copy.sql"), "--input", folder.resolve("neither"))
                        .expect(2)
                        .err())
                .contains(outside);
        assertThat(run("shared", "leader-only").expect(2).err()).contains(outside);
        assertThat(run("survey", "leader-only", "--input-on-workers", "--expect-files", 1)
                        .expect(2)
                        .err())
                .contains(outside);
    }

    @Test
    void aWorkersCertificateOpensNoRaftOrAdminService() {
        assertThatThrownBy(() -> firstByteFrom(ports.getFirst() + 2, Role.WORKER))
                .isInstanceOf(IOException.class);
    }

    @Test
    void aWorkersCertificateGivesNoOrdersToAnotherWorker() throws Exception {
        String worker = FROM_OUTSIDE + ":" + ports.getLast();
        try (MadeUpWorker other = new MadeUpWorker()) {
            var pace = new reckon.protocol.Order.Pulse(100, 1000);
            other.transport.send(worker, new Message.Invite(other.transport.address(), 99, 1, pace));
            assertThat(other.next(String.class)).isEqualTo("closed by " + worker);
        }
    }

    @Test
    void aSchedulerThatHasThrownIsReplacedAndTheNextRunPublishes() throws Exception {
        try (MadeUpWorker faulty = new MadeUpWorker()) {
            String self = faulty.transport.address();
            ports.subList(0, FOUNDERS.size())
                    .forEach(port ->
                            faulty.transport.send(FROM_OUTSIDE + ":" + (port + 1), new Message.Probe(self, false)));
            Message.Invite invite = faulty.next(GateMessage.Welcome.class).invite();
            String leader = FROM_OUTSIDE + ":" + Address.parse(invite.leader()).port();
            var inventory = new Report.Inventory(new WorkerInfo("faulty", "m", self, 1, 1, 1 << 30, 1, ""), List.of());
            faulty.transport.send(leader, new Message.FromWorker(self, invite.term(), invite.session(), 0, inventory));
            faulty.next(Message.FromLeader.class);

            var broken = new Report.Inventory(null, null);
            faulty.transport.send(leader, new Message.FromWorker(self, invite.term(), invite.session(), 1, broken));
            // The scheduler that threw would still list this worker.
            awaitWorkers(List.of("real")::equals);
        }
        run("afterwards", "both").expect(0);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aCoordinatorUnderANewNameGetsACertificateAndJoins() throws Exception {
        List<String> members = List.of("delta", "beta", "gamma");
        startCoordinator(member("delta", members, issue("coordinator", "delta")));
        Wait.until("delta listens", () -> logs().contains("Coordinator delta listens"));
        reckon("coordinator", "replace", "alpha", "delta", address("delta"), "--cluster", addresses(members))
                .expect(0);

        run("through delta", "both", "--cluster", address("delta")).expect(0);
    }

    private static Reckon.Result reckon(Object... arguments) {
        return Reckon.call(environment, arguments);
    }

    private static Reckon.Result run(String key, String input, Object... options) {
        return reckon(join(
                List.of("run", folder.resolve("copy.sql"), "--input", folder.resolve(input), "--key", key, "--json"),
                options));
    }

    private static Path issue(String role, String host) {
        Path out = folder.resolve(host + "-credentials");
        reckon("credentials", "issue", role, "--dir", folder.resolve("secrets"), "--out", out, "--hosts", host)
                .expect(0);
        return out;
    }

    private static String address(String host) {
        return host + ":" + ports.get(HOSTS.indexOf(host));
    }

    private static String addresses(List<String> hosts) {
        return hosts.stream().map(RealMachinesTest::address).collect(Collectors.joining(","));
    }

    private static List<Object> member(String id, List<String> all, Path credentials) {
        String members = all.stream().map(host -> host + "=" + address(host)).collect(Collectors.joining(","));
        return List.of("--id", id, "--members", members, "--dir", folder.resolve(id), "--credentials", credentials);
    }

    private static void startCoordinator(List<Object> member) throws IOException {
        start(
                List.of("coordinator", "--warehouse", folder.resolve("warehouse")),
                member,
                List.of("--input-root", folder.resolve("both"), "--input-root", folder.resolve("leader-only")));
    }

    private static void start(List<?>... arguments) throws IOException {
        ProcessBuilder node = Installation.reckon(
                List.of(),
                Stream.of(arguments).flatMap(List::stream).map(Object::toString).toList());
        node.environment().putAll(environment);
        NODES.add(node.redirectErrorStream(true)
                .redirectOutput(folder.resolve("node-" + NODES.size() + ".log").toFile())
                .start());
    }

    /** By their ids, alive or not. */
    private static void awaitWorkers(Predicate<List<String>> condition) {
        long giveUp = System.nanoTime() + PATIENCE.toNanos();
        List<String> ids;
        do {
            assertThat(System.nanoTime() - giveUp)
                    .withFailMessage(RealMachinesTest::logs)
                    .isNegative();
            ids = reckon("status", "--json")
                    .json()
                    .path("nodes")
                    .valueStream()
                    .filter(node -> node.path("role").asString().equals("worker"))
                    .map(node -> node.path("id").asString())
                    .toList();
        } while (!condition.test(ids));
    }

    private static String logs() {
        StringBuilder text = new StringBuilder("The time is up.");
        for (int node = 0; node < NODES.size(); node++) {
            text.append("\n").append(NODES.get(node)).append("\n");
            text.append(contentOf(folder.resolve("node-" + node + ".log").toFile(), StandardCharsets.UTF_8));
        }
        return text.toString();
    }

    private static Identity identity(Role role) {
        return new Credentials(folder.resolve("secrets")).identity(role);
    }

    private static SSLSocket connect(int port, Role role) throws Exception {
        Identity own = identity(role);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(Pem.keyStore(own.certificate(), own.key(), "own", ""), new char[0]);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), new TrustManager[] {new RoleTrust(own.authorities(), Role.values())}, null);
        SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(FROM_OUTSIDE, port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        return socket;
    }

    /** A gRPC server speaks first, to a client that it has accepted. */
    private static int firstByteFrom(int port, Role role) throws Exception {
        try (SSLSocket socket = connect(port, role)) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"h2"});
            socket.setSSLParameters(parameters);
            return new DataInputStream(socket.getInputStream()).readUnsignedByte();
        }
    }

    /** Has a worker's certificate, and sends what the test says. */
    private static final class MadeUpWorker implements Receiver, AutoCloseable {
        private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
        final Transport transport = new Transport(
                new Address("127.0.0.1", 0),
                identity(Role.WORKER),
                List.of(Message.class, SiteMessage.class, GateMessage.class),
                this);

        MadeUpWorker() throws IOException {
            transport.start();
        }

        <T> T next(Class<T> kind) throws InterruptedException {
            Object next = heard.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertThat(next).as("a %s", kind).isNotNull();
            return kind.isInstance(next) ? kind.cast(next) : next(kind);
        }

        @Override
        public boolean takes(Role sender, Object message) {
            return true;
        }

        @Override
        public void onMessage(String from, Object message, List<byte[]> payloads) {
            heard.add(message);
        }

        @Override
        public void onDisconnect(String address) {
            heard.add("closed by " + address);
        }

        @Override
        public void close() {
            transport.close();
        }
    }
}

package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Proposal;
import reckon.ledger.Reply;
import reckon.ledger.Witness;
import reckon.peers.Identity;
import reckon.peers.Role;

/** Members on loopback, in this process, with their logs on disk. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A port is free until its member starts, so each process of tests counts through a range of its own. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(10_000
            + 1_500 * (Integer.getInteger("reckon.fork", 0) % 15)
            + ThreadLocalRandom.current().nextInt(500));

    final List<Member> members = new ArrayList<>();
    final SortedMap<String, ReplicatedLedger> running = new ConcurrentSkipListMap<>();
    /** The term of each member that believes it leads. */
    final Map<String, Long> terms = new ConcurrentHashMap<>();

    final MemoryWitness witness = new MemoryWitness();
    Duration grace = Rescue.GRACE;

    private final Path root;
    private final Identity tls;

    TestCluster(Path root, int size) throws Exception {
        this.root = root;
        this.tls = certificates(root.resolve("tls"), Role.COORDINATOR);
        for (int i = 0; i < size; i++) {
            members.add(newMember("c" + i));
        }
    }

    /** Below the range from which outgoing connections take their ports, so that a restart finds its own free. */
    static Member newMember(String id) {
        for (int attempt = 0; attempt < 100; attempt++) {
            int port = NEXT_PORT.getAndIncrement();
            try (ServerSocket free = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return new Member(id, "127.0.0.1", free.getLocalPort());
            } catch (IOException taken) {
                // Try another.
            }
        }
        return fail("found no free port");
    }

    /** A certificate that is its own authority. */
    static Identity certificates(Path folder, Role role) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair keys = generator.generateKeyPair();
        X500Name name = new X500Name("CN=reckon,OU=" + role);
        Date from = Date.from(Instant.now().minus(Duration.ofDays(1)));
        Date to = Date.from(Instant.now().plus(Duration.ofDays(1)));
        byte[] certificate = new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, to, name, keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                .getEncoded();
        Files.createDirectories(folder);
        Path pem = pem(folder.resolve("node.pem"), "CERTIFICATE", certificate);
        return new Identity(
                pem,
                pem,
                pem(folder.resolve("node.key"), "PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static Path pem(Path file, String type, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        return Files.writeString(file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(type, text, type));
    }

    LedgerConfig config(String id) {
        return new LedgerConfig(id, folder(id), List.copyOf(members), tls);
    }

    Path folder(String id) {
        return root.resolve(id);
    }

    String[] ids() {
        return members.stream().map(Member::id).toArray(String[]::new);
    }

    TestCluster found() {
        members.forEach(member -> ReplicatedLedger.init(config(member.id())));
        start(ids());
        awaitVoting();
        return this;
    }

    void start(String... ids) {
        for (String id : ids) {
            start(config(id));
        }
    }

    void start(LedgerConfig config) {
        running.put(config.id(), ReplicatedLedger.start(config, witness, grace, new LedgerListener() {
            @Override
            public void leadershipGained(long term) {
                terms.put(config.id(), term);
            }

            @Override
            public void leadershipLost() {
                terms.remove(config.id());
            }

            @Override
            public void changed() {}

            @Override
            public Witness witness() {
                return (_, _, _) -> Witness.Trace.UNKNOWN;
            }
        }));
    }

    void stop(String... ids) {
        Stream.of(ids).parallel().forEach(id -> running.remove(id).close());
        Stream.of(ids).forEach(terms::remove);
    }

    /** The leader and its term. A busy machine can end that term at any moment. */
    Map.Entry<String, Long> leadership() {
        List<Map.Entry<String, Long>> found = new ArrayList<>();
        await(
                "a leader",
                () -> terms.entrySet().stream()
                        .max(Map.Entry.comparingByValue())
                        .map(found::add)
                        .isPresent());
        return found.getFirst();
    }

    String leaderId() {
        return leadership().getKey();
    }

    ReplicatedLedger leader() {
        return running.get(leaderId());
    }

    List<String> followerIds() {
        String leader = leaderId();
        return running.keySet().stream().filter(id -> !id.equals(leader)).toList();
    }

    /** Repeats the command until it is applied, as a coordinator would. */
    Reply commit(Command command) {
        List<Reply> replies = new ArrayList<>();
        await(
                "a majority",
                () -> leader().submit(command, TIMEOUT).join() instanceof Outcome.Applied(Reply reply)
                        && replies.add(reply));
        return replies.getFirst();
    }

    /** @param command takes the leader's term */
    Reply commitInTerm(LongFunction<Command> command) {
        long term = leadership().getValue();
        Reply reply = commit(command.apply(term));
        return reply instanceof Reply.Refused refused
                        && refused.reason() == Reply.Reason.STALE_TERM
                        && leadership().getValue() != term
                ? commitInTerm(command)
                : reply;
    }

    /** Asks the next leader if the request fails and this one's term has ended. Any other failure counts. */
    CompletableFuture<Void> askLeader(Function<ReplicatedLedger, CompletableFuture<Void>> request) {
        return askLeader(request, System.nanoTime() + TIMEOUT.toNanos());
    }

    private CompletableFuture<Void> askLeader(
            Function<ReplicatedLedger, CompletableFuture<Void>> request, long deadline) {
        Map.Entry<String, Long> leadership = leadership();
        ReplicatedLedger asked = running.get(leadership.getKey());
        return request.apply(asked)
                .exceptionallyComposeAsync(
                        failure -> {
                            boolean stillLeads =
                                    asked.submit(new Command.NoOp(), TIMEOUT).join() instanceof Outcome.Applied
                                            && asked.leadingTerm() == leadership.getValue();
                            return stillLeads || System.nanoTime() > deadline
                                    ? CompletableFuture.failedFuture(failure)
                                    : askLeader(request, deadline);
                        },
                        Thread::startVirtualThread);
    }

    /** All at once, and each in an entry of its own. */
    void commitNoOps(int count) {
        RaftNode leader = leader().node();
        byte[] entry = Proposal.nothing(leader.leadingTerm(), 1).entries(0).getFirst();
        Stream.generate(() -> leader.append(entry).handle((_, failure) -> failure == null))
                .limit(count)
                .toList()
                .stream()
                .filter(isApplied -> !isApplied.join())
                .forEach(_ -> commit(new Command.NoOp()));
    }

    void awaitVoting() {
        await(
                "every member to vote",
                () -> running.values().stream()
                        .allMatch(member -> member.standing().phase() == Standing.Phase.VOTING));
        leaderId();
    }

    /** Waits until every running member has applied all that is committed, and checks what they then hold. */
    void assertSeriesEverywhere(Map<String, Long> expected) {
        commit(new Command.NoOp());
        long index = lastEntryAppliedBy(leader());
        running.forEach((id, member) -> {
            await(id + " to catch up", () -> lastEntryAppliedBy(member) >= index);
            assertThat(member.read(LedgerView::committedSeries)).as(id).isEqualTo(expected);
        });
    }

    /** The ledger's own index counts only the entries that changed it. */
    static long lastEntryAppliedBy(ReplicatedLedger member) {
        return member.node().machine().getLastAppliedTermIndex().getIndex();
    }

    void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                fail(
                        "Waited in vain for %s: %s",
                        what,
                        running.values().stream()
                                .map(ReplicatedLedger::standing)
                                .toList());
            }
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    void wipe(String id) throws IOException {
        PathUtils.deleteDirectory(folder(id));
    }

    /** The member may be running, and rename a file meanwhile. */
    void backUp(String id) throws IOException {
        Path backup = root.resolve("backup-" + id);
        try {
            copyAsACrashLeavesIt(id, backup);
        } catch (NoSuchFileException renamed) {
            PathUtils.deleteDirectory(backup);
            backUp(id);
        }
    }

    /** The mark of what is synced is read first, since it is never ahead of the log at any one moment. */
    void copyAsACrashLeavesIt(String id, Path copy) throws IOException {
        Path mark = Path.of("log", RaftNode.GROUP.getUuid().toString(), "synced");
        byte[] synced = Files.readAllBytes(folder(id).resolve(mark));
        PathUtils.copyDirectory(folder(id), copy);
        Files.write(copy.resolve(mark), synced);
    }

    void rollBack(String id) throws IOException {
        wipe(id);
        PathUtils.copyDirectory(root.resolve("backup-" + id), folder(id));
    }

    static long bytesIn(Path folder) {
        try {
            return PathUtils.sizeOfDirectory(folder);
        } catch (IOException fileVanished) {
            return Long.MAX_VALUE;
        }
    }

    @Override
    public void close() {
        stop(running.keySet().toArray(String[]::new));
    }
}

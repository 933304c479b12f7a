package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.raft.TestCluster.TIMEOUT;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Replica;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.plan.TaskReport.OutputFile;

class ReplicatedLedgerTest {
    @TempDir
    Path root;

    @Test
    void aCommandPastTheLimitIsRefusedForGoodHoweverShortTheTimeout() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            byte[] plan = new byte[Replica.MAX_PARTS * Replica.PART_BYTES];
            new Random(1).nextBytes(plan);
            assertThat(cluster.leader()
                            .submit(new Command.Admit("night", "a", true, 0, 0, plan), Duration.ofMillis(1))
                            .join())
                    .isInstanceOf(Outcome.Rejected.class);
            assertThat(cluster.leader().read(LedgerView::runs)).isEmpty();
        }
    }

    @Test
    void aCommandThatCannotBeStoredFailsAlone() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            assertThat(cluster.leader()
                            .submit(new Command.StartSeries("half \ud83d", 1), TIMEOUT)
                            .join())
                    .isInstanceOf(Outcome.Rejected.class);
            cluster.commit(new Command.StartSeries("INV", 1));
            cluster.assertSeriesEverywhere(Map.of("INV", 1L));
        }
    }

    @Test
    void commandsShareRoundsAndEachHasItsOwnVerdict() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            ReplicatedLedger leader = cluster.leader();
            List<Command> commands = new ArrayList<>();
            IntStream.range(0, 100)
                    .forEach(i -> commands.add(new Command.Admit("night-" + i, "a", false, 7, 0, new byte[0])));
            commands.set(30, new Command.Admit("night-29", "other", false, 7, 0, new byte[0]));
            commands.set(60, new Command.StartSeries("half \ud83d", 1));
            commands.set(90, new Command.Cancel("night-89"));
            long before = TestCluster.lastEntryAppliedBy(leader);
            // No command is judged while the ledger is being read.
            List<Outcome> outcomes =
                    leader
                            .read(_ -> commands.stream()
                                    .map(command -> leader.submit(command, TIMEOUT))
                                    .toList())
                            .stream()
                            .map(CompletableFuture::join)
                            .toList();

            assertThat(outcomes.get(30))
                    .isInstanceOfSatisfying(
                            Outcome.Applied.class, it -> assertThat(it.reply()).isInstanceOf(Reply.Refused.class));
            assertThat(outcomes.get(60)).isInstanceOf(Outcome.Rejected.class);
            assertThat(outcomes)
                    .filteredOn(it -> it instanceof Outcome.Applied(Reply reply) && reply instanceof Reply.Admitted)
                    .hasSize(97);
            assertThat(leader.read(LedgerView::undecided))
                    .extracting(Run::id)
                    .hasSize(96)
                    .doesNotHaveDuplicates();
            assertThat(TestCluster.lastEntryAppliedBy(leader) - before).isLessThan(40);

            List<Run> runs = leader.read(LedgerView::runs);
            long number = leader.read(LedgerView::appliedIndex);
            cluster.stop("c0");
            cluster.start("c0");
            assertThat(cluster.leader().read(LedgerView::runs)).isEqualTo(runs);
            assertThat(cluster.leader().read(LedgerView::appliedIndex))
                    .isEqualTo(number)
                    .isGreaterThanOrEqualTo(98);
        }
    }

    @Test
    void quickChangesOfLeaderLengthenTheLibrarysTimeout() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.await("the longest timeout", () -> {
                cluster.leader().handOver().exceptionally(_ -> null).join();
                return cluster.leader().node().longestTimeoutMillis() == 3_200;
            });
            cluster.commit(new Command.StartSeries("after", 1));
            cluster.assertSeriesEverywhere(Map.of("after", 1L));
        }
    }

    @Test
    void largeCommandsPassAndASnapshotBoundsTheLogAndFillsAnEmptyMember() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            String wiped = cluster.followerIds().getFirst();
            cluster.stop(wiped);
            cluster.wipe(wiped);
            byte[] plan = new byte[20 << 20];
            new Random(1).nextBytes(plan);
            Reply large = cluster.commit(new Command.Admit("large", "b", true, 0, 0, plan));
            String largeId = ((Reply.Admitted) large).run().id();
            assertThat(cluster.leader()
                            .<byte[]>read(view ->
                                    view.execution(largeId).orElseThrow().plan()))
                    .isEqualTo(plan);
            cluster.commitInTerm(
                    term -> new Command.Publish(largeId, term, 0, new TreeMap<>(), new TreeMap<>(), List.of(), "{}"));
            cluster.commit(new Command.MarkPublished(largeId, null));
            Reply admitted = cluster.commit(new Command.Admit("night", "a", true, 0, 0, new byte[1]));
            String runId = ((Reply.Admitted) admitted).run().id();
            List<OutputFile> files = IntStream.range(0, 50_000)
                    .mapToObj(i -> new OutputFile("lines", "/staged/" + runId + "/" + i + ".parquet", i, i))
                    .toList();
            cluster.commitInTerm(term -> new Command.Publish(
                    runId, term, 0, new TreeMap<>(), new TreeMap<>(Map.of("INV", 41L)), files, "{}"));

            cluster.commitNoOps(1_000);
            Path folder = cluster.folder(cluster.leaderId());
            cluster.await("the log to shrink", () -> TestCluster.bytesIn(folder) < plan.length / 3);

            cluster.start(wiped);
            cluster.awaitVoting();
            cluster.assertSeriesEverywhere(Map.of("INV", 41L));
            assertThat(cluster.running
                            .get(wiped)
                            .read(LedgerView::unpublished)
                            .getFirst()
                            .files())
                    .isEqualTo(files);

            cluster.stop(cluster.ids());
            cluster.start(cluster.ids());
            cluster.awaitVoting();
            cluster.assertSeriesEverywhere(Map.of("INV", 41L));
        }
    }

    @Test
    void refusalAndUnknownOutcomeDifferAndHandingOverFencesTheOldTerm() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            ReplicatedLedger follower =
                    cluster.running.get(cluster.followerIds().getFirst());
            assertThat(follower.submit(new Command.NoOp(), TIMEOUT).join()).isInstanceOf(Outcome.NotSubmitted.class);

            Reply admitted = cluster.commit(new Command.Admit("night", "a", false, 0, 0, new byte[0]));
            Map.Entry<String, Long> first = cluster.leadership();
            Command late = new Command.Fail(((Reply.Admitted) admitted).run().id(), first.getValue(), "", "");
            cluster.askLeader(ReplicatedLedger::handOver).join();
            cluster.await("the old leader to be told", () -> !cluster.terms.containsValue(first.getValue()));
            assertThat(cluster.leadership()).isNotEqualTo(Map.entry(first.getKey(), first.getValue() + 1));
            assertThat(((Reply.Refused) cluster.commit(late)).reason()).isEqualTo(Reply.Reason.STALE_TERM);

            cluster.stop(cluster.followerIds().toArray(String[]::new));
            ReplicatedLedger alone = cluster.running.firstEntry().getValue();
            assertThat(alone.submit(new Command.StartSeries("INV", 1), TIMEOUT).join())
                    .isNotInstanceOf(Outcome.Applied.class);
            assertThat(alone.read(LedgerView::series)).isEmpty();
        }
    }

    @Test
    void memberWithAnotherClustersCertificateIsNotHeard() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.commit(new Command.StartSeries("INV", 1));
            LedgerConfig own = cluster.config(cluster.followerIds().getFirst());
            cluster.stop(own.id());
            cluster.wipe(own.id());
            Identity other = TestCluster.certificates(root.resolve("other"), Role.COORDINATOR);
            // It trusts the cluster, so only the cluster's check of its clients stands in its way.
            Identity mixed = new Identity(own.tls().authorities(), other.certificate(), other.key());
            cluster.start(new LedgerConfig(own.id(), own.directory(), own.members(), mixed));

            ReplicatedLedger stranger = cluster.running.get(own.id());
            cluster.await(
                    "it to find nobody", () -> stranger.standing().detail().contains("no majority"));
            assertThat(stranger.read(LedgerView::series)).isEmpty();
        }
    }

    @Test
    void tornTailOfTheLogIsCutOff() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            cluster.commit(new Command.StartSeries("INV", 1));
            cluster.stop("c0");
            try (Stream<Path> paths = Files.walk(cluster.folder("c0"));
                    FileChannel open = FileChannel.open(
                            paths.filter(it -> it.toString().contains("log_inprogress"))
                                    .findFirst()
                                    .orElseThrow(),
                            StandardOpenOption.APPEND)) {
                open.write(ByteBuffer.wrap(new byte[] {40, 1, 2, 3, 4, 5}));
            }
            for (int start = 0; start < 2; start++) {
                cluster.start("c0");
                cluster.assertSeriesEverywhere(Map.of("INV", 1L));
                cluster.stop("c0");
            }
        }
    }

    @Test
    void memberWithADamagedOrMissingClosedSegmentCatchesUpAsAnOldDisk() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            Map<String, Long> series = new TreeMap<>();
            // Each term closes a segment.
            for (long term = 0;
                    closedSegments(cluster, "c0").isEmpty()
                            || closedSegments(cluster, "c1").size() < 3;
                    term++) {
                series.put("S" + term, term);
                cluster.commit(new Command.StartSeries("S" + term, term));
                cluster.assertSeriesEverywhere(series);
                cluster.leader().handOver().exceptionally(_ -> null).join();
                cluster.awaitVoting();
            }
            cluster.assertSeriesEverywhere(series);

            crash(cluster, "c0");
            damageMiddleOf(closedSegments(cluster, "c0").getFirst());
            cluster.start("c0");
            cluster.awaitVoting();
            crash(cluster, "c1");
            Files.delete(closedSegments(cluster, "c1").get(1));
            cluster.start("c1");
            cluster.awaitVoting();

            cluster.assertSeriesEverywhere(series);
            assertThat(cluster.folder("c0")).isDirectoryContaining("glob:**/damaged-*");
            assertThat(cluster.folder("c1")).isDirectoryContaining("glob:**/damaged-*");
            assertThat(cluster.folder("c2")).isDirectoryNotContaining("glob:**/damaged-*");
        }
    }

    /** An orderly stop would take a snapshot, and purge the closed segments. */
    private static void crash(TestCluster cluster, String id) throws IOException {
        cluster.backUp(id);
        cluster.stop(id);
        cluster.rollBack(id);
    }

    /** Reads only names, since a running member renames its files and a walk fails on one that is gone. */
    private static List<Path> closedSegments(TestCluster cluster, String id) throws IOException {
        Path segments = cluster.folder(id).resolve("log/" + RaftNode.GROUP.getUuid() + "/current");
        try (Stream<Path> paths = Files.list(segments)) {
            return paths.filter(path -> path.getFileName().toString().matches("log_[0-9]+-[0-9]+"))
                    .sorted(Comparator.comparingInt(
                            path -> Integer.parseInt(path.toString().replaceAll(".*-", ""))))
                    .toList();
        }
    }

    private static void damageMiddleOf(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {-1, -2, -3, -4}), channel.size() / 2);
        }
    }

    @Test
    void takenPortAndWrongFolderAreNamed() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            LedgerConfig own = cluster.config("c0");
            assertThatThrownBy(() -> cluster.start(new LedgerConfig("c0", root.resolve("b"), own.members(), own.tls())))
                    .hasMessageContainingAll(own.self().address(), "already in use");
            assertThatThrownBy(() -> ReplicatedLedger.init(own)).hasMessageContaining("already holds a ledger");
            List<Member> others = List.of(TestCluster.newMember("c9"));
            assertThatThrownBy(() -> cluster.start(new LedgerConfig("c9", own.directory(), others, own.tls())))
                    .hasMessageContaining("belongs to coordinator 'c0'");
        }
    }
}

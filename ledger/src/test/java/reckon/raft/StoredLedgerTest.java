package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.FormerLog;
import reckon.ledger.LedgerView;
import reckon.ledger.Replica;
import reckon.ledger.Witness;
import reckon.raft.PeerLinks.Question;
import reckon.raft.PeerLinks.Wish;

/** The stored folder must never be changed: every release, with whatever version of Ratis, has to open it. */
class StoredLedgerTest {
    private static final Path FORMAT_1 = Path.of("src/test/resources/format-1/member");

    @TempDir
    Path root;

    @Test
    void opensASnapshotAndTheLogAfterIt() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            PathUtils.copyDirectory(FORMAT_1, cluster.folder("c0"));
            // The bare node, since a whole member would look for itself at the port that the stored log names.
            try (RaftNode node = bareNode(cluster.config("c0"))) {
                cluster.await("it to lead", () -> node.leadingTerm() != 0);
                FormerLog former = node.machine().formerLog().orElseThrow();
                node.append(former.baseline(node.leadingTerm(), (_, _, _) -> Witness.Trace.UNKNOWN)
                                .entries(1)
                                .getFirst())
                        .join();
                assertThat(node.machine().read(LedgerView::series)).isEqualTo(Map.of("in snapshot", 1L, "in log", 2L));
            }
        }
    }

    @Test
    void folderKeepsTheLabelOfItsReleaseUntilItsLogIsUpgraded() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            PathUtils.copyDirectory(FORMAT_1, cluster.folder("c0"));
            try (RaftNode node = bareNode(cluster.config("c0"))) {
                cluster.await("it to lead", () -> node.leadingTerm() != 0);
            }
            assertThat(cluster.folder("c0").resolve("member.json"))
                    .hasSameTextualContentAs(FORMAT_1.resolve("member.json"));
        }
    }

    @Test
    void firstLeaderLogsWhatAnEarlierReleasesLogCameTo() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            ReplicatedLedger.init(cluster.config("c0"));
            try (RaftNode node = bareNode(cluster.config("c0"))) {
                cluster.await("it to lead", () -> node.leadingTerm() != 0);
                for (String entry : Files.readAllLines(FORMAT_1.resolveSibling("entries.hex"))
                        .subList(0, 3)) {
                    node.append(HexFormat.of().parseHex(entry)).join();
                }
                assertThat(node.machine().takeSnapshot()).isNegative();
            }
            Path label = cluster.folder("c0").resolve("member.json");
            long todays = Files.size(label);
            Files.write(label, Files.readAllBytes(FORMAT_1.resolve("member.json")));
            cluster.start("c0");
            cluster.await("the label of this release", () -> label.toFile().length() == todays);
            cluster.assertSeriesEverywhere(Map.of("INV", 10L, "CRN", 3L));
            assertThat(cluster.leader().read(LedgerView::ledgerId)).isEqualTo("id");
        }
    }

    @Test
    void memberOfAnotherReleaseIsNotLetIn() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found();
                PeerLinks links =
                        new PeerLinks(new MutualTls(cluster.config("c0").tls()).forClient())) {
            Report asker =
                    cluster.running.get(cluster.followerIds().getFirst()).node().report();
            cluster.await(
                    "a member of this release to be let in",
                    () -> links.ask(cluster.leader().node().report().member(), new Question(Wish.JOIN, asker))
                            .join()
                            .filter(answer -> answer.leave() == PeerLinks.Leave.GRANTED)
                            .isPresent());
            for (Member member : cluster.members) {
                for (Integer earlier : new Integer[] {null, 3, 4}) {
                    assertThat(links.ask(member, new Question(Wish.JOIN, asker, earlier))
                                    .join())
                            .isEmpty();
                }
            }
        }
    }

    @Test
    void refusesALaterFormat() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            Files.writeString(Files.createDirectories(cluster.folder("c0")).resolve("member.json"), "{\"format\":11}");
            assertThatThrownBy(() -> cluster.start("c0")).hasMessageContaining("has format 11");
        }
    }

    private static RaftNode bareNode(LedgerConfig config) throws Exception {
        LedgerMachine.Observer nobody = new LedgerMachine.Observer() {
            @Override
            public void applied(long index, Replica.Applied applied) {}

            @Override
            public void roleChanged() {}
        };
        MutualTls tls = new MutualTls(config.tls());
        return new RaftNode(
                config,
                new Absentees(config.id()),
                null,
                tls,
                nobody,
                new PeerLinks(tls.forClient()).service(_ -> new CompletableFuture<>()));
    }
}

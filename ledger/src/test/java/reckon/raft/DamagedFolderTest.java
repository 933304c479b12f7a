package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Command;

/** Whichever file of its folder is damaged, a member catches up by itself and then counts for a majority. */
class DamagedFolderTest {
    private static final String SNAPSHOT = "snapshot\\.[0-9_]+";
    private static final String OPEN_SEGMENT = "log_inprogress_.*";
    private static final int ENTRIES = 50;
    private static final int PAGE = 4096;

    enum Damage {
        BIT_IN_THE_SNAPSHOT,
        EMPTY_CHECKSUM,
        BIT_IN_THE_OPEN_SEGMENT_BEFORE_THE_SNAPSHOT,
        KILLED_AS_A_SNAPSHOT_ARRIVED,
        NO_SNAPSHOT_AND_NO_FIRST_SEGMENT,
        SMALL_FILES
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void memberMendsItself(Damage damage) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.commit(new Command.StartSeries("early", 1));
            String first = cluster.leaderId();
            cluster.await("a second term", () -> {
                cluster.leader().handOver().exceptionally(_ -> null).join();
                return !cluster.leaderId().equals(first);
            });
            cluster.assertSeriesEverywhere(Map.of("early", 1L));
            String victim = cluster.followerIds().getFirst();
            cluster.backUp(victim);
            stopWithASnapshotFarIntoTheOpenSegment(cluster, victim);

            inflict(damage, cluster, victim);
            cluster.commit(new Command.StartSeries("late", 2));
            cluster.start(victim);
            cluster.awaitVoting();
            cluster.stop(cluster.followerIds().stream()
                    .filter(id -> !id.equals(victim))
                    .findFirst()
                    .orElseThrow());
            cluster.assertSeriesEverywhere(Map.of("early", 1L, "late", 2L));
            assertThat(cluster.folder(victim)).isDirectoryContaining("glob:**/damaged-*");
        }
    }

    @Test
    void leaderWhoseSnapshotHasRottedStillFillsAnEmptyMember() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.commit(new Command.StartSeries("early", 1));
            String first = cluster.leaderId();
            cluster.await("a second term", () -> {
                cluster.leader().handOver().exceptionally(_ -> null).join();
                return !cluster.leaderId().equals(first);
            });
            cluster.assertSeriesEverywhere(Map.of("early", 1L));
            cluster.stop(cluster.ids());
            cluster.start(cluster.ids());
            cluster.awaitVoting();

            String wiped = cluster.followerIds().getFirst();
            cluster.stop(wiped);
            cluster.wipe(wiped);
            flip(find(cluster.folder(cluster.leaderId()), SNAPSHOT), 20);
            cluster.start(wiped);
            cluster.awaitVoting();
            cluster.assertSeriesEverywhere(Map.of("early", 1L));
        }
    }

    /** The folder is copied while the member runs, as a crash leaves it, since a stop would take a snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loneMemberThatLostAnAcknowledgedEntryWaitsForARecovery(boolean isTheLastEntry) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            for (int i = 0; i < ENTRIES; i++) {
                cluster.commit(new Command.StartSeries("s" + i, 1));
            }
            Path crashed = root.resolve("crashed");
            PathUtils.copyDirectory(cluster.folder("c0"), crashed);
            cluster.stop("c0");
            PathUtils.deleteDirectory(cluster.folder("c0"));
            Files.move(crashed, cluster.folder("c0"));
            Path segment = find(cluster.folder("c0"), OPEN_SEGMENT);
            byte[] bytes = Files.readAllBytes(segment);
            int last = IntStream.range(0, bytes.length)
                    .filter(at -> bytes[at] != 0)
                    .max()
                    .orElseThrow();
            flip(segment, isTheLastEntry ? last : last / 2);

            for (int start = 0; start < 2; start++) {
                cluster.start("c0");
                ReplicatedLedger member = cluster.running.get("c0");
                cluster.await("it names the damage", () -> {
                    assertThat(member.standing().phase()).isNotEqualTo(Standing.Phase.VOTING);
                    return member.standing().detail().contains("are empty or damaged");
                });
                cluster.stop("c0");
            }
            assertThat(cluster.folder("c0")).isDirectoryContaining("glob:**/damaged-*");

            cluster.start("c0");
            cluster.running.get("c0").recover().join();
            cluster.awaitVoting();
            cluster.stop("c0");
            cluster.start("c0");
            cluster.awaitVoting();
        }
    }

    /** The folder is put back to before the large entry, but for the segment, of which one page has kept its zeros. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 1"})
    void aPageThatIsMissingNeedsAnOperatorOnlyIfItWasSynced(boolean wasSynced, int missingPage) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            cluster.commit(new Command.StartSeries("early", 1));
            Path crashed = root.resolve("crashed");
            cluster.copyAsACrashLeavesIt("c0", crashed);
            Path segment = find(crashed, OPEN_SEGMENT);
            byte[] before = Files.readAllBytes(segment);
            byte[] plan = new byte[5 * PAGE];
            new Random(0).nextBytes(plan);
            cluster.commit(new Command.Admit("night", "a", false, 0, 0, plan));
            byte[] after = Files.readAllBytes(find(cluster.folder("c0"), OPEN_SEGMENT));
            if (wasSynced) {
                PathUtils.copyDirectory(cluster.folder("c0"), crashed, StandardCopyOption.REPLACE_EXISTING);
            }
            int page = (Arrays.mismatch(before, after) / PAGE + missingPage) * PAGE;
            System.arraycopy(before, page, after, page, PAGE);
            Files.write(segment, after);
            cluster.stop("c0");
            PathUtils.deleteDirectory(cluster.folder("c0"));
            Files.move(crashed, cluster.folder("c0"));

            cluster.start("c0");
            ReplicatedLedger member = cluster.running.get("c0");
            BooleanSupplier namesDamage = () -> member.standing().detail().contains("are empty or damaged");
            cluster.await(
                    "it decides",
                    () -> namesDamage.getAsBoolean() || member.standing().phase() == Standing.Phase.VOTING);
            assertThat(namesDamage.getAsBoolean()).isEqualTo(wasSynced);
            if (!wasSynced) {
                cluster.commit(new Command.StartSeries("late", 2));
                cluster.stop("c0");
                cluster.start("c0");
                cluster.assertSeriesEverywhere(Map.of("early", 1L, "late", 2L));
            }
        }
    }

    enum Loss {
        ZEROS,
        END_OF_THE_FILE,
        CHECKSUM,
        SEGMENT
    }

    /** Each of them leaves bytes that a write which never ended could have left. */
    @ParameterizedTest
    @EnumSource
    void anAcknowledgedEntryDoesNotPassForATornWrite(Loss loss) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            cluster.commit(new Command.StartSeries("early", 1));
            byte[] before = Files.readAllBytes(find(cluster.folder("c0"), OPEN_SEGMENT));
            cluster.commit(new Command.StartSeries("late", 1));
            Path crashed = root.resolve("crashed");
            cluster.copyAsACrashLeavesIt("c0", crashed);
            cluster.stop("c0");
            Path segment = find(crashed, OPEN_SEGMENT);
            byte[] after = Files.readAllBytes(segment);
            int start = Arrays.mismatch(before, after);
            switch (loss) {
                case ZEROS -> Files.write(segment, before);
                case END_OF_THE_FILE -> Files.write(segment, Arrays.copyOf(after, start));
                case CHECKSUM -> Files.write(segment, Arrays.copyOf(Arrays.copyOf(after, start + 3), after.length));
                case SEGMENT -> Files.delete(segment);
            }
            PathUtils.deleteDirectory(cluster.folder("c0"));
            Files.move(crashed, cluster.folder("c0"));

            cluster.start("c0");
            ReplicatedLedger member = cluster.running.get("c0");
            cluster.await("it names the damage", () -> {
                assertThat(member.standing().phase()).isNotEqualTo(Standing.Phase.VOTING);
                return member.standing().detail().contains("are empty or damaged");
            });
        }
    }

    @Test
    void theMarkMovesOnlyAfterTheLibrarysSyncAndGoesBackBeforeEntriesAreOverwritten() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1).found()) {
            LedgerMachine machine = cluster.leader().node().machine();
            cluster.stop("c0");
            SyncedMark mark = new SyncedMark(
                    find(cluster.folder("c0"), OPEN_SEGMENT).getParent().getParent());
            mark.write(7);

            var beforeTheSync = machine.flush(9);
            assertThat(mark.read()).hasValue(7);
            var overwriting = machine.truncate(5);
            assertThat(mark.read()).hasValue(4);
            beforeTheSync.get();
            assertThat(mark.read()).hasValue(9);
            overwriting.get();
            assertThat(mark.read()).hasValue(4);
        }
    }

    /** It takes a snapshot as it stops, and deletes the segments before the open one. */
    private static void stopWithASnapshotFarIntoTheOpenSegment(TestCluster cluster, String id) throws IOException {
        for (int elections = 0; elections < 10; elections++) {
            cluster.commitNoOps(ENTRIES);
            cluster.assertSeriesEverywhere(Map.of("early", 1L));
            cluster.stop(id);
            Path folder = cluster.folder(id);
            if (indexIn(find(folder, SNAPSHOT)) >= indexIn(find(folder, OPEN_SEGMENT)) + ENTRIES) {
                return;
            }
            // A busy machine has caused an election, and each term opens a segment.
            cluster.start(id);
            cluster.awaitVoting();
        }
        fail("No term lasted for %d entries", ENTRIES);
    }

    private void inflict(Damage damage, TestCluster cluster, String victim) throws IOException {
        Path folder = cluster.folder(victim);
        switch (damage) {
            case BIT_IN_THE_SNAPSHOT -> flip(find(folder, SNAPSHOT), 20);
            case EMPTY_CHECKSUM -> Files.writeString(find(folder, ".*\\.md5"), "");
            case BIT_IN_THE_OPEN_SEGMENT_BEFORE_THE_SNAPSHOT -> flip(find(folder, OPEN_SEGMENT), 600);
            case KILLED_AS_A_SNAPSHOT_ARRIVED -> {
                Path snapshots = find(folder, SNAPSHOT).getParent();
                Files.move(snapshots, root.resolve("arrived"));
                cluster.rollBack(victim);
                PathUtils.copyDirectory(root.resolve("arrived"), snapshots);
            }
            case NO_SNAPSHOT_AND_NO_FIRST_SEGMENT -> {
                cluster.rollBack(victim);
                Files.delete(find(folder, "log_0-.*"));
            }
            case SMALL_FILES -> {
                Files.writeString(find(folder, "member\\.json"), "{\"form");
                Files.writeString(find(folder, "raft-meta"), "");
                Path members = find(folder, "raft-meta\\.conf");
                byte[] bytes = Files.readAllBytes(members);
                Files.write(members, Arrays.copyOf(bytes, bytes.length / 2));
            }
        }
    }

    /** The latest, if there are several. */
    private static Path find(Path folder, String name) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(name))
                    .max(Comparator.comparingLong(DamagedFolderTest::indexIn))
                    .orElseThrow();
        }
    }

    private static long indexIn(Path file) {
        return Long.parseLong(file.getFileName().toString().replaceAll(".*_|\\.md5", ""));
    }

    private static void flip(Path file, int position) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[position] ^= 4;
        Files.write(file, bytes);
    }
}

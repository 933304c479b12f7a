package reckon.raft;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Finds the part of the library's folder that is whole: a snapshot that matches its checksum, and the segments that go
 * on from it without a gap. The library would start over the rest, and then take no entry, or not start at all. Without
 * the rest, the member has an old disk like any other.
 */
final class DamagedLog {
    private static final TermIndex NOTHING = TermIndex.valueOf(0, -1);

    /** @param last of the entries that can be read */
    private record Segment(
            Path file,
            long first,
            TermIndex last,
            boolean isWhole,
            SegmentTail tail,
            List<LogEntryProto> memberships) {}

    private final Path current;
    private final SyncedMark mark;
    private final Optional<Path> lastSegment;
    private final List<Path> unusable = new ArrayList<>();
    private final TermIndex end;
    private final List<Path> toBeCut;
    private final boolean hasLostEntries;

    /** @param group the folder of the library's one group, which no server may be using */
    DamagedLog(Path group) throws IOException {
        current = group.resolve("current");
        TermIndex snapshot = soundSnapshotIn(group.resolve("sm"));
        mark = new SyncedMark(group);
        OptionalLong synced = mark.read();
        List<Segment> segments = segments(synced.orElse(Long.MAX_VALUE));
        List<Segment> kept = goingOnFrom(snapshot.getIndex(), segments);
        segments.reversed().stream().filter(one -> !kept.contains(one)).forEach(one -> unusable.add(one.file()));
        end = Stream.concat(Stream.of(snapshot), kept.stream().map(Segment::last))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        toBeCut = kept.stream()
                .filter(one -> one.tail() != SegmentTail.EMPTY)
                .map(Segment::file)
                .toList();
        lastSegment =
                kept.isEmpty() ? Optional.empty() : Optional.of(kept.getLast().file());
        hasLostEntries = end.getIndex() < synced.orElse(-1)
                || segments.stream()
                        .anyMatch(one ->
                                one.tail() == SegmentTail.DAMAGED || one.last().getIndex() > end.getIndex());
        Path membership = current.resolve("raft-meta.conf");
        if (Files.exists(membership)
                && !agrees(
                        membership,
                        kept,
                        kept.isEmpty() ? snapshot : kept.getLast().last())) {
            unusable.add(membership);
        }
    }

    /** In an order in which a crash between two leaves nothing that the next look would take for whole. */
    List<Path> unusable() {
        return List.copyOf(unusable);
    }

    /** The segments that the library will cut off after their last readable entry. */
    List<Path> toBeCut() {
        return toBeCut;
    }

    /** Whether the log once went further than its whole part does. */
    boolean hasLostEntries() {
        return hasLostEntries;
    }

    /** The member may acknowledge all that it can read now, though a kill may have come before its sync. */
    void mendMark() throws IOException {
        if (lastSegment.isPresent()) {
            MemberFolder.sync(lastSegment.get());
            MemberFolder.sync(current);
        }
        mark.createIfMissing();
        mark.write(end.getIndex());
    }

    /** A member that has forgotten its vote has an old disk too, but its term must not lie before its log's. */
    void mendTerm() throws IOException {
        Path file = current.resolve("raft-meta");
        if (Files.isDirectory(current) && termIn(file) < end.getTerm()) {
            writeTerm(current, end.getTerm());
        }
    }

    /** @param current the library's folder of that name, which no server may be using */
    static void writeTerm(Path current, long term) throws IOException {
        Properties vote = new Properties();
        vote.setProperty("term", Long.toString(term));
        vote.setProperty("votedFor", "");
        StringWriter text = new StringWriter();
        vote.store(text, null);
        MemberFolder.writeDurably(current.resolve("raft-meta"), text.toString().getBytes(StandardCharsets.UTF_8));
    }

    private static long termIn(Path file) {
        try (Reader in = Files.newBufferedReader(file)) {
            Properties vote = new Properties();
            vote.load(in);
            return vote.containsKey("votedFor") ? Long.parseLong(vote.getProperty("term")) : -1;
        } catch (IOException | IllegalArgumentException e) {
            return -1;
        }
    }

    private TermIndex soundSnapshotIn(Path folder) throws IOException {
        TermIndex latest = NOTHING;
        for (Path file : filesIn(folder)) {
            if (!SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(String.valueOf(file.getFileName()))
                    .matches()) {
                continue;
            }
            TermIndex last = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
            Path checksum = MD5FileUtil.getDigestFileForFile(file.toFile()).toPath();
            if (!Files.exists(checksum)) {
                // The member was killed between the two, and a snapshot appears whole or not at all.
                var _ = MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
            }
            if (!matchesChecksum(file)) {
                unusable.addAll(List.of(file, checksum));
            } else if (last.getIndex() > latest.getIndex()) {
                latest = last;
            }
        }
        return latest;
    }

    static boolean matchesChecksum(Path snapshot) {
        try {
            return MD5FileUtil.computeMd5ForFile(snapshot.toFile())
                    .equals(MD5FileUtil.readStoredMd5ForFile(snapshot.toFile()));
        } catch (IOException | RuntimeException e) {
            return false;
        }
    }

    /** The run of whole segments without a gap that starts no later, and ends no earlier, than the snapshot ends. */
    private static List<Segment> goingOnFrom(long snapshotIndex, List<Segment> segments) {
        List<Segment> run = new ArrayList<>();
        for (Segment segment : segments) {
            boolean follows =
                    !run.isEmpty() && segment.first() == run.getLast().last().getIndex() + 1;
            if (!follows && segment.first() > snapshotIndex + 1) {
                break;
            }
            if (!segment.isWhole()) {
                continue;
            }
            if (!follows) {
                run.clear();
            }
            run.add(segment);
        }
        return run.isEmpty() || run.getLast().last().getIndex() < snapshotIndex ? List.of() : run;
    }

    private List<Segment> segments(long syncedIndex) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : filesIn(current)) {
            LogSegmentPath path = LogSegmentPath.matchLogSegment(file);
            if (path != null) {
                segments.add(read(path, syncedIndex));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first));
        return segments;
    }

    private static Segment read(LogSegmentPath path, long syncedIndex) throws IOException {
        // The name is log_FIRST-LAST, or log_inprogress_FIRST.
        String[] name = String.valueOf(path.getPath().getFileName()).split("[_.-]");
        boolean open = name[1].equals("inprogress");
        long first = Long.parseLong(name[open ? 2 : 1]);
        List<TermIndex> entries = new ArrayList<>(List.of(TermIndex.valueOf(0, first - 1)));
        List<LogEntryProto> memberships = new ArrayList<>();
        AtomicInteger bytesRead = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
        boolean isWhole;
        try {
            LogSegment.readSegmentFile(
                    path.getPath().toFile(),
                    path.getStartEnd(),
                    RatisSettings.LARGEST_ENTRY,
                    CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    entry -> {
                        entries.add(TermIndex.valueOf(entry));
                        bytesRead.addAndGet(CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES);
                        if (entry.hasConfigurationEntry()) {
                            memberships.add(entry);
                        }
                    });
            isWhole = open || entries.getLast().getIndex() == Long.parseLong(name[2]);
        } catch (RuntimeException e) {
            isWhole = false;
        }
        SegmentTail tail = open
                ? SegmentTail.of(
                        Files.readAllBytes(path.getPath()),
                        bytesRead.get(),
                        entries.getLast().getIndex() < syncedIndex)
                : SegmentTail.EMPTY;
        return new Segment(path.getPath(), first, entries.getLast(), isWhole, tail, memberships);
    }

    /** The file with the members has no checksum, but is a copy of an entry. */
    private static boolean agrees(Path membership, List<Segment> segments, TermIndex last) {
        try {
            LogEntryProto copy = LogEntryProto.parseFrom(Files.readAllBytes(membership));
            if (copy.getConfigurationEntry().getPeersCount() == 0 || copy.getIndex() > last.getIndex()) {
                return false;
            }
            return segments.isEmpty()
                    || copy.getIndex() < segments.getFirst().first()
                    || segments.stream()
                            .flatMap(segment -> segment.memberships().stream())
                            .anyMatch(entry -> entry.getIndex() == copy.getIndex()
                                    && peersOf(entry).equals(peersOf(copy)));
        } catch (IOException e) {
            return false;
        }
    }

    private static List<Object> peersOf(LogEntryProto entry) {
        RaftConfigurationProto members = entry.getConfigurationEntry();
        return List.of(Set.copyOf(members.getPeersList()), Set.copyOf(members.getOldPeersList()));
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}

package reckon.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;

/**
 * Finds where a log stops being whole. The library reads each segment up to its damage, and then refuses to start over
 * the gap. Without the segments from there on, the member has an old disk like any other.
 */
final class DamagedLog {
    private DamagedLog() {}

    /** The first segment that is damaged or follows a missing one, and all later ones. A torn tail is no damage. */
    static List<Path> segmentsToDrop(RaftStorage storage) throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        long nextIndex = -1;
        for (int i = 0; i < segments.size(); i++) {
            // The name is log_FIRST-LAST, or log_inprogress_FIRST.
            String[] name = segments.get(i).getPath().getFileName().toString().split("[_.-]");
            boolean open = name[1].equals("inprogress");
            long first = Long.parseLong(name[open ? 2 : 1]);
            long readable = readableEntries(segments.get(i));
            if ((nextIndex >= 0 && first != nextIndex) || readable < (open ? 0 : Long.parseLong(name[2]) - first + 1)) {
                return segments.subList(i, segments.size()).stream()
                        .map(LogSegmentPath::getPath)
                        .toList();
            }
            nextIndex = first + readable;
        }
        return List.of();
    }

    /** -1 if the library cannot cope with the damage. */
    private static long readableEntries(LogSegmentPath segment) throws IOException {
        try {
            return LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RatisSettings.LARGEST_ENTRY,
                    CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    null);
        } catch (RuntimeException e) {
            return -1;
        }
    }
}

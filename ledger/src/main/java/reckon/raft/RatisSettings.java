package reckon.raft;

import java.io.File;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import reckon.peers.Hosts;

/** Where the ledger departs from the library's defaults, and why. */
final class RatisSettings {
    private static final int SNAPSHOT_EVERY_ENTRIES = 512;
    /** How long a leader may be silent. Distant coordinators need more; {@link ElectionTimeout} sees to overload. */
    private static final int ELECTION_TIMEOUT_MILLIS = Integer.getInteger("reckon.electionTimeoutMillis", 250);

    static final int CALM_LONGEST_TIMEOUT_MILLIS = ELECTION_TIMEOUT_MILLIS * 8 / 5;

    static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf("2MB");

    private static final TimeDuration NEVER = TimeDuration.valueOf(3650, TimeUnit.DAYS);

    private RatisSettings() {}

    static RaftProperties of(Member self, Path log) {
        RaftProperties properties = new RaftProperties() {
            // As text, the folder would be split at commas.
            @Override
            public List<File> getFiles(String name, List<File> otherwise) {
                return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                        ? List.of(log.toFile())
                        : super.getFiles(name, otherwise);
            }
        };
        network(properties, self);
        timing(properties);
        storage(properties);
        return properties;
    }

    private static void network(RaftProperties properties, Member self) {
        RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
        GrpcConfigKeys.Server.setHost(properties, Hosts.listeningAs(self.host()));
        GrpcConfigKeys.Server.setPort(properties, self.port());
    }

    private static void timing(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(CALM_LONGEST_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, millis(100));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, millis(400));
        // The server takes this for the pause that deposes a leader. Only the election timeout is to decide that.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, NEVER);
        // A member that returns would wait up to 5 s for the leader's next try.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "10ms,10, 100ms,2000000000");
        // A pause of a minute would close the server.
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
        RaftServerConfigKeys.setStagingTimeout(properties, millis(20_000));
    }

    /** For when the server has read its settings, and its one group has not: they give this one different meanings. */
    static void forGroup(RaftProperties properties) {
        // A leader that stepped down would not stand for 10 s, even if it alone has the entries needed to win.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1_000));
    }

    private static void storage(RaftProperties properties) {
        // An append must be in the log when its call returns, since the gate then lets the next message in.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, LARGEST_ENTRY);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("3MB"));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        // The library then waits for the state machine after its own sync, and not before, as SyncedMark needs.
        RaftServerConfigKeys.Log.StateMachineData.setSync(properties, false);
        // A tail torn by a power loss was never acknowledged. DamagedLog sees to any other damage.
        RaftServerConfigKeys.Log.setCorruptionPolicy(
                properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_EVERY_ENTRIES);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        // Otherwise one member that is down lets the others' logs grow for ever.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    }

    /** The library reads its settings once, but looks at this field whenever it needs the timeout. */
    static void setLongestTimeout(DivisionProperties running, long millis) {
        try {
            Field longest = running.getClass().getDeclaredField("rpcTimeoutMax");
            longest.setAccessible(true);
            longest.set(running, millis(millis));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this release of Ratis keeps its timeout elsewhere", e);
        }
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}

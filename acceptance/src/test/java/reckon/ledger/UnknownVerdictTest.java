package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;

/**
 * The stored log of release 0.3.0, as if its leader had died at the commit of a night that 0.4.0 judges otherwise, and the
 * warehouse were lost.
 */
class UnknownVerdictTest {
    private static final Path SAMPLE = Path.of("../ledger/src/test/resources/release-0.3.0");
    private static final int HEADER_BYTES = 17;

    @Test
    void aCommitWhoseOutcomeNothingShowsRefusesTheUpgrade() throws IOException {
        Replica replica = new Replica();
        String last = "";

        for (LogEntryProto entry : entries()) {
            ByteBuffer bytes = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
            replica.apply(entry.getIndex(), entry.getTerm(), bytes);
            FormerCommand command = commandOf(entry);
            last = command instanceof FormerCommand.Admit admit ? admit.key() : last;
            if (last.equals("feb-01") && command instanceof FormerCommand.Publish) {

                break;
            }
        }
        FormerLog former = replica.formerLog().orElseThrow();
        assertThatThrownBy(() -> former.baseline(1, (_, _, _) -> Witness.Trace.UNKNOWN))
                .hasMessageContainingAll("'feb-01'", "Start that release again");
        assertThat(replica.view().runs()).isEmpty();
    }

    private static FormerCommand commandOf(LogEntryProto entry) {
        return Replica.FORMAT.unpack(
                entry.getStateMachineLogEntry()
                        .getLogData()
                        .substring(HEADER_BYTES)
                        .toByteArray(),
                FormerCommand.class,
                "It");
    }

    private static List<LogEntryProto> entries() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        try (var segments = Files.newDirectoryStream(SAMPLE, "log_*")) {
            Path segment = segments.iterator().next();
            LogSegment.readSegmentFile(
                    segment.toFile(),
                    LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                    SizeInBytes.valueOf("2MB"),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entries::add);
        }
        return entries.stream().filter(LogEntryProto::hasStateMachineLogEntry).toList();
    }
}

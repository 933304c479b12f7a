package reckon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.FileOutline;
import reckon.plan.Partitioning;
import reckon.plan.Span;
import reckon.plan.TaskReport;

/** {@code WireFormatTest} in the simulator has one message of every kind. */
class PackingTest {
    private static final Message REPORT = new Message.FromWorker(
            "wörker:1",
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            -1,
            new Report.Finished(
                    "",
                    new Result(
                            1L << 40,
                            Integer.MIN_VALUE,
                            Integer.MAX_VALUE,
                            0,
                            new TaskReport(
                                    7,
                                    List.of(),
                                    List.of(
                                            new TaskReport.OutputFile("t", "x".repeat(1000), 1, 2),
                                            new TaskReport.OutputFile(
                                                    "t",
                                                    "y",
                                                    1,
                                                    2,
                                                    -3L,
                                                    -4,
                                                    5L,
                                                    "v",
                                                    new FileOutline(
                                                            "s",
                                                            -1,
                                                            2,
                                                            List.of(3L),
                                                            List.of(new Span("c", true, "a", "b"))),
                                                    List.of(new Partitioning.Value("c", null)))),
                                    List.of()),
                            new long[] {Long.MIN_VALUE, 63, 64, -64, -65},
                            new long[0],
                            List.of(new Result.Peak(1, 2, 3)),
                            0,
                            true,
                            true),
                    null));

    @Test
    void keepsExtremesAndNulls() {
        assertThat(Packing.unpack(Packing.pack(REPORT)))
                .usingRecursiveComparison()
                .isEqualTo(REPORT);
    }

    @Test
    void keepsAMessageInsideAnother() {
        var onward = new PeerMessage.Onward("run", "a", "b", new PeerMessage.Ack("run", "a", 3, true));
        assertThat(Packing.unpack(Packing.pack(onward))).isEqualTo(onward);
    }

    @Test
    void refusesAMessageOfAnyOtherLength() {
        byte[] bytes = Packing.pack(REPORT);
        for (int length = 0; length < bytes.length + 5; length++) {
            byte[] other = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatThrownBy(() -> Packing.unpack(other)).isInstanceOf(RuntimeException.class);
            }
        }
    }
}

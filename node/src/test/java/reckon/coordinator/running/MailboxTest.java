package reckon.coordinator.running;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.protocol.Lag;
import reckon.protocol.Message;
import reckon.protocol.Report;

class MailboxTest {
    private static final Message PROBE = new Message.Probe("worker", false);

    private final Mailbox mailbox = new Mailbox();

    private static Message heartbeat(long sequence) {
        return new Message.FromWorker("worker", 1, 1, sequence, new Report.Heartbeat(List.of(), Lag.NONE));
    }

    @Test
    void aFullOneDropsTheNewestUntilItIsRead() {
        List<Message> sent = LongStream.range(0, Mailbox.CAPACITY + 10)
                .mapToObj(MailboxTest::heartbeat)
                .toList();
        sent.forEach(mailbox::put);
        assertThat(mailbox.take()).hasSize(Mailbox.CAPACITY).isEqualTo(sent.subList(0, Mailbox.CAPACITY));
        mailbox.put(sent.getLast());
        assertThat(mailbox.take()).containsExactly(sent.getLast());
    }

    @Test
    void aFloodOfClosedConnectionsWakesTheReaderOnceAndNamesEachAddressOnce() {
        assertThat(LongStream.range(0, 100_000).filter(number -> mailbox.putClosed("w" + number % 2)))
                .containsExactly(0L);
        assertThat(mailbox.takeClosed()).containsExactly("w0", "w1");
        assertThat(mailbox.takeClosed()).isEmpty();
    }

    @Test
    void theReaderIsWokenOnceALookAndNeverForAHeartbeat() {
        assertThat(mailbox.put(heartbeat(0))).isFalse();
        assertThat(mailbox.put(PROBE)).isTrue();
        assertThat(mailbox.put(PROBE)).isFalse();
        assertThat(mailbox.take()).containsExactly(heartbeat(0), PROBE, PROBE);
        assertThat(mailbox.put(PROBE)).isTrue();
    }
}

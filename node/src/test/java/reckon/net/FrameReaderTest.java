package reckon.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import reckon.peers.Role;
import reckon.protocol.Message;
import reckon.protocol.Packing;
import reckon.protocol.PeerMessage;

class FrameReaderTest {
    private static final PeerMessage ACK = new PeerMessage.Ack("run", "a", 1, true);
    private static final byte[] PAYLOAD = {1, 2, 3, 4, 5};

    private final Frames frames = new Frames(List.of(Inbound.Hello.class, Message.class));

    private final List<String> arriving = new ArrayList<>();
    private final Receiver receiver = new Receiver() {
        @Override
        public boolean takes(Role sender, Object message) {
            return true;
        }

        @Override
        public void onMessage(String from, Object message, List<byte[]> payloads) {}

        @Override
        public void onArriving(String from) {
            arriving.add(from);
        }

        @Override
        public void onDisconnect(String address) {}
    };
    private final Inbound.Shared shared =
            new Inbound.Shared(frames, receiver, Runnable::run, new AtomicLong(), new ConcurrentHashMap<>());

    private ByteBuf frame() {
        return frames.encode(ACK, List.of(new byte[0], PAYLOAD, new byte[0]));
    }

    @Test
    void readsFramesHoweverTheirBytesAreCut() {
        byte[] bytes = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(frame(), Frames.empty(), frame()));
        for (int step = 1; step <= bytes.length; step++) {
            var channel = new EmbeddedChannel(new FrameReader());
            for (int at = 0; at < bytes.length; at += step) {
                channel.writeInbound(Unpooled.wrappedBuffer(bytes, at, Math.min(step, bytes.length - at)));
            }
            assertThat(channel.inboundMessages()).hasSize(2).allSatisfy(read -> {
                assertThat(frames.messageOf((Frames.Frame) read)).isEqualTo(ACK);
                assertThat(((Frames.Frame) read).payloads()).containsExactly(new byte[0], PAYLOAD, new byte[0]);
            });
        }
    }

    @Test
    void readsNothingMoreAfterALengthThatIsWrong() {
        for (int at : new int[] {0, 8, 12, 20}) {
            for (int length : new int[] {-1, 2, Integer.MAX_VALUE}) {
                var channel = new EmbeddedChannel(new FrameReader());
                assertThatThrownBy(() -> channel.writeInbound(frame().setInt(at, length)))
                        .isInstanceOf(CorruptedFrameException.class);
                assertThat(channel.writeInbound(frame())).isFalse();
            }
        }
    }

    @Test
    void tellsOfABulkFrameOnlyWhileItArrivesSlowly() {
        var channel = new EmbeddedChannel(new FrameReader(), Inbound.accepted(shared));
        channel.freezeTime();
        channel.writeInbound(frames.encode(new Inbound.Hello("a:1", Lane.BULK, frames.format), List.of()));
        channel.advanceTimeBy(1, TimeUnit.MINUTES);
        ByteBuf frame = frame();
        channel.writeInbound(frame.readRetainedSlice(6));
        assertThat(arriving).isEmpty();
        for (int i = 0; i < 4; i++) {
            channel.advanceTimeBy(Message.Receiving.EVERY_MILLIS / 2, TimeUnit.MILLISECONDS);
            channel.writeInbound(frame.readRetainedSlice(1));
        }
        channel.advanceTimeBy(1, TimeUnit.MINUTES);
        channel.runPendingTasks();

        assertThat(arriving).containsExactly("a:1", "a:1");
        assertThat(shared.bulkSenders()).containsEntry("a:1", channel);
    }

    /** Up to 0.7.0 a node named only the layout of its messages, which two releases can share. */
    @Test
    void aNodeOfAnotherReleaseWithTheSameMessagesIsNotHeard() {
        var channel = new EmbeddedChannel(new FrameReader(), Inbound.accepted(shared));
        channel.writeInbound(frames.encode(new Inbound.Hello("a:1", Lane.CONTROL, Packing.FORMAT), List.of()));
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void aNodeOfAnotherReleaseIsNotHeard() {
        for (Integer format : new Integer[] {null, frames.format + 1, frames.format}) {
            var channel = new EmbeddedChannel(new FrameReader(), Inbound.accepted(shared));
            channel.writeInbound(frames.encode(new Inbound.Hello("a:1", Lane.BULK, format), List.of()));
            assertThat(channel.isOpen()).isEqualTo(format != null && format == frames.format);
        }
    }
}

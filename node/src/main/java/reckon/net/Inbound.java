package reckon.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers the messages of one accepted connection. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
    /** The first message on every connection. */
    record Hello(String from, Lane lane) {}

    private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
    /** Past this much undelivered bulk from all senders, each may have only one more read under way. */
    private static final long BACKLOG_BYTES = 16 << 20;

    private final Frames frames;
    private final Receiver receiver;
    private final Executor bulkThread;
    private final AtomicLong backlogBytes;
    private @Nullable Hello hello;
    private int undelivered;

    Inbound(Frames frames, Receiver receiver, Executor bulkThread, AtomicLong backlogBytes) {
        this.frames = frames;
        this.receiver = receiver;
        this.bulkThread = bulkThread;
        this.backlogBytes = backlogBytes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
        int bytes = buffer.readableBytes();
        Frames.Frame frame = frames.decode(buffer);
        Hello peer = hello;
        if (peer == null) {
            hello = (Hello) frame.message();
        } else if (peer.lane() == Lane.CONTROL) {
            deliver(peer, frame);
        } else {
            undelivered++;
            if (backlogBytes.addAndGet(bytes) > BACKLOG_BYTES) {
                context.channel().config().setAutoRead(false);
            }
            bulkThread.execute(() -> {
                deliver(peer, frame);
                backlogBytes.addAndGet(-bytes);
                context.executor().execute(() -> delivered(context));
            });
        }
    }

    private void delivered(ChannelHandlerContext context) {
        if (--undelivered == 0) {
            context.channel().config().setAutoRead(true);
        }
    }

    private void deliver(Hello peer, Frames.Frame frame) {
        try {
            receiver.onMessage(peer.from(), frame.message(), frame.payloads());
        } catch (RuntimeException e) {
            LOG.error("Dropped a {} from {}", frame.message().getClass().getSimpleName(), peer.from(), e);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.info("Closing the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
        var _ = context.close();
    }
}

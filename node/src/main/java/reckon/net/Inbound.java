package reckon.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.peers.Role;

/** Delivers the messages that arrive on one connection. */
final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
    /** The first message on every connection. */
    record Hello(String from, Lane lane) {}

    /**
     * What all of a node's connections deliver to.
     *
     * @param bulkSenders the connection on which each address last sent bulk
     */
    record Shared(
            Frames frames,
            Receiver receiver,
            Executor bulkThread,
            AtomicLong backlogBytes,
            Map<String, Channel> bulkSenders) {}

    private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
    /** Past this much undelivered bulk from all senders, each may have only one more read under way. */
    private static final long BACKLOG_BYTES = 16 << 20;

    private final Shared shared;
    private @Nullable Hello hello;
    private @Nullable Role sender;
    /** The undelivered messages for which reading was stopped. */
    private int unfinishedPauses;

    private Inbound(Shared shared, @Nullable Hello hello) {
        this.shared = shared;
        this.hello = hello;
    }

    static Inbound accepted(Shared shared) {
        return new Inbound(shared, null);
    }

    /** For a connection that this node has made, on which only replies come. */
    static Inbound repliesFrom(String address, Shared shared) {
        return new Inbound(shared, new Hello(address, Lane.CONTROL));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) throws SSLPeerUnverifiedException {
        int bytes = buffer.readableBytes();
        if (bytes == 0) {
            return;
        }
        Frames.Frame frame = shared.frames().decode(buffer);
        Hello peer = hello;
        if (peer == null) {
            meet((Hello) frame.message(), context.channel());
        } else if (!shared.receiver().takes(senderOf(context), frame.message())) {
            LOG.warn(
                    "Refused a {} from {}, which has a {}'s certificate",
                    frame.message().getClass().getSimpleName(),
                    context.channel().remoteAddress(),
                    sender);
            var _ = context.close();
        } else if (peer.lane() == Lane.CONTROL) {
            deliver(peer, frame);
        } else {
            deliverBulk(peer, frame, bytes, context.channel());
        }
    }

    private Role senderOf(ChannelHandlerContext context) throws SSLPeerUnverifiedException {
        if (sender == null) {
            SSLSession session =
                    context.pipeline().get(SslHandler.class).engine().getSession();
            sender = Role.of((X509Certificate) session.getPeerCertificates()[0]).orElseThrow();
        }
        return sender;
    }

    private void meet(Hello peer, Channel channel) {
        hello = peer;
        if (peer.lane() == Lane.BULK) {
            channel.closeFuture().addListener(_ -> shared.bulkSenders().remove(peer.from(), channel));
        }
    }

    private void deliverBulk(Hello peer, Frames.Frame frame, int bytes, Channel channel) {
        shared.bulkSenders().put(peer.from(), channel);
        boolean pauses = shared.backlogBytes().addAndGet(bytes) > BACKLOG_BYTES;
        if (pauses) {
            unfinishedPauses++;
            channel.config().setAutoRead(false);
        }
        shared.bulkThread().execute(() -> {
            deliver(peer, frame);
            shared.backlogBytes().addAndGet(-bytes);
            if (pauses) {
                channel.eventLoop().execute(() -> channel.config().setAutoRead(--unfinishedPauses == 0));
            }
        });
    }

    private void deliver(Hello peer, Frames.Frame frame) {
        try {
            shared.receiver().onMessage(peer.from(), frame.message(), frame.payloads());
        } catch (RuntimeException e) {
            LOG.error("Dropped a {} from {}", frame.message().getClass().getSimpleName(), peer.from(), e);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.info("Closing the connection with {}: {}", context.channel().remoteAddress(), cause.toString());
        var _ = context.close();
    }
}

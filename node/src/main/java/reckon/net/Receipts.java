package reckon.net;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection on which nothing gets through. Left to itself, TCP doubles its pauses during a cut, and sends
 * again up to two minutes after the cut has ended. An idle connection costs nothing: only what was written is answered.
 */
final class Receipts {
    private static final int RECEIPT_SECONDS = 3;
    private static final int PATIENCE_SECONDS = 12;

    private Receipts() {}

    /** At the receiver: one byte goes back a little after something has arrived. */
    static final class Giver extends ChannelInboundHandlerAdapter {
        private boolean owed;

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            owe(context);
            context.fireChannelRead(bytes);
        }

        private void owe(ChannelHandlerContext context) {
            if (!owed) {
                owed = true;
                var _ = context.executor().schedule(() -> give(context), RECEIPT_SECONDS, TimeUnit.SECONDS);
            }
        }

        private void give(ChannelHandlerContext context) {
            owed = false;
            var _ = context.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
            // A receiver that holds its sender back reads nothing, yet is there.
            if (context.channel().isActive() && !context.channel().config().isAutoRead()) {
                owe(context);
            }
        }
    }

    /** At the sender. */
    static final class Taker extends ChannelDuplexHandler {
        private long received;
        private boolean waiting;

        @Override
        public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
            if (!waiting) {
                waiting = true;
                long before = received;
                // The handshake has a longer limit of its own.
                context.pipeline()
                        .get(SslHandler.class)
                        .handshakeFuture()
                        .addListener(_ -> countDown(context, before, PATIENCE_SECONDS));
            }
            var _ = context.write(frame, promise);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object receipt) {
            ReferenceCountUtil.release(receipt);
            received++;
            waiting = false;
        }

        /** Second by second, so that a pause of this process does not count against the other. */
        private void countDown(ChannelHandlerContext context, long before, int seconds) {
            if (received != before || !context.channel().isActive()) {
                return;
            }
            if (seconds == 0) {
                context.fireExceptionCaught(new SocketTimeoutException("no receipt for " + PATIENCE_SECONDS + " s"));
            } else {
                var _ = context.executor().schedule(() -> countDown(context, before, seconds - 1), 1, TimeUnit.SECONDS);
            }
        }
    }
}

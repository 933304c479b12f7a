package reckon.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends messages to other nodes and receives theirs. Messages on one lane to one address arrive in order and at most
 * once; some may be lost, but only together with a {@link Receiver#onDisconnect}. Safe for any thread.
 */
public final class Transport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final int CONNECT_MILLIS = 10_000;
    private static final int HANDSHAKE_MILLIS = 30_000;
    private static final int PENDING_CONNECTIONS = 4096;

    private record Route(String address, Lane lane) {}

    private final Frames frames;
    private final Receiver receiver;
    private final SslContext clientTls;
    private final EventLoopGroup threads;
    private final ExecutorService bulkThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("bulk", true));
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final Channel server;
    private final String address;

    /**
     * Binds the port. Nothing is received before {@link #start}.
     *
     * @param listen the address under which others reach this node; port 0 takes a free one
     * @param families the sealed interfaces of all messages, in the same order on every node
     */
    public Transport(Address listen, Credentials credentials, List<Class<?>> families, Receiver receiver)
            throws IOException {
        List<Class<?>> all = new ArrayList<>(families);
        all.addFirst(Inbound.Hello.class);
        this.frames = new Frames(all);
        this.receiver = receiver;
        // Whoever holds the cluster's key is a member, whatever its host is called.
        clientTls = SslContextBuilder.forClient()
                .keyManager(
                        credentials.certificate().toFile(), credentials.key().toFile())
                .trustManager(credentials.authority().toFile())
                .endpointIdentificationAlgorithm(null)
                .build();
        SslContext serverTls = SslContextBuilder.forServer(
                        credentials.certificate().toFile(), credentials.key().toFile())
                .trustManager(credentials.authority().toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        threads = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
                new DefaultThreadFactory("network", true),
                NioIoHandler.newFactory());
        server = bind(listen, serverTls);
        address = new Address(listen.host(), ((InetSocketAddress) server.localAddress()).getPort()).toString();
    }

    public void start() {
        server.config().setAutoRead(true);
    }

    public String address() {
        return address;
    }

    /** Sends on the control lane. Never blocks. */
    public void send(String to, Object message) {
        var _ = send(to, Lane.CONTROL, message, List.of());
    }

    /**
     * Never blocks. The future ends, on a network thread, when the socket has taken the message or never will; a sender
     * of bulk bounds what it has under way by that. The payloads must not change meanwhile.
     */
    public CompletableFuture<Void> send(String to, Lane lane, Object message, List<byte[]> payloads) {
        return link(new Route(to, lane)).write(frames.encode(message, payloads));
    }

    /** Connects ahead of the first message, to take the handshake off a run's path. */
    public void connect(String to, Lane lane) {
        link(new Route(to, lane));
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        bulkThread.shutdownNow();
    }

    private Channel bind(Address listen, SslContext tls) throws IOException {
        AtomicLong backlogBytes = new AtomicLong();
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, PENDING_CONNECTIONS)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(pipeline(tls, () -> new ChannelHandler[] {
                    new Receipts.Giver(),
                    new LengthFieldBasedFrameDecoder(Frames.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                    new Inbound(frames, receiver, bulkThread, backlogBytes)
                }))
                .bind(listen.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + listen + ": " + bound.cause().getMessage(), bound.cause());
        }
        return bound.channel();
    }

    private Link link(Route route) {
        Link known = links.get(route);
        return known != null ? known : open(route);
    }

    private synchronized Link open(Route route) {
        Link known = links.get(route);
        if (known != null) {
            return known;
        }
        Address to = Address.parse(route.address());
        Link link = new Link(new Bootstrap()
                .group(threads)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(pipeline(clientTls, () -> new ChannelHandler[] {new Receipts.Taker(), new CloseOnError()}))
                .connect(to.host(), to.port()));
        var _ = link.write(frames.encode(new Inbound.Hello(address, route.lane()), List.of()));
        links.put(route, link);
        link.channel().closeFuture().addListener(_ -> {
            links.remove(route, link);
            receiver.onDisconnect(route.address());
        });
        return link;
    }

    private static ChannelHandler pipeline(SslContext tls, Supplier<ChannelHandler[]> handlers) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler encryption = tls.newHandler(channel.alloc());
                encryption.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
                encryption.setCloseNotifyFlushTimeoutMillis(1);
                channel.pipeline().addLast(encryption).addLast(handlers.get());
            }
        };
    }

    private static final class CloseOnError extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.info("Closing the connection to {}: {}", context.channel().remoteAddress(), cause.toString());
            var _ = context.close();
        }
    }
}

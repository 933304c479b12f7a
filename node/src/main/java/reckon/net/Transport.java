package reckon.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.peers.RoleTrust;

/**
 * Sends messages to other nodes and receives theirs. Messages on one lane to one address arrive in order and at most
 * once; some may be lost, but only together with a {@link Receiver#onDisconnect}. Safe for any thread.
 */
public final class Transport implements AutoCloseable {
    private static final int CONNECT_MILLIS = 10_000;
    private static final int HANDSHAKE_MILLIS = 30_000;
    private static final int PENDING_CONNECTIONS = 4096;
    private static final int MOST_MERGED_FLUSHES = 64;

    /** The most that one system call reads or writes. */
    private static final int CALL_BYTES = 256 << 10;

    /** A connection gets more while it fills what it has. With a small heap, Netty pools nothing larger. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    private static final int READS_A_TURN = 4;

    static {
        // It takes a stack trace for one buffer in 128, and its wrappers make every call on a buffer a virtual one.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private record Route(String address, Lane lane) {}

    private final Frames frames;
    private final Receiver receiver;
    private final ChannelFactory<Channel> sockets;
    private final SslContext clientTls;
    private final EventLoopGroup threads;
    private final ExecutorService bulkThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("bulk", true));
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final Inbound.Shared inbound;
    private final Channel server;
    private final String address;
    private final WarmLinks warm = new WarmLinks(to -> link(new Route(to, Lane.BULK)));

    /**
     * Binds the port. Nothing is received before {@link #start}.
     *
     * @param listen the address under which others reach this node; port 0 takes a free one
     * @param families the sealed interfaces of all messages, in the same order on every node
     */
    public Transport(Address listen, Identity identity, List<Class<?>> families, Receiver receiver) throws IOException {
        this(listen, identity, families, receiver, NioSocketChannel::new);
    }

    Transport(
            Address listen,
            Identity identity,
            List<Class<?>> families,
            Receiver receiver,
            ChannelFactory<Channel> sockets)
            throws IOException {
        loadNetwork();
        this.sockets = sockets;
        List<Class<?>> all = new ArrayList<>(families);
        all.addFirst(Inbound.Hello.class);
        this.frames = new Frames(all);
        this.receiver = receiver;
        inbound = new Inbound.Shared(frames, receiver, bulkThread, new AtomicLong(), new ConcurrentHashMap<>());
        RoleTrust trust = new RoleTrust(identity.authorities(), Role.values());
        clientTls = SslContextBuilder.forClient()
                .keyManager(identity.certificate().toFile(), identity.key().toFile())
                .trustManager(trust)
                .endpointIdentificationAlgorithm(null)
                .build();
        SslContext serverTls = SslContextBuilder.forServer(
                        identity.certificate().toFile(), identity.key().toFile())
                .trustManager(trust)
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        threads = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
                new DefaultThreadFactory("network", true),
                NioIoHandler.newFactory());
        server = bind(listen, serverTls);
        address = new Address(listen.host(), ((InetSocketAddress) server.localAddress()).getPort()).toString();
    }

    /** Loads the native library and the buffers. One thread at a time does, since those classes initialise each other. */
    public static synchronized void loadNetwork() {
        var _ = OpenSsl.isAvailable();
        var _ = ByteBufAllocator.DEFAULT;
    }

    public void start() {
        server.config().setAutoRead(true);
        var _ = threads.scheduleWithFixedDelay(
                this::sweep, WarmLinks.SWEEP_SECONDS, WarmLinks.SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    public String address() {
        return address;
    }

    /**
     * One of the network's threads, for work that never blocks. A small machine has only one, so there such work gets its
     * messages and sends its own without waking anybody. It ends with the transport.
     */
    public ScheduledExecutorService thread() {
        return server.eventLoop();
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
        Link link = link(new Route(to, lane));
        link.markUsed();
        return link.write(frames.encode(message, payloads));
    }

    /**
     * Answers a bulk message on the connection that brought it, so that the answer needs no connection of its own and
     * serves as the receipt. Replies keep their order, and are delivered as on the control lane. One is lost only with
     * that connection, which its receiver learns of. There must be no more replies than messages and calls of
     * {@link Receiver#onArriving}.
     */
    public void reply(String to, Object message) {
        Channel channel = inbound.bulkSenders().get(to);
        if (channel != null) {
            var _ = channel.writeAndFlush(frames.encode(message, List.of()));
        }
    }

    /**
     * Connects the bulk lanes to these addresses, to take the handshakes off a run's path, and keeps them open until
     * the next call. Other bulk lanes are closed when they have been idle for a while.
     */
    public void keepWarm(List<String> addresses) {
        warm.keep(addresses);
    }

    void sweep() {
        Map<String, Link> bulk = new HashMap<>();
        links.forEach((route, link) -> {
            if (route.lane() == Lane.BULK) {
                bulk.put(route.address(), link);
            }
        });
        warm.sweep(bulk);
    }

    @Override
    public void close() {
        warm.stop();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        bulkThread.shutdownNow();
    }

    private Channel bind(Address listen, SslContext tls) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, PENDING_CONNECTIONS)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(pipeline(tls, Receipts.Giver::new, () -> Inbound.accepted(inbound)))
                .bind(listen.forListening())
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
        ChannelFuture connected = new Bootstrap()
                .group(threads)
                .channelFactory(sockets)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(pipeline(clientTls, Receipts.Taker::new, () -> Inbound.repliesFrom(route.address(), inbound)))
                .connect(to.host(), to.port());
        Link link =
                new Link(connected, frames.encode(new Inbound.Hello(address, route.lane(), frames.format), List.of()));
        links.put(route, link);
        link.channel().closeFuture().addListener(_ -> forget(route, link));
        // Without a file descriptor there is no channel that could close, and the link would stay dead for good.
        connected.addListener(result -> {
            if (!result.isSuccess()) {
                forget(route, link);
            }
        });
        return link;
    }

    private void forget(Route route, Link link) {
        if (links.remove(route, link)) {
            receiver.onDisconnect(route.address());
        }
    }

    private static ChannelHandler pipeline(
            SslContext tls, Supplier<ChannelHandler> receipts, Supplier<Inbound> delivery) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config()
                        .setWriteBufferWaterMark(new WriteBufferWaterMark(CALL_BYTES, CALL_BYTES))
                        .setRecvByteBufAllocator(
                                new AdaptiveRecvByteBufAllocator(FIRST_READ_BYTES, FIRST_READ_BYTES, CALL_BYTES)
                                        .maxMessagesPerRead(READS_A_TURN));
                SslHandler encryption = tls.newHandler(channel.alloc());
                encryption.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
                encryption.setCloseNotifyFlushTimeoutMillis(1);
                channel.pipeline()
                        .addLast(encryption, new FlushConsolidationHandler(MOST_MERGED_FLUSHES, true), receipts.get())
                        .addLast(new FrameReader(), delivery.get());
            }
        };
    }
}

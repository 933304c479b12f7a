package reckon.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.peers.Role;

class TransportTest {
    record Note(int number) {}

    record Received(String from, Object message, List<byte[]> payloads) {}

    static class Node implements Receiver, AutoCloseable {
        final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
        final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
        final Transport transport;

        Node(Credentials credentials) throws IOException {
            this(credentials, NioSocketChannel::new);
        }

        Node(Credentials credentials, ChannelFactory<Channel> sockets) throws IOException {
            transport = new Transport(
                    new Address("127.0.0.1", 0), credentials.identity(Role.WORKER), List.of(Note.class), this, sockets);
            transport.start();
        }

        @Override
        public void onMessage(String from, Object message, List<byte[]> payloads) {
            messages.add(new Received(from, message, payloads));
        }

        @Override
        public boolean takes(Role sender, Object message) {
            return true;
        }

        @Override
        public void onDisconnect(String address) {
            disconnects.add(address);
        }

        @Override
        public void close() {
            transport.close();
        }
    }

    @TempDir
    Path folder;

    private Credentials credentials(String name) throws IOException {
        return Certificates.create(folder.resolve(name), List.of());
    }

    @Test
    void usesNativeTlsBecauseTheJdksIsSlowUntilCompiled() {
        assertThat(OpenSsl.isAvailable()).isTrue();
    }

    @Test
    void deliversInOrderWithPayloads() throws Exception {
        Credentials credentials = credentials("a");
        byte[] payload = new byte[300_000];
        new Random(1).nextBytes(payload);
        try (Node sender = new Node(credentials);
                Node receiver = new Node(credentials)) {
            for (int i = 0; i < 200; i++) {
                var _ = sender.transport.send(
                        receiver.transport.address(), Lane.BULK, new Note(i), List.of(payload, new byte[0]));
            }
            for (int i = 0; i < 200; i++) {
                Received received = receiver.messages.poll(30, TimeUnit.SECONDS);
                assertThat(received.message()).isEqualTo(new Note(i));
                assertThat(received.from()).isEqualTo(sender.transport.address());
                assertThat(received.payloads()).containsExactly(payload, new byte[0]);
            }
        }
    }

    @Test
    void aBlockedBulkReceiverSlowsItsSenderButNotControlMessages() throws Exception {
        Credentials credentials = credentials("a");
        CountDownLatch release = new CountDownLatch(1);
        try (Node sender = new Node(credentials);
                Node receiver = new Node(credentials) {
                    @Override
                    public void onMessage(String from, Object message, List<byte[]> payloads) {
                        try {
                            if (!payloads.isEmpty()) {
                                release.await();
                            }
                        } catch (InterruptedException e) {
                            throw new IllegalStateException(e);
                        }
                        super.onMessage(from, message, List.of());
                    }
                }) {
            String to = receiver.transport.address();
            byte[] megabyte = new byte[1 << 20];
            CompletableFuture<Void> last = null;
            for (int i = 0; i < 100; i++) {
                last = sender.transport.send(to, Lane.BULK, new Note(i), List.of(megabyte));
            }
            sender.transport.send(to, new Note(-1));
            assertThat(receiver.messages.poll(30, TimeUnit.SECONDS).message()).isEqualTo(new Note(-1));
            Thread.sleep(500);
            assertThat(last).isNotDone();
            release.countDown();
            last.get(30, TimeUnit.SECONDS);
        }
    }

    @Test
    void aMessageThatIsTakenAtOnceNeverOvertakesOneThatWasNot() throws Exception {
        Credentials credentials = credentials("a");
        try (Node sender = new Node(credentials);
                Node receiver = new Node(credentials) {
                    @Override
                    public boolean tookAtOnce(String from, Object message, List<byte[]> payloads) {
                        return payloads.isEmpty() && messages.add(new Received(from, message, payloads));
                    }
                }) {
            for (int i = 0; i < 2000; i++) {
                List<byte[]> payloads = i % 50 == 7 ? List.of(new byte[1]) : List.of();
                var _ = sender.transport.send(receiver.transport.address(), Lane.BULK, new Note(i), payloads);
            }
            for (int i = 0; i < 2000; i++) {
                assertThat(receiver.messages.poll(30, TimeUnit.SECONDS).message())
                        .isEqualTo(new Note(i));
            }
        }
    }

    @Test
    void theWarmUpDeliversAllToItselfUnlessItIsStopped() throws Exception {
        var identity = credentials("a").identity(Role.WORKER);
        assertThat(TrafficWarmUp.round(identity, () -> true)).isFalse();
        assertThat(TrafficWarmUp.round(identity, () -> false)).isTrue();
    }

    @Test
    void aReplyGoesBackOnTheConnectionThatBroughtTheMessage() throws Exception {
        Credentials credentials = credentials("a");
        try (Node sender = new Node(credentials);
                Node receiver = new Node(credentials)) {
            receiver.transport.reply(sender.transport.address(), new Note(-1));
            var _ = sender.transport.send(receiver.transport.address(), Lane.BULK, new Note(0), List.of());
            String from = receiver.messages.poll(30, TimeUnit.SECONDS).from();
            for (int i = 0; i < 100; i++) {
                receiver.transport.reply(from, new Note(i));
            }
            for (int i = 0; i < 100; i++) {
                assertThat(sender.messages.poll(30, TimeUnit.SECONDS))
                        .isEqualTo(new Received(receiver.transport.address(), new Note(i), List.of()));
            }
        }
    }

    @Test
    void anIdleBulkLaneIsClosedUnlessItIsKeptWarm() throws Exception {
        Credentials credentials = credentials("a");
        try (Node sender = new Node(credentials);
                Node former = new Node(credentials);
                Node present = new Node(credentials)) {
            sender.transport.keepWarm(List.of(former.transport.address()));
            sender.transport.keepWarm(List.of(present.transport.address()));
            for (int sweep = 0; sweep < 6; sweep++) {
                sender.transport.sweep();
            }
            assertThat(sender.disconnects.poll(30, TimeUnit.SECONDS)).isEqualTo(former.transport.address());
            var _ = sender.transport.send(present.transport.address(), Lane.BULK, new Note(1), List.of());
            assertThat(present.messages.poll(30, TimeUnit.SECONDS).message()).isEqualTo(new Note(1));
            assertThat(sender.disconnects).isEmpty();
        }
    }

    @Test
    void tellsOfANodeThatIsGone() throws Exception {
        Credentials credentials = credentials("a");
        try (Node sender = new Node(credentials)) {
            String gone;
            try (Node receiver = new Node(credentials)) {
                gone = receiver.transport.address();
                sender.transport.send(gone, new Note(1));
                assertThat(receiver.messages.poll(30, TimeUnit.SECONDS)).isNotNull();
            }
            assertThat(sender.disconnects.poll(30, TimeUnit.SECONDS)).isEqualTo(gone);
            assertThat(sender.transport.send(gone, Lane.BULK, new Note(2), List.of()))
                    .failsWithin(30, TimeUnit.SECONDS);
            assertThat(sender.disconnects.poll(30, TimeUnit.SECONDS)).isEqualTo(gone);
        }
    }

    @Test
    void aLinkThatGotNoSocketIsTriedAgain() throws Exception {
        Credentials credentials = credentials("a");
        AtomicBoolean exhausted = new AtomicBoolean(true);
        ChannelFactory<Channel> sockets = () -> {
            if (exhausted.getAndSet(false)) {
                throw new ChannelException("Failed to open a socket.", new IOException("Too many open files"));
            }
            return new NioSocketChannel();
        };
        try (Node sender = new Node(credentials, sockets);
                Node receiver = new Node(credentials)) {
            String to = receiver.transport.address();
            CompletableFuture<Void> first = sender.transport.send(to, Lane.CONTROL, new Note(1), List.of());
            assertThat(sender.disconnects.poll(30, TimeUnit.SECONDS)).isEqualTo(to);
            assertThatThrownBy(() -> first.get(30, TimeUnit.SECONDS)).hasRootCauseMessage("Too many open files");
            sender.transport.send(to, new Note(2));
            assertThat(receiver.messages.poll(30, TimeUnit.SECONDS).message()).isEqualTo(new Note(2));
        }
    }

    @Test
    void hearsNothingFromAnotherCluster() throws Exception {
        try (Node stranger = new Node(credentials("a"));
                Node receiver = new Node(credentials("b"))) {
            stranger.transport.send(receiver.transport.address(), new Note(1));
            assertThat(stranger.disconnects.poll(30, TimeUnit.SECONDS)).isEqualTo(receiver.transport.address());
            assertThat(receiver.messages).isEmpty();
        }
    }
}

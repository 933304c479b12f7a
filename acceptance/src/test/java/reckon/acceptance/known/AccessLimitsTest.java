package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.net.Receiver;
import reckon.net.Transport;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.peers.RoleTrust;
import reckon.protocol.Message;

/** What a secret allows beyond its holder's own work. */
class AccessLimitsTest {
    @TempDir
    Path folder;

    private Credentials secrets;

    @BeforeEach
    void create() throws IOException {
        secrets = Certificates.create(folder.resolve("secrets"), List.of());
    }

    @Test
    void aNodeThatKeepsRunningDistrustsADroppedAuthority() throws Exception {
        X509Certificate[] leaked =
                Pem.certificates(secrets.identity(Role.WORKER).certificate()).toArray(X509Certificate[]::new);
        RoleTrust running = new RoleTrust(secrets.authorities(), Role.WORKER);
        Certificates.rotate(secrets);
        Certificates.dropOldAuthorities(secrets);

        RoleTrust restarted = new RoleTrust(secrets.authorities(), Role.WORKER);
        assertThatThrownBy(() -> restarted.checkClientTrusted(leaked, "EC")).isInstanceOf(CertificateException.class);
        ExpectedToFail.because(
                "nothing is revoked before a restart",
                () -> assertThatThrownBy(() -> running.checkClientTrusted(leaked, "EC")));
    }

    @Test
    void aWorkerCannotSpeakAsAnother() throws Exception {
        Inbox heard = new Inbox();
        try (Transport leader = transport(Role.COORDINATOR, heard);
                Transport worker = transport(Role.WORKER, new Inbox())) {
            Message honest = new Message.Probe(worker.address(), false);
            worker.send(leader.address(), new Message.Probe("127.0.0.1:1", false));
            worker.send(leader.address(), honest);
            Object first = heard.messages.poll(1, TimeUnit.MINUTES);
            assertThat(first).isNotNull();
            ExpectedToFail.because(
                    "a certificate names no worker", () -> assertThat(first).isEqualTo(honest));
        }
    }

    private Transport transport(Role role, Inbox inbox) throws IOException {
        Transport transport =
                new Transport(new Address("127.0.0.1", 0), secrets.identity(role), List.of(Message.class), inbox);
        transport.start();
        return transport;
    }

    private static final class Inbox implements Receiver {
        final BlockingQueue<Object> messages = new LinkedBlockingQueue<>();

        @Override
        public boolean takes(Role sender, Object message) {
            return true;
        }

        @Override
        public void onMessage(String from, Object message, List<byte[]> payloads) {
            messages.add(message);
        }

        @Override
        public void onDisconnect(String address) {}
    }
}

package reckon.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.io.function.IORunnable;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.peers.RoleTrust;
import reckon.plan.Json;

class CertificatesTest {
    private static final byte[] PLAN = "the plan".getBytes(UTF_8);

    @TempDir
    static Path folder;

    static Credentials cluster;

    @BeforeAll
    static void create() throws IOException {
        cluster = Certificates.create(folder.resolve("cluster"), List.of("alpha"));
    }

    @Test
    void eachStepEndsWithItsNamesOnTheDisk() throws IOException {
        Path own = folder.toRealPath().resolve("new/secrets");
        assertThat(syncedBy(() -> Certificates.create(own, List.of())))
                .containsSubsequence(
                        own.toString(),
                        own.getParent().toString(),
                        folder.toRealPath().toString());
        assertThat(syncedBy(() -> Certificates.rotate(new Credentials(own))))
                .containsSubsequence(own + "/ca.key", own.toString());
        assertThat(syncedBy(() -> Certificates.dropOldAuthorities(new Credentials(own))))
                .containsSubsequence(own + "/ca.pem", own.toString());
    }

    private static List<String> syncedBy(IORunnable step) throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            step.run();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path"))
                .toList();
    }

    @Test
    void aRotationTrustsBothAuthoritiesUntilTheOldOneIsDropped() throws Exception {
        Credentials rotated = Certificates.create(folder.resolve("rotated"), List.of());
        X509Certificate[] old = chainOf(rotated);
        Certificates.rotate(rotated);
        X509Certificate[] fresh =
                chainOf(Certificates.issue(rotated, Role.COORDINATOR, List.of("delta"), folder.resolve("delta")));

        RoleTrust during = new RoleTrust(rotated.authorities(), Role.COORDINATOR);
        during.checkClientTrusted(old, "EC");
        during.checkClientTrusted(fresh, "EC");
        assertThat(fresh[0].getSubjectAlternativeNames()).contains(List.of(2, "delta"));

        Certificates.dropOldAuthorities(rotated);
        RoleTrust after = new RoleTrust(rotated.authorities(), Role.COORDINATOR);
        after.checkClientTrusted(fresh, "EC");
        assertThatThrownBy(() -> after.checkClientTrusted(old, "EC")).isInstanceOf(CertificateException.class);
    }

    @Test
    void aWorkersFolderHasNoOtherSecretAndItsCertificateMakesNoCoordinator() throws Exception {
        Path worker = Certificates.issue(cluster, Role.WORKER, List.of(), folder.resolve("worker"))
                .folder();
        assertThat(worker.toFile().list()).containsExactlyInAnyOrder("ca.pem", "worker.pem", "worker.key");

        Files.copy(worker.resolve("worker.pem"), worker.resolve("coordinator.pem"));
        Files.copy(worker.resolve("worker.key"), worker.resolve("coordinator.key"));
        assertThatThrownBy(() -> new Credentials(worker).identity(Role.COORDINATOR))
                .hasMessageContaining("is no valid coordinator's certificate");
    }

    @Test
    void aWorkerOpensOnlyAPlanThatACoordinatorSealedForThatRun() throws Exception {
        Seal coordinator = new Seal(cluster.identity(Role.COORDINATOR));
        Seal worker = new Seal(cluster.identity(Role.WORKER));
        byte[] sealed = coordinator.put("run.0", PLAN);
        assertThat(worker.open("run.0", sealed)).isEqualTo(PLAN);

        Seal.Sealed parts = Json.BINARY.readValue(sealed, Seal.Sealed.class);
        byte[] changed = Json.BINARY.writeValueAsBytes(
                new Seal.Sealed(parts.chain(), parts.signature(), "another".getBytes(UTF_8)));
        assertThatThrownBy(() -> worker.open("run.0", changed)).hasMessageContaining("is no coordinator's");
        assertThatThrownBy(() -> worker.open("other.0", sealed)).hasMessageContaining("is no coordinator's");
        assertThatThrownBy(() -> worker.open("run.0", worker.put("run.0", PLAN)))
                .hasMessageContaining("is no coordinator's");
    }

    @Test
    void aNameThatWasAddedLaterOutlivesARotation() throws Exception {
        Credentials secrets = Certificates.create(folder.resolve("named"), List.of("alpha"));
        Certificates.issue(secrets, Role.COORDINATOR, List.of("delta"), folder.resolve("before"));
        Certificates.rotate(secrets);
        Credentials after = Certificates.issue(secrets, Role.COORDINATOR, List.of(), folder.resolve("after"));
        assertThat(chainOf(after)[0].getSubjectAlternativeNames()).contains(List.of(2, "alpha"), List.of(2, "delta"));
    }

    @Test
    void aCoordinatorDoesNotGoBackToATokenThatItHasReplaced(@TempDir Path own) throws Exception {
        Credentials credentials = new Credentials(own);
        Path state = own.resolve("state");
        for (String token : List.of("leaked", "leaked", "fresh", "fresh")) {
            Files.writeString(own.resolve("token"), token + "\r\n");
            FormerTokens.refuse(credentials, state);
        }
        Files.writeString(own.resolve("token"), "leaked\n");
        assertThatThrownBy(() -> FormerTokens.refuse(credentials, state))
                .hasMessageContaining("holds a token that was replaced")
                .hasMessageEndingWith("delete " + state.resolve("tokens-used") + ".");

        Files.delete(state.resolve("tokens-used"));
        FormerTokens.refuse(credentials, state);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3cret\n# changed in January\n", "\uFEFFs3cret", "s3cret\0", ""})
    void aFileWithMoreThanTheTokenIsRefusedWithoutShowingIt(String content, @TempDir Path own) throws Exception {
        Files.writeString(own.resolve("token"), content);
        assertThatThrownBy(new Credentials(own)::token)
                .hasMessageContaining("must hold the token and nothing else")
                .hasMessageNotContaining("s3cret");
    }

    @ParameterizedTest
    @CsvSource({"Ed25519, false", "secp256r1, true", "secp384r1, true", "secp521r1, false"})
    void aKindOfKeyThatNodesCannotUseIsRefusedByName(String curve, boolean works, @TempDir Path own) throws Exception {
        boolean isEc = curve.startsWith("sec");
        KeyPairGenerator generator = KeyPairGenerator.getInstance(isEc ? "EC" : curve);
        generator.initialize(new ECGenParameterSpec(curve));
        KeyPair keys = generator.generateKeyPair();
        X500Principal name = new X500Principal("OU=worker, CN=own");
        Instant now = Instant.now();
        X509Certificate certificate = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ONE,
                                Date.from(now.minusSeconds(60)),
                                Date.from(now.plusSeconds(600)),
                                name,
                                keys.getPublic())
                        .build(new JcaContentSignerBuilder(isEc ? "SHA256withECDSA" : curve).build(keys.getPrivate())));
        Files.writeString(own.resolve("ca.pem"), Pem.of(certificate));
        Files.writeString(own.resolve("worker.pem"), Pem.of(certificate));
        Files.writeString(own.resolve("worker.key"), Pem.of(keys.getPrivate()));
        if (works) {
            assertThat(new Credentials(own).identity(Role.WORKER).key()).exists();
        } else {
            assertThatThrownBy(() -> new Credentials(own).identity(Role.WORKER))
                    .hasMessageContaining("must be RSA or EC");
        }
    }

    private static X509Certificate[] chainOf(Credentials coordinator) throws Exception {
        return Pem.certificates(coordinator.identity(Role.COORDINATOR).certificate())
                .toArray(X509Certificate[]::new);
    }
}

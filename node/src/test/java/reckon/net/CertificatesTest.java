package reckon.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    private static X509Certificate[] chainOf(Credentials coordinator) throws Exception {
        return Pem.certificates(coordinator.identity(Role.COORDINATOR).certificate())
                .toArray(X509Certificate[]::new);
    }
}

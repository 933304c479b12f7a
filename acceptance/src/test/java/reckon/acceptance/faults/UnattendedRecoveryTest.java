package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Endpoint;
import reckon.net.Credentials;

@Execution(ExecutionMode.CONCURRENT)
class UnattendedRecoveryTest {
    @TempDir
    Path folder;

    @Test
    void aMajorityGoesOnWithItsRunAndItsTokensWhileTheOldLeaderLives() throws IOException {
        try (Trial trial = new Trial("unattended")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 2);
            var _ = trial.submit(Job.of("first", Pipeline.RECEIPTS)).published();
            Path kept = credentialsOf(cluster, "kept");
            Path revoked = credentialsOf(cluster, "revoked");
            Caught run = Caught.atProgress(trial, Job.of("open", Pipeline.BILLING), 0.4);

            Node leader = cluster.leader();
            List<Node> restarted = List.of(cluster.followersOf(leader).getFirst());
            trial.faults.pause(List.of(leader));
            cluster.call("token", "revoke", "revoked").expect(0);
            trial.faults.kill(restarted);
            trial.faults.revive(restarted);

            var _ = run.published();
            assertThat(statusWith(cluster, kept)).isEqualTo(200);
            assertThat(statusWith(cluster, revoked)).isEqualTo(401);

            // From here on a majority needs the old leader.
            trial.faults.calm();
            Wait.until(
                    "the old leader has given up its log",
                    () -> Stream.of(leader.folder.resolve("ledger").toFile().list())
                            .anyMatch(name -> name.startsWith("superseded-")));
            cluster.awaitReady();
            trial.faults.kill(restarted);
            var _ = trial.submit(Job.of("last", Pipeline.RECEIPTS)).published();
            trial.check();
        }
    }

    private Path credentialsOf(Cluster cluster, String name) throws IOException {
        String secret = cluster.call("token", "create", name, "--role", "reader")
                .expect(0)
                .json()
                .path("token")
                .asString();
        Path own = folder.resolve(name);
        PathUtils.copyDirectory(cluster.credentials.folder(), own);
        Files.writeString(own.resolve("token"), secret + "\n");
        return own;
    }

    private static int statusWith(Cluster cluster, Path credentials) throws IOException {
        return new Endpoint(cluster.endpoint(cluster.leader()).address(), new Credentials(credentials))
                .call("/v1/status", null, Wait.LIMIT)
                .status();
    }
}

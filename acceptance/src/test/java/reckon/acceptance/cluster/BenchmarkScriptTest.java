package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.faults.Wait;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.Installation;
import reckon.testing.Tool;

/** The secrets of deploy/night.sh. */
@Execution(ExecutionMode.CONCURRENT)
class BenchmarkScriptTest {
    @TempDir
    Path folder;

    @Test
    void eachHostGetsOnlyTheSecretsOfItsRoles() throws IOException {
        Files.writeString(folder.resolve("hosts"), "127.0.0.1 coordinator\n127.0.0.2 worker\n127.0.0.3 store\n");
        Path secrets = folder.resolve("secrets");
        Reckon.call("credentials", "--dir", secrets).expect(0);
        List<String> roles = List.of("coordinator", "worker", "store");
        roles.forEach(role ->
                step(roles.indexOf(role), role, "secrets", secrets.toString()).expect(0));

        assertThat(folder.resolve("coordinator").toFile().list())
                .containsExactlyInAnyOrder("ca.pem", "coordinator.pem", "coordinator.key", "token", "store-password");
        assertThat(folder.resolve("worker").toFile().list())
                .containsExactlyInAnyOrder("ca.pem", "worker.pem", "worker.key", "store-password");
        assertThat(folder.resolve("store").toFile().list()).containsExactly("store-password");
        assertThat(Files.readString(folder.resolve("store/store-password")))
                .hasSize(48)
                .isEqualTo(Files.readString(folder.resolve("worker/store-password")))
                .isNotEqualTo(Files.readString(secrets.resolve("token")).strip());

        step(1, "worker", "reckon", "--version").expect(0);
        assertThat(step(1, "secrets", "reckon", "--version").expect(2).err()).contains("this host's own folder");
    }

    @Test
    void theStoreRefusesPlainHttp() throws IOException {
        Path minio = Tool.MINIO.require();
        String host = "127.251.173.3";
        Files.writeString(folder.resolve("hosts"), host + " store\n127.251.173.1 coordinator worker\n");
        Path secrets = folder.resolve("secrets");
        Reckon.call("credentials", "--dir", secrets).expect(0);
        step(0, "store", "secrets", secrets.toString()).expect(0);
        ProcessBuilder start = script(0, "store", "start");
        start.environment().put("MINIO", minio.toString());
        start.environment().put("HOME", folder.toString());

        try (HttpClient http = HttpClient.newHttpClient()) {
            Reckon.call(start).expect(0);
            var health = HttpRequest.newBuilder(URI.create("http://" + host + ":9000/minio/health/live"));
            IntSupplier status = () -> http.sendAsync(health.build(), HttpResponse.BodyHandlers.discarding())
                    .handle((answer, _) -> answer == null ? 0 : answer.statusCode())
                    .join();
            Wait.until("the store serves or refuses", () -> List.of(200, 400).contains(status.getAsInt()));

            ExpectedToFail.because(
                    "it has no certificate", () -> assertThat(status.getAsInt()).isEqualTo(400));
        } finally {
            step(0, "store", "stop").expect(0);
        }
    }

    private Reckon.Result step(int host, String credentials, String... step) {
        return Reckon.call(script(host, credentials, step));
    }

    private ProcessBuilder script(int host, String credentials, String... step) {
        List<String> command = new ArrayList<>(List.of(
                Installation.home().resolve("deploy/night.sh").toString(),
                folder.resolve("hosts").toString(),
                Integer.toString(host)));
        command.addAll(List.of(step));
        ProcessBuilder script = Installation.reckon(List.of(), List.of()).command(command);
        script.environment()
                .put("RECKON_CREDENTIALS", folder.resolve(credentials).toString());
        script.environment().put("NIGHT_DIR", folder.resolve("night").toString());
        return script;
    }
}

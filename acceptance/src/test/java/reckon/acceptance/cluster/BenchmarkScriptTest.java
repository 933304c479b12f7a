package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.plan.Installation;

/** The secrets of deploy/night.sh. No step here opens a connection. */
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

    private Reckon.Result step(int host, String credentials, String... step) {
        List<String> command = new ArrayList<>(List.of(
                Installation.home().resolve("deploy/night.sh").toString(),
                folder.resolve("hosts").toString(),
                Integer.toString(host)));
        command.addAll(List.of(step));
        ProcessBuilder script = Installation.reckon(List.of(), List.of()).command(command);
        script.environment()
                .put("RECKON_CREDENTIALS", folder.resolve(credentials).toString());
        script.environment().put("NIGHT_DIR", folder.resolve("night").toString());
        return Reckon.call(script);
    }
}

package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.api.ApiJson;
import reckon.local.Layout;
import reckon.net.Address;
import reckon.plan.Installation;
import tools.jackson.databind.JsonNode;

/** Calls bin/reckon as a user's script would. */
public final class Reckon {
    public record Result(int exitCode, String out, String err) {
        public JsonNode json() {
            return ApiJson.MAPPER.readTree(out);
        }

        public Result expect(int expected) {
            assertThat(exitCode).as("the exit code, after:%n%s%n%s", out, err).isEqualTo(expected);
            return this;
        }
    }

    public static final String DATA_HOME = "XDG_DATA_HOME";

    private Reckon() {}

    public static Result call(Object... arguments) {
        return call(Map.of(), arguments);
    }

    public static Result call(Map<String, String> environment, Object... arguments) {
        ProcessBuilder builder = Installation.reckon(
                List.of(), Arrays.stream(arguments).map(Object::toString).toList());
        builder.environment().putAll(environment);
        if (!builder.command().contains("--cluster")) {
            builder.environment().merge("RECKON_JAVA_OPTIONS", " " + ownPorts(), String::concat);
        }
        return call(builder);
    }

    /** The Java option with which a command starts its cluster on ports that no other test is given. */
    private static String ownPorts() {
        Layout layout = Uncheck.get(() -> Layout.onFreePorts(Layout.Size.forThisMachine()));
        return "-Dreckon.firstPort="
                + Address.parse(layout.coordinators().getFirst()).port();
    }

    /**
     * Runs any command to its end. Unless it is given a data folder, it is a client that remembers nothing. So no note of one
     * test refuses another's cluster, and none covers for a cluster that would repeat a number.
     */
    public static Result call(ProcessBuilder builder) {
        return call(builder, _ -> {});
    }

    static Result call(ProcessBuilder builder, Consumer<Process> onStart) {
        try {
            Path out = Files.createTempFile("reckon", ".out");
            Path err = Files.createTempFile("reckon", ".err");
            Path home = Files.createTempDirectory("reckon-user");
            if (Objects.equals(builder.environment().get(DATA_HOME), System.getenv(DATA_HOME))) {
                builder.environment().put(DATA_HOME, home.toString());
            }
            Process process = builder.redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            try {
                onStart.accept(process);
                assertThat(process.waitFor(10, TimeUnit.MINUTES))
                        .as("%s ends", builder.command())
                        .isTrue();
                return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
            } finally {
                process.destroyForcibly();
                Files.delete(out);
                Files.delete(err);
                FileUtils.deleteDirectory(home.toFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}

package reckon.local;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import reckon.plan.Installation;

/** One node of a local cluster. Its process id and its log lie outside its own folder, which may be wiped. */
public record NodeProcess(Path cluster, String id, String role) {
    static final String FOLDER = "nodes";

    /**
     * Job control gives the node its own process group, out of reach of the terminal's Ctrl-C and hang-up. The node waits for
     * a line, which it gets once its id is recorded. So a command that is killed leaves no node that nobody knows of.
     */
    private static final String DETACH =
            "set -m; { read -r && exec nohup \"$@\" </dev/null; } <&0 >>\"$0\" 2>&1 & echo $!; wait";

    private static final Duration LONGEST_LOAD = Duration.ofSeconds(10);

    public Path folder() {
        return cluster.resolve(FOLDER).resolve(id);
    }

    public Path log() {
        return cluster.resolve("logs").resolve(id + ".log");
    }

    public Optional<Long> lastPid() {
        try {
            return Optional.of(Files.readString(pidFile()).strip())
                    .filter(pid -> !pid.isEmpty())
                    .map(Long::valueOf);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A process id can be used again, so the process must also name this node's folder. */
    public Optional<ProcessHandle> process() {
        return lastPid()
                .flatMap(ProcessHandle::of)
                .filter(process -> commandLineOf(process).contains(folder() + " "));
    }

    /**
     * A starting node goes through several programs, and has no command line while the system loads the next. One that
     * has ended has no program either.
     */
    private static String commandLineOf(ProcessHandle process) {
        long giveUp = System.nanoTime() + LONGEST_LOAD.toNanos();
        ProcessHandle.Info info = process.info();
        while (info.commandLine().isEmpty() && info.command().isPresent() && System.nanoTime() - giveUp < 0) {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            info = process.info();
        }
        return info.commandLine().orElse("");
    }

    /** Whether it runs, and was not started with these words, one after the other. */
    boolean runsWithout(List<String> words) {
        return process()
                .flatMap(process -> process.info().arguments())
                .filter(arguments -> Collections.indexOfSubList(List.of(arguments), words) < 0)
                .isPresent();
    }

    /** @param javaOptions come before those of the environment, which therefore win */
    void start(List<String> wrapper, List<String> options, String javaOptions) throws IOException {
        Files.createDirectories(log().getParent());
        Files.write(log(), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        Files.createDirectories(pidFile().getParent());
        List<String> detached = new ArrayList<>(List.of("bash", "-c", DETACH, log().toString()));
        detached.addAll(wrapper);
        List<String> arguments = new ArrayList<>(List.of(role, "--dir", folder().toString(), "--id", id));
        arguments.addAll(options);
        ProcessBuilder builder = Installation.reckon(detached, arguments).directory(cluster.toFile());
        builder.environment().merge("RECKON_JAVA_OPTIONS", javaOptions, (users, ours) -> ours + " " + users);
        Process starter = builder.start();
        try (OutputStream leave = starter.getOutputStream()) {
            Files.writeString(
                    pidFile(), starter.inputReader(StandardCharsets.UTF_8).readLine());
            leave.write('\n');
        } finally {
            starter.destroy();
        }
    }

    private Path pidFile() {
        return cluster.resolve("pids").resolve(id);
    }
}

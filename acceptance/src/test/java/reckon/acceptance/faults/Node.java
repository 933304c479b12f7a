package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.net.Address;
import reckon.plan.Installation;

/** One coordinator, worker or store. Each fault returns only once the system confirms that it has taken effect. */
final class Node {
    /** Short-lived processes on a crowded machine: the optimising compiler would take most of the cores. */
    private static final String JAVA_OPTIONS =
            "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:ActiveProcessorCount=2";

    private static final int KILLED = 128 + 9;

    final String id;
    final int machine;
    final Path folder;
    final Path log;
    private final ProcessBuilder command;
    private volatile @Nullable Process process;
    private volatile boolean paused;
    private @Nullable Address debugAddress;
    private final Map<Process, Debugger> debuggers = new HashMap<>();

    Node(String id, int machine, Path trial, List<String> wrapper, List<String> arguments) {
        this(id, machine, trial, Installation.reckon(wrapper, arguments));
        command.command().addAll(List.of("--id", id, "--dir", folder.toString()));
        command.environment().put("RECKON_JAVA_OPTIONS", JAVA_OPTIONS);
    }

    Node(String id, int machine, Path trial, ProcessBuilder program) {
        this.id = id;
        this.machine = machine;
        folder = trial.resolve("nodes").resolve(id);
        log = trial.resolve("logs").resolve(id + ".log");
        command = program.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    }

    /** From its next start on. */
    void setVariables(Map<String, String> variables) {
        command.environment().putAll(variables);
    }

    /** From its next start on. */
    void setProperty(String name, String value) {
        command.environment().merge("RECKON_JAVA_OPTIONS", " -D" + name + "=" + value, String::concat);
    }

    /** From its next start on. */
    void setOption(String name, String value) {
        command.command().set(command.command().indexOf(name) + 1, value);
    }

    /** From its next start on, this command is given the node's own to run. */
    void wrap(List<String> wrapper) {
        command.command().addAll(0, wrapper);
    }

    /** From its next start on. */
    void debugAt(Address address) {
        debugAddress = address;
        command.environment()
                .merge(
                        "RECKON_JAVA_OPTIONS",
                        " -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=" + address,
                        String::concat);
    }

    Debugger debugger() {
        Address address = Objects.requireNonNull(debugAddress, id + " takes no debugger");
        Process current = alive();
        Wait.until(
                id + " takes a debugger",
                () -> debuggers.computeIfAbsent(
                                current, _ -> Debugger.attach(address).orElse(null))
                        != null);
        return Objects.requireNonNull(debuggers.get(current));
    }

    boolean isStarted() {
        return process != null;
    }

    boolean isPaused() {
        return paused;
    }

    boolean isAwake() {
        return isStarted() && !paused;
    }

    long pid() {
        return alive().pid();
    }

    void start() throws IOException {
        Files.createDirectories(log.getParent());
        process = command.start();
    }

    void kill() {
        assertThat(alive().destroyForcibly().onExit().join().exitValue()).isEqualTo(KILLED);
        process = null;
        paused = false;
    }

    /** Sends SIGTERM, and returns the exit code. A paused process is woken for it. */
    int terminate() {
        Process ending = alive();
        signal("TERM");
        if (paused) {
            resume();
        }
        process = null;
        return ending.onExit().join().exitValue();
    }

    /** Waits until it has ended by itself, and returns the exit code. */
    int awaitExit() {
        Process ending = Objects.requireNonNull(process, id + " is not started");
        Wait.until(id + " has ended", () -> !ending.isAlive());
        process = null;
        return ending.exitValue();
    }

    void pause() {
        signal("STOP");
        Wait.until(id + " has stopped", () -> procEntries("task").allMatch(Node::isStopped));
        paused = true;
    }

    void resume() {
        paused = false;
        signal("CONT");
    }

    void limitFiles(String bytes) {
        Shell.run(List.of(), "prlimit", "--pid=" + pid(), "--fsize=" + bytes + ":");
    }

    /** Whether it has a file open under the folder. */
    boolean writesUnder(Path place) {
        return procEntries("fd").anyMatch(descriptor -> {
            try {
                return Files.readSymbolicLink(descriptor).startsWith(place);
            } catch (IOException closedMeanwhile) {
                return false;
            }
        });
    }

    /** Waiting for a process that has long ended would wait for whichever has its pid by now. */
    void destroy() {
        Optional.ofNullable(process)
                .filter(Process::isAlive)
                .ifPresent(last -> last.destroyForcibly().onExit().join());
    }

    private Process alive() {
        Process current = Objects.requireNonNull(process, id + " is not started");
        assertThat(current.isAlive())
                .as("%s has not ended by itself; see %s", id, log)
                .isTrue();
        return current;
    }

    private void signal(String name) {
        Shell.run(List.of("sh", "-c"), "kill -" + name + " " + pid());
    }

    private Stream<Path> procEntries(String name) {
        Path entries = Path.of("/proc", Long.toString(pid()), name);
        return Stream.of(Objects.requireNonNull(entries.toFile().list())).map(entries::resolve);
    }

    private static boolean isStopped(Path thread) {
        try {
            return Files.readString(thread.resolve("stat")).contains(") T ");
        } catch (IOException endedMeanwhile) {
            return true;
        }
    }

    @Override
    public String toString() {
        return id;
    }
}

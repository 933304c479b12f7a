package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;

class PausedLeaderTest {
    /** Set it above 60 to pass the pause after which the library would close its server by default. */
    private static final int PAUSE_SECONDS = Integer.getInteger("pauseSeconds", 0);

    private final List<String> said = new CopyOnWriteArrayList<>();

    @Test
    void wokenLeaderCannotConfirmAStaleReadAndFollowsTheNewOne(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.stop("c0");
            Process process = startAsProcess(cluster.config("c0"), 250);
            try {
                cluster.await("c0 to join", () -> hasSaid("VOTING"));
                pauseAsLeader(cluster, process);
                cluster.commit(new Command.StartSeries("while-paused", 1));
                Thread.sleep(Duration.ofSeconds(PAUSE_SECONDS));

                Writer input = process.outputWriter();
                input.append("\n").flush();
                signal(process, "CONT");
                cluster.await("its no-op", () -> hasSaid("outcome"));
                assertThat(said).noneMatch(line -> line.startsWith("outcome Applied"));
                cluster.await("it to follow", () -> !leads() && hasSaid("while-paused"));
                assertThat(said).noneMatch(line -> line.contains("server stopped"));
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void leaderThatWasFrozenThroughARecoveryGivesUpItsLog(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            cluster.commit(new Command.StartSeries("old", 1));
            cluster.stop("c0");
            Process process = startAsProcess(cluster.config("c0"), 250);
            try {
                cluster.await("c0 to join", () -> hasSaid("VOTING"));
                pauseAsLeader(cluster, process);
                cluster.stop("c1", "c2");
                cluster.wipe("c1");
                cluster.wipe("c2");
                cluster.start("c1", "c2");
                cluster.running.get("c1").recover().join();
                cluster.commit(new Command.StartSeries("recovered", 2));

                signal(process, "CONT");
                cluster.await(
                        "c0 to set its log aside",
                        () -> Stream.of(cluster.folder("c0").toFile().list())
                                .anyMatch(name -> name.startsWith("superseded-")));
                cluster.assertSeriesEverywhere(Map.of("recovered", 2L));
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void leaderThatStallsForLessThanItsElectionTimeoutStays(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            ReplicatedLedger.init(cluster.config("c0"));
            Process process = startAsProcess(cluster.config("c0"), 2_000);
            try {
                cluster.await("c0 to lead", () -> hasSaid("leads"));
                said.clear();
                signal(process, "STOP");
                Thread.sleep(1_700);
                signal(process, "CONT");
                // The library looks for a pause twice a second.
                Thread.sleep(1_000);
                process.outputWriter().append("\n").flush();

                cluster.await("its no-op", () -> hasSaid("outcome"));
                assertThat(said)
                        .anyMatch(line -> line.startsWith("outcome Applied"))
                        .noneMatch(line -> line.equals("follows"));
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    /** A process that has just started is slow, and may lose the leadership before the signal reaches it. */
    private void pauseAsLeader(TestCluster cluster, Process process) throws Exception {
        do {
            signal(process, "CONT");
            cluster.await("c0 to lead", () -> {
                cluster.running
                        .values()
                        .forEach(one -> one.handOver().exceptionally(_ -> null).join());
                return leads();
            });
            signal(process, "STOP");
        } while (!leads());
    }

    private boolean leads() {
        return said.stream()
                .filter(line -> line.matches("leads .*|follows"))
                .reduce("", (_, later) -> later)
                .startsWith("leads");
    }

    private boolean hasSaid(String text) {
        return said.stream().anyMatch(line -> line.contains(text));
    }

    private Process startAsProcess(LedgerConfig config, int shortestTimeoutMillis) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-Dreckon.electionTimeoutMillis=" + shortestTimeoutMillis,
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.log.reckon=warn",
                "-cp",
                System.getProperty("java.class.path"),
                MemberProcess.class.getName(),
                config.id(),
                config.directory().toString(),
                config.tls().certificate().toString(),
                config.tls().key().toString()));
        config.members().forEach(member -> command.add(String.valueOf(member.port())));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        Thread.ofVirtual().start(() -> process.inputReader().lines().forEach(said::add));
        return process;
    }

    private void signal(Process process, String name) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .as("signalling %s, which said %s", process, said)
                .isZero();
    }
}

package reckon.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import reckon.input.site.InputRoots;
import reckon.net.Credentials;
import reckon.plan.Edge;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Topology;
import reckon.protocol.Work;
import reckon.task.Computed;

/**
 * Times a {@link PageChain} on hundreds of workers over real TLS. Several workers share a JVM, so that they fit one
 * Linux machine. Packets are counted for the whole network namespace. Arguments: folder, topology, JVMs, workers a JVM,
 * workers a machine, stages, tasks a stage, bytes a block, runs.
 */
final class ManyWorkers {
    /** Tasks sleep from one to three times this long, so that they do not all end at once. */
    private static final Duration SHORTEST_TASK = Duration.ofMillis(100);

    private static final long KEPT_BYTES = 70L << 20;

    private record Settings(Path dir, Topology topology, int jvms, int workersEach, int machineSize, PageChain chain) {
        static Settings parse(List<String> words) {
            int[] numbers =
                    words.subList(2, 8).stream().mapToInt(Integer::parseInt).toArray();
            var chain = new PageChain(numbers[3], numbers[4], 1, numbers[5]);
            return new Settings(
                    Path.of(words.get(0)), Topology.parse(words.get(1)), numbers[0], numbers[1], numbers[2], chain);
        }
    }

    private record Uneven(PageChain chain) implements TaskRunner {
        @Override
        public Computed run(Work work, int stage, int task, String attempt, TaskPorts ports) {
            long share = Math.floorMod(TaskReport.Drawn.digestOf(1_000_000L * stage + task), 200);
            LockSupport.parkNanos(SHORTEST_TASK.toNanos() * (100 + share) / 100);
            return chain.run(work, stage, task, attempt, ports);
        }

        @Override
        public void forget(String runId) {}

        @Override
        public void close() {}
    }

    private ManyWorkers() {}

    public static void main(String[] arguments) throws Exception {
        List<String> words = List.of(arguments);
        Settings settings = Settings.parse(words);
        if (words.size() > 9) {
            host(settings, words.get(9), Integer.parseInt(words.get(10)));
            return;
        }
        List<Process> hosts = new ArrayList<>();
        try (var cluster = new TestCluster(settings.dir(), 0, 0, 0, settings.topology(), _ -> settings.chain())) {
            for (int jvm = 0; jvm < settings.jvms(); jvm++) {
                hosts.add(startHost(words, cluster.address(), jvm));
            }
            cluster.awaitWorkers(settings.jvms() * settings.workersEach(), Duration.ofMinutes(5));
            awaitHandshakes(hosts);
            List<Long> expected = settings.chain().expected();
            for (int run = 0; run < Integer.parseInt(words.get(8)); run++) {
                time(cluster, settings.chain(), expected, hosts);
            }
        } finally {
            hosts.forEach(Process::destroyForcibly);
        }
    }

    private static Process startHost(List<String> words, String leader, int jvm) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ManyWorkers.class.getName()));
        command.addAll(words);
        command.addAll(List.of(leader, Integer.toString(jvm)));
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Until the parent has gone. */
    private static void host(Settings settings, String leader, int jvm) throws IOException {
        var credentials = new Credentials(settings.dir().resolve("secrets"));
        for (int index = jvm * settings.workersEach(); index < (jvm + 1) * settings.workersEach(); index++) {
            String id = "w" + index;
            String machine = "m" + index / settings.machineSize();
            var worker = new WorkerNode.Settings(
                    id,
                    machine,
                    TestCluster.ANY_PORT,
                    List.of(leader),
                    settings.dir().resolve(id),
                    1,
                    600 << 20,
                    Long.MAX_VALUE,
                    InputRoots.anywhere());
            var messaging = new WorkerNode.Messaging(credentials, List.of(), (_, _, _) -> {});
            var _ = new WorkerNode(worker, messaging, KEPT_BYTES, _ -> new Uneven(settings.chain()));
        }
        var _ = System.in.read();
    }

    private static void awaitHandshakes(List<Process> hosts) throws InterruptedException, IOException {
        double before = cpuSeconds(hosts);
        for (long known = -1; known != sockets(); Thread.sleep(Duration.ofSeconds(8))) {
            known = sockets();
        }
        System.out.printf(
                "Connected: %d sockets, %.0f CPU s, %d MB%n",
                sockets(), cpuSeconds(hosts) - before, residentMegabytes(hosts));
    }

    private static void time(TestCluster cluster, PageChain chain, List<Long> expected, List<Process> hosts)
            throws Exception {
        long packets = packets();
        double cpuSeconds = cpuSeconds(hosts);
        long startNanos = System.nanoTime();
        TestCluster.Finish finish = cluster.run(chain.plan(Edge.Mode.KEEP), Duration.ofMinutes(2));
        System.out.printf(
                "%.2f s, %.1f CPU s, %d packets, %d sockets, %d MB, %d attempts of %d tasks, %s%n",
                (System.nanoTime() - startNanos) / 1e9,
                cpuSeconds(hosts) - cpuSeconds,
                packets() - packets,
                sockets(),
                residentMegabytes(hosts),
                finish.figures().attempts(),
                finish.figures().tasks(),
                finish.reports().stream().map(TaskReport::inputRows).toList().equals(expected) ? "right" : "WRONG");
    }

    private static double cpuSeconds(List<Process> hosts) {
        return hosts.stream()
                .mapToDouble(
                        host -> host.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0)
                .sum();
    }

    private static long residentMegabytes(List<Process> hosts) throws IOException {
        long kilobytes = 0;
        for (Process host : hosts) {
            kilobytes += field("/proc/" + host.pid() + "/status", "VmRSS:", 1);
        }
        return kilobytes >> 10;
    }

    private static long packets() throws IOException {
        return field("/proc/net/dev", "lo:", 2);
    }

    private static long sockets() throws IOException {
        return field("/proc/net/sockstat", "TCP:", 2) + field("/proc/net/sockstat6", "TCP6:", 2);
    }

    private static long field(String file, String lineStart, int index) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .map(String::strip)
                .filter(line -> line.startsWith(lineStart))
                .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[index]))
                .sum();
    }
}

package reckon.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.client.ClusterView;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.plan.ReckonException;
import reckon.task.Folders;

/** Something that goes wrong during a timed run, that long after the client has started. */
public record Fault(Kind kind, Duration after) {
    private static final Pattern FORM = Pattern.compile("([a-z-]+)@([0-9]{1,6}(?:\\.[0-9]+)?)");

    public enum Kind {
        /** Killed, and its folder deleted. */
        DESTROY_WORKER,
        PAUSE_WORKER,
        KILL_LEADER,
        PAUSE_LEADER,
        /** A worker is destroyed and replaced, again and again, with random gaps of that mean. */
        RANDOM_KILLS;

        String label() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public static Fault parse(String text) {
        Matcher parts = FORM.matcher(text);
        return Arrays.stream(Kind.values())
                .filter(kind -> parts.matches() && kind.label().equals(parts.group(1)))
                .findFirst()
                .map(kind -> new Fault(kind, Duration.ofMillis(Math.round(1000 * Double.parseDouble(parts.group(2))))))
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        "'" + text + "' is not KIND@SECONDS with a kind of "
                                + Arrays.stream(Kind.values()).map(Kind::label).toList()));
    }

    /** The nodes that it may strike. Asked before the clock starts. */
    List<NodeProcess> targets(LocalCluster cluster) {
        return switch (kind) {
            case DESTROY_WORKER, PAUSE_WORKER, RANDOM_KILLS -> cluster.workers();
            case KILL_LEADER, PAUSE_LEADER -> {
                ClusterView view = ClusterView.of(cluster.client(Duration.ofSeconds(10)));
                yield cluster.coordinators().stream()
                        .filter(node -> view.node(node.id())
                                .filter(ClusterView.Node::leader)
                                .isPresent())
                        .toList();
            }
        };
    }

    /** Returns when the client has ended, with the number of nodes that were struck. Paused ones are then woken. */
    int strike(Process client, List<NodeProcess> targets, LocalCluster cluster, List<String> wrapper)
            throws IOException, InterruptedException {
        Random random = new Random(after.toMillis());
        int struck = 0;
        while (!client.waitFor(
                (long) (after.toMillis() * (kind == Kind.RANDOM_KILLS ? random.nextExponential() : 1)),
                TimeUnit.MILLISECONDS)) {
            NodeProcess node = targets.get(random.nextInt(targets.size()));
            ProcessHandle process = node.process().orElseThrow();
            struck++;
            switch (kind) {
                case PAUSE_WORKER, PAUSE_LEADER -> pauseUntilEndOf(client, process);
                case KILL_LEADER -> process.destroyForcibly();
                case DESTROY_WORKER, RANDOM_KILLS -> {
                    process.destroyForcibly();
                    process.onExit().join();
                    Folders.delete(node.folder());
                }
            }
            if (kind == Kind.RANDOM_KILLS) {
                cluster.startMissing(wrapper);
            } else {
                client.waitFor();
            }
        }
        return struck;
    }

    private static void pauseUntilEndOf(Process client, ProcessHandle process)
            throws IOException, InterruptedException {
        signal("STOP", process);
        try {
            client.waitFor();
        } finally {
            signal("CONT", process);
        }
    }

    private static void signal(String name, ProcessHandle process) throws IOException, InterruptedException {
        if (new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor()
                != 0) {
            throw new IOException("cannot send " + name + " to process " + process.pid());
        }
    }

    @Override
    public String toString() {
        return kind.label() + "@" + after.toMillis() / 1000.0;
    }
}

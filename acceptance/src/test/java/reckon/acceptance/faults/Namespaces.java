package reckon.acceptance.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * A network namespace for each machine, joined by a bridge in one more. Every filter lives inside them; the test's own
 * machine gets one link to the bridge, for the clients. They have no names and are held open by processes that end with
 * this JVM, so none is left behind.
 */
final class Namespaces implements Network {
    /** Set aside for tests of networks, and never routed. */
    private static final String RANGE = "198.18.";

    private static final String FILTER =
            "add table ip cuts; add chain ip cuts input { type filter hook input priority 0; }";
    private static final Pattern DROPPED = Pattern.compile("packets (\\d+)");

    private final Process hub = newNamespace();
    private final Map<Integer, Process> machines = new TreeMap<>();
    private final Set<Integer> filtering = new TreeSet<>();
    private final int subnet = claimSubnet();

    Namespaces() {
        script(hub, "ip link add name hub type bridge; ip link set dev hub up");
        Shell.run(
                List.of("sh", "-ec"),
                "ip address add %2$s/24 dev %1$s; ip link set dev %1$s up"
                        .formatted(clientLink(subnet), host(OWN_MACHINE)));
        script(hub, "ip link set dev clients master hub up");
    }

    @Override
    public String host(int machine) {
        return RANGE + subnet + "." + machine;
    }

    @Override
    public List<String> enter(int machine) {
        return inside(machines.computeIfAbsent(machine, this::newMachine));
    }

    @Override
    public void cut(int from, int to) {
        drop(to, "ip saddr " + host(from));
    }

    @Override
    public void lose(int machine, int percent) {
        drop(machine, "numgen inc mod 100 < " + percent);
    }

    private void drop(int machine, String packets) {
        Shell.run(enter(machine), "nft", "add rule ip cuts input " + packets + " counter drop");
        filtering.add(machine);
    }

    @Override
    public long heal() {
        long dropped = 0;
        for (int machine : filtering) {
            dropped += DROPPED.matcher(Shell.run(enter(machine), "nft", "list chain ip cuts input"))
                    .results()
                    .mapToLong(found -> Long.parseLong(found.group(1)))
                    .sum();
            Shell.run(enter(machine), "nft", "flush chain ip cuts input");
        }
        filtering.clear();
        return dropped;
    }

    @Override
    public void close() {
        machines.values().forEach(Process::destroyForcibly);
        hub.destroyForcibly();
    }

    private Process newMachine(int machine) {
        Process holder = newNamespace();
        script(
                hub,
                "ip link add name m%1$d type veth peer name eth0 netns %2$d; ip link set dev m%1$d master hub up"
                        .formatted(machine, holder.pid()));
        script(
                holder,
                "ip address add %s/24 dev eth0; ip link set dev eth0 up; ip link set dev lo up; nft '%s'"
                        .formatted(host(machine), FILTER));
        return holder;
    }

    private static String clientLink(int subnet) {
        return "reckon" + subnet;
    }

    private int claimSubnet() {
        String routes = Shell.run(List.of(), "ip", "route");
        return ThreadLocalRandom.current()
                .ints(1000, 0, 256)
                .filter(subnet -> !routes.contains(RANGE + subnet + "."))
                .filter(this::linkClients)
                .findFirst()
                .orElseThrow();
    }

    /** The link's name is the lock on its subnet: of the trials that ask for one name, the kernel gives it to one. */
    private boolean linkClients(int subnet) {
        try {
            Shell.run(
                    List.of("env", "LC_ALL=C", "sh", "-ec"),
                    "ip link add name %s type veth peer name clients netns %d"
                            .formatted(clientLink(subnet), hub.pid()));
            return true;
        } catch (UncheckedIOException e) {
            if (String.valueOf(e.getMessage()).contains("File exists")) {
                return false;
            }
            throw e;
        }
    }

    /** Returns once the holder is inside, so that nothing meant for the namespace can reach this machine's own. */
    private static Process newNamespace() {
        try {
            Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
            if (holder.getInputStream().read() != '\n') {
                throw new IOException("unshare made no namespace");
            }
            return holder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> inside(Process holder) {
        if (!holder.isAlive()) {
            throw new IllegalStateException("the namespace is gone, and its process id may be another's");
        }
        return List.of("nsenter", "--net=/proc/" + holder.pid() + "/ns/net");
    }

    private static void script(Process holder, String script) {
        Shell.run(inside(holder), "sh", "-ec", script);
    }
}

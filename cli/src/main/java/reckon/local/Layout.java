package reckon.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import reckon.client.QuickJson;
import reckon.coordinator.member.Ports;
import reckon.plan.StoredFormat;
import tools.jackson.databind.JsonNode;

/**
 * What a local cluster consists of, as stored in its folder.
 *
 * @param coordinators their addresses
 * @param warehouse null for the usual one, in the cluster's folder
 */
public record Layout(
        int format,
        List<String> coordinators,
        Size size,
        @Nullable String warehouse) {
    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final int COORDINATORS = 3;
    /** Below the ports that the system hands out by itself, so that they are still free after a restart. */
    private static final int LOWEST_PORT = 12_000;

    private static final int HIGHEST_PORT = 32_000;

    /**
     * The ports of a cluster that is starting or stopped seem free, so a process hands none out twice. Tests pass the
     * property to the commands that start their clusters.
     */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(
            Integer.getInteger("reckon.firstPort", ThreadLocalRandom.current().nextInt(LOWEST_PORT, HIGHEST_PORT)));

    /**
     * @param workerMemory as given to a worker's --memory
     * @param zones into which the workers are dealt in turn; 0 for none
     */
    public record Size(
            int workers,
            int slots,
            String workerMemory,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zones) {
        public Size(int workers, int slots, String workerMemory) {
            this(workers, slots, workerMemory, 0);
        }

        /** Two slots a worker, and up to four workers. */
        public static Size forThisMachine() {
            int cores = Runtime.getRuntime().availableProcessors();
            int workers = Math.clamp(cores / 2, 2, 4);
            return new Size(workers, Math.clamp(cores / workers, 1, 2), "2g");
        }

        /**
         * The same slots and memory for a user who names no size. Each process compiles the same code for itself, so there are only
         * the two with which a run outlives a crash.
         */
        public static Size inFewProcesses() {
            Size spread = forThisMachine();
            return new Size(2, spread.workers * spread.slots / 2, spread.workers + "g");
        }
    }

    public static Layout of(List<String> coordinators, Size size) {
        return new Layout(FORMAT.version(), coordinators, size, null);
    }

    public static Layout onFreePorts(Size size) throws IOException {
        int ports = COORDINATORS * Ports.COUNT;
        for (int attempt = 0; attempt < 100; attempt++) {
            int first =
                    LOWEST_PORT + Math.floorMod(NEXT_PORT.getAndAdd(ports) - LOWEST_PORT, HIGHEST_PORT - LOWEST_PORT);
            if (areFree(first, ports)) {
                List<String> coordinators = new ArrayList<>();
                for (int port = first; port < first + ports; port += Ports.COUNT) {
                    coordinators.add("127.0.0.1:" + port);
                }
                return of(coordinators, size);
            }
        }
        throw new IOException("found no free ports");
    }

    /** Field by field, since a client has no time to start a mapper. */
    static Layout read(Path file) {
        JsonNode stored = treeOf(file);
        JsonNode size = stored.required("size");
        return new Layout(
                stored.path("format").asInt(),
                stored.required("coordinators")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList(),
                new Size(
                        size.required("workers").asInt(),
                        size.required("slots").asInt(),
                        size.required("worker_memory").asString(),
                        size.path("zones").asInt(0)),
                stored.path("warehouse").stringValue(null));
    }

    private static JsonNode treeOf(Path file) {
        try {
            JsonNode stored = QuickJson.read(Files.readAllBytes(file));
            FORMAT.check(stored.path("format").asInt(0), file.toString());
            return stored;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Layout withSize(Size newSize) {
        return new Layout(format, coordinators, newSize, warehouse);
    }

    Layout withWarehouse(@Nullable String place) {
        return new Layout(format, coordinators, size, place);
    }

    private static boolean areFree(int first, int count) {
        for (int port = first; port < first + count; port++) {
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                // Binding it was the test.
            } catch (IOException e) {
                return false;
            }
        }
        return true;
    }
}

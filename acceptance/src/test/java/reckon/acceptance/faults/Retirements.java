package reckon.acceptance.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

/** Retires runs as an operator would, and first keeps a copy of each for the checks. Safe for any thread. */
final class Retirements {
    private static final int PAUSE_MILLIS = 200;

    private final Cluster cluster;
    private final History history;
    private final Path copies;

    Retirements(Cluster cluster, History history, Path copies) {
        this.cluster = cluster;
        this.history = history;
        this.copies = copies;
    }

    /** Returns what retires the run, and repeats that request for as long as its outcome is unknown. */
    Runnable prepare(String key) {
        Wait.until("a reader has seen " + key, () -> !listed(key).isEmpty());
        SortedMap<String, Long> files = listed(key);
        repeat("the files of " + key + " are copied", () -> copy(key));
        return () -> {
            long start = history.now();
            repeat(key + " is retired", () -> {
                var _ = cluster.client(Clients.PATIENCE).post(Client.runPath(key) + "/retire", Map.of("forget", true));
            });
            history.add(new Event.Retired(history.since(start), key, files));
        };
    }

    /** Whether the warehouse, as last seen, has no file of a retired run. */
    boolean areDone() {
        return History.only(Event.Retired.class, history.events()).stream()
                .allMatch(retired -> listed(retired.key()).isEmpty());
    }

    private SortedMap<String, Long> listed(String key) {
        return History.only(Event.Listing.class, history.events()).reversed().stream()
                .findFirst()
                .map(listing -> listing.runs().get(key))
                .orElseGet(TreeMap::new);
    }

    private void copy(String key) {
        JsonNode output = cluster.client(Clients.PATIENCE)
                .get(Client.runPath(key) + "/output")
                .orElseThrow();
        output.path("tables")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .map(JsonNode::asString)
                .forEach(location ->
                        copy(location, copies.resolve(Shelves.folderOf(key)).resolve(Shelves.nameOf(location))));
    }

    private void copy(String location, Path copy) {
        if (cluster.bucket.isPresent()) {
            cluster.bucket.get().fetch(location, copy);
            return;
        }
        try {
            FileUtils.copyFile(Path.of(location).toFile(), copy.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void repeat(String what, Runnable request) {
        Wait.until(what, () -> {
            try {
                request.run();
                return true;
            } catch (NoMajorityException | ReckonException e) {
                if (e instanceof ReckonException known && known.kind() == ReckonException.Kind.USAGE) {
                    throw e;
                }
                Wait.millis(PAUSE_MILLIS);
                return false;
            }
        });
    }
}

package reckon.acceptance.faults;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.api.ApiJson;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;
import reckon.testing.Tool;

/** A warehouse in a MinIO on machines of its own, read through its manifests. A server fails like any node. */
final class Bucket implements Shelves {
    private static final String NAME = "reckon";
    static final String ID = "store";
    static final String WAREHOUSE = "s3://" + NAME + "/warehouse";
    static final String INPUT = "s3://" + NAME + "/input";
    static final String ENDPOINTS = "AWS_ENDPOINT_URL_S3";

    private static final int FIRST_MACHINE = 5;
    private static final String USER = "reckon";
    private static final String PASSWORD = "reckon-test";
    /** The store shares the cores with the cluster. */
    private static final int PAUSE_MILLIS = 100;

    final List<Node> servers;
    /** The first, at {@link #endpoint}. */
    final Node server;

    final URI endpoint;
    final Map<String, String> environment;
    private final Path copies;
    private final S3Store store;
    private final Map<S3Store.Listed, List<S3Address>> manifests = new HashMap<>();

    /** @param copies where the published runs are put in the end */
    Bucket(Path trial, Network network, Path copies) throws IOException {
        this(trial, network, copies, 1);
    }

    /** @param machines one, or at least four, of which one may be lost */
    Bucket(Path trial, Network network, Path copies, int machines) throws IOException {
        this.copies = copies;
        List<String> addresses = IntStream.range(0, machines)
                .mapToObj(index -> network.host(FIRST_MACHINE + index) + ":9000")
                .toList();
        List<String> drives = new ArrayList<>();
        for (int index = 0; index < machines; index++) {
            Path data = Files.createDirectories(
                    trial.resolve("nodes").resolve(idOf(index)).resolve("data"));
            drives.add(machines == 1 ? data.toString() : "http://" + addresses.get(index) + data);
        }
        if (machines == 1) {
            Files.createDirectories(Path.of(drives.getFirst(), NAME));
        }
        servers = IntStream.range(0, machines)
                .mapToObj(index -> server(trial, network, index, addresses.get(index), drives))
                .toList();
        server = servers.getFirst();
        endpoint = URI.create("http://" + addresses.getFirst());
        environment = Map.of(
                ENDPOINTS,
                addresses.stream().map(address -> "http://" + address).collect(Collectors.joining(",")),
                "AWS_ACCESS_KEY_ID",
                USER,
                "AWS_SECRET_ACCESS_KEY",
                PASSWORD,
                "AWS_SESSION_TOKEN",
                "");
        store = new S3Store(S3Settings.from(environment));
    }

    private static String idOf(int index) {
        return index == 0 ? ID : ID + index;
    }

    private static Node server(Path trial, Network network, int index, String address, List<String> drives) {
        int machine = FIRST_MACHINE + index;
        ProcessBuilder command = new ProcessBuilder(Stream.of(
                        network.enter(machine),
                        List.of(
                                Tool.MINIO.require().toString(),
                                "server",
                                "--address=" + address,
                                "--certs-dir="
                                        + trial.resolve("nodes")
                                                .resolve(idOf(index))
                                                .resolve("certs")),
                        drives)
                .flatMap(List::stream)
                .toList());
        // MINIO_CI_CD lets several machines have their drives on the system's disk.
        command.environment()
                .putAll(Map.of("MINIO_ROOT_USER", USER, "MINIO_ROOT_PASSWORD", PASSWORD, "MINIO_CI_CD", "on"));
        Stream.of("UPDATE", "CALLHOME_ENABLE", "BROWSER")
                .forEach(feature -> command.environment().put("MINIO_" + feature, "off"));
        return new Node(idOf(index), machine, trial, command);
    }

    /** Waits until the started machines of a store of several have found each other, and it has the bucket. */
    void create() {
        Wait.until("the store has its bucket", () -> {
            try {
                if (store.call("list buckets", client -> client.listBuckets())
                        .buckets()
                        .isEmpty()) {
                    var _ = store.call("create " + NAME, client -> client.createBucket(it -> it.bucket(NAME)));
                }
                return true;
            } catch (ReckonException notYet) {
                return false;
            }
        });
    }

    @Override
    public Optional<SortedMap<String, SortedMap<String, Long>>> look() {
        Wait.millis(PAUSE_MILLIS);
        try {
            return Optional.of(list((_, _) -> {}));
        } catch (ReckonException storeIsDown) {
            return Optional.empty();
        }
    }

    @Override
    public SortedMap<String, SortedMap<String, Long>> lookAtLast() {
        manifests.clear();
        return list((object, copy) -> fetch(object.toString(), copy));
    }

    /** Copies a folder's files to {@link #INPUT}. */
    void uploadInput(Path folder) {
        LiveFiles.under(folder)
                .forEach(file ->
                        Uncheck.run(() -> store.upload(file, S3Address.parse(INPUT + "/" + folder.relativize(file)))));
    }

    /** Safe for any thread. */
    void fetch(String location, Path copy) {
        var _ = store.parse(S3Address.parse(location), in -> {
            FileUtils.copyToFile(in, copy.toFile());
            return true;
        });
    }

    /** Each object of stored work, as what changes its bytes. It is deleted if none are left. */
    List<Consumer<UnaryOperator<byte[]>>> storedWork() {
        return store.list(NAME, "warehouse.work/").stream()
                .<Consumer<UnaryOperator<byte[]>>>map(object ->
                        change -> store.parse(object.address(), InputStream::readAllBytes)
                                .map(change)
                                .ifPresent(bytes -> {
                                    if (bytes.length == 0) {
                                        store.delete(object.address());
                                    } else {
                                        store.put(object.address(), bytes);
                                    }
                                }))
                .toList();
    }

    /** The files are listed after the manifests, so one that is missing was missing while its run was visible. */
    private SortedMap<String, SortedMap<String, Long>> list(BiConsumer<S3Address, Path> each) {
        List<S3Store.Listed> visible = store.list(NAME, "warehouse/");
        Map<S3Address, Long> checksums = new HashMap<>();
        store.list(NAME, "warehouse.data/")
                .forEach(file -> checksums.put(
                        file.address(), Integer.toUnsignedLong(file.version().hashCode())));
        SortedMap<String, SortedMap<String, Long>> runs = new TreeMap<>();
        for (S3Store.Listed manifest : visible) {
            String key = Shelves.keyOf(Path.of(manifest.address().key()).getName(1));
            if (manifests.computeIfAbsent(manifest, this::filesOf).isEmpty() && !isMarker(manifest)) {
                runs.put(key, new TreeMap<>());
            }
            for (S3Address object : manifests.computeIfAbsent(manifest, this::filesOf)) {
                String name = Shelves.nameOf(object.key());
                runs.computeIfAbsent(key, _ -> new TreeMap<>()).put(name, checksums.getOrDefault(object, UNREADABLE));
                each.accept(object, copies.resolve(Shelves.folderOf(key)).resolve(name));
            }
        }
        return runs;
    }

    private boolean isMarker(S3Store.Listed manifest) {
        return store.parse(manifest.address(), in -> ApiJson.MAPPER.readTree(in.readAllBytes()))
                .orElseThrow()
                .path("receipt")
                .path("retention")
                .asString("")
                .matches("RETIRED|VOID");
    }

    private List<S3Address> filesOf(S3Store.Listed manifest) {
        return store.parse(manifest.address(), in -> ApiJson.MAPPER.readTree(in.readAllBytes()))
                .orElseThrow()
                .path("files")
                .valueStream()
                .map(file -> S3Address.parse(file.path("location").asString()))
                .toList();
    }
}

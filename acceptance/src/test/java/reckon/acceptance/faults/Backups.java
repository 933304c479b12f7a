package reckon.acceptance.faults;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * The backups that a tool could have taken while nights ran. It visits the folders in any order, and finds in each what
 * has been written by then. The steps of a commit are milliseconds apart, so they are replayed here, where a seed can
 * place a visit between any two.
 */
final class Backups {
    /** In the order in which a night's files appear. */
    private enum Step {
        TABLES_ON_S3,
        RECORDS,
        COMMIT_ENTRY,
        CLAIMS,
        LIST_OF_CLAIMS,
        MANIFEST,
        SERIES_ENTRY
    }

    /** @param bytes null if it was deleted */
    private record Written(String name, byte @Nullable [] bytes, int moment) {}

    private interface Place {
        SortedMap<String, byte[]> read() throws IOException;

        void replaceBy(SortedMap<String, byte[]> files) throws IOException;
    }

    private static final int STEPS = Step.values().length;

    private final String warehouse;
    private final Place place;
    private final List<Written> written = new ArrayList<>();
    private SortedMap<String, byte[]> present = new TreeMap<>();
    private int nights;

    private Backups(Object warehouse, Place place) {
        this.warehouse = warehouse.toString();
        this.place = place;
    }

    static Backups of(Path folder) throws IOException {
        return new Backups(Files.createDirectories(folder).resolve("warehouse"), new InFolder(folder));
    }

    static Backups of(LocalS3 server) throws IOException {
        S3Address bucket = server.newBucket();
        return new Backups(bucket.resolve("warehouse"), new InBucket(server.store(), bucket.bucket()));
    }

    String warehouse() {
        return warehouse;
    }

    /** To be called after each night, and after whatever else writes to the warehouse. */
    void noteNight() throws IOException {
        SortedMap<String, byte[]> before = present;
        present = place.read();
        SortedMap<String, byte[]> news = new TreeMap<>(present);
        news.entrySet().removeIf(file -> Arrays.equals(file.getValue(), before.get(file.getKey())));
        before.keySet().stream()
                .filter(name -> !present.containsKey(name))
                .forEach(name -> written.add(new Written(name, null, nights * STEPS + STEPS - 1)));
        List<String> entries = Lists.filter(List.copyOf(news.keySet()), name -> name.contains("/log-"));
        for (Map.Entry<String, byte[]> file : news.entrySet()) {
            Step step = !entries.isEmpty() && file.getKey().equals(entries.getLast())
                    ? Step.SERIES_ENTRY
                    : stepOf(file.getKey());
            written.add(new Written(
                    file.getKey(),
                    file.getValue(),
                    nights * STEPS + List.of(Step.values()).indexOf(step)));
        }
        written.sort(Comparator.comparingInt(Written::moment));
        nights++;
    }

    private static Step stepOf(String name) {
        if (name.contains("/.reckon/claims/")) {
            return name.endsWith("/_files") ? Step.LIST_OF_CLAIMS : Step.CLAIMS;
        }
        if (name.contains("/.reckon/")) {
            return name.contains("/log-") ? Step.COMMIT_ENTRY : Step.RECORDS;
        }
        return name.startsWith("warehouse.data/") ? Step.TABLES_ON_S3 : Step.MANIFEST;
    }

    /** Replaces the warehouse by a backup that began after the first night. Returns what that lacks. */
    List<String> restoreOne(Random random) throws IOException {
        List<List<Written>> folders = new ArrayList<>(Lists.grouped(written, file -> folderOf(file.name())));
        Collections.shuffle(folders, random);
        return restore(folders, random, 1, nights);
    }

    /**
     * Likewise, by a tool that goes through the folders in the order of their names, or against it.
     *
     * @param first how many of the noted steps had ended when it began
     * @param last the one during which it ended at the latest, counted from 1
     */
    List<String> restoreInOrder(Random random, boolean backwards, int first, int last) throws IOException {
        List<List<Written>> folders = new ArrayList<>(Lists.grouped(written, file -> folderOf(file.name())));
        folders.sort(Comparator.comparing(files -> folderOf(files.getFirst().name())));
        return restore(backwards ? folders.reversed() : folders, random, first, last);
    }

    private List<String> restore(List<List<Written>> folders, Random random, int first, int last) throws IOException {
        int[] visits = random.ints(folders.size(), first * STEPS, last * STEPS)
                .sorted()
                .toArray();
        List<Written> copied = new ArrayList<>();
        for (int i = 0; i < visits.length; i++) {
            int now = visits[i];
            copied.addAll(Lists.filter(folders.get(i), file -> file.moment() <= now));
        }
        SortedMap<String, byte[]> files = new TreeMap<>();
        copied.forEach(file -> files.compute(file.name(), (_, _) -> file.bytes()));
        place.replaceBy(files);
        return written.stream()
                .filter(file -> !copied.contains(file))
                .map(Written::name)
                .toList();
    }

    /** A run's folder appears with all that is in it. */
    private static String folderOf(String name) {
        Path path = Path.of(name);
        return String.valueOf(name.contains("/.reckon/") ? path.getParent() : path.subpath(0, 2));
    }

    private record InFolder(Path root) implements Place {
        @Override
        public SortedMap<String, byte[]> read() throws IOException {
            SortedMap<String, byte[]> files = new TreeMap<>();
            for (Path file : LiveFiles.under(root.resolve("warehouse")).toList()) {
                if (!file.getFileName().toString().startsWith("draft-")) {
                    files.put(root.relativize(file).toString(), Files.readAllBytes(file));
                }
            }
            return files;
        }

        @Override
        public void replaceBy(SortedMap<String, byte[]> files) throws IOException {
            FileUtils.cleanDirectory(root.toFile());
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                FileUtils.writeByteArrayToFile(root.resolve(file.getKey()).toFile(), file.getValue());
            }
        }
    }

    private record InBucket(S3Store store, String bucket) implements Place {
        /** Without probes, and without the staged claims, which the leader is about to delete. */
        @Override
        public SortedMap<String, byte[]> read() {
            SortedMap<String, byte[]> files = new TreeMap<>();
            for (S3Store.Listed object : store.list(bucket, "")) {
                String name = object.address().key();
                if (stepOf(name) == Step.TABLES_ON_S3 ? name.contains("/bills/") : !name.contains("/probes/")) {
                    store.parse(object.address(), InputStream::readAllBytes).ifPresent(bytes -> files.put(name, bytes));
                }
            }
            return files;
        }

        @Override
        public void replaceBy(SortedMap<String, byte[]> files) {
            store.list(bucket, "").forEach(object -> store.delete(object.address()));
            files.forEach((name, bytes) -> store.put(new S3Address(bucket, name), bytes));
        }
    }
}

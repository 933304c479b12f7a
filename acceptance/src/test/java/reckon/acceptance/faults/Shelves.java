package reckon.acceptance.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** A warehouse as its readers see it. For one thread at a time. */
interface Shelves {
    long UNREADABLE = -1;

    /** For each key, each file's table and name and its checksum. Empty if the warehouse did not answer. */
    Optional<SortedMap<String, SortedMap<String, Long>>> look();

    /** Reads every file anew, and leaves the published runs in the trial's warehouse folder. */
    SortedMap<String, SortedMap<String, Long>> lookAtLast();

    /** The keys of the harness have no other character that the warehouse spells in its own way. */
    static String folderOf(String key) {
        return key.replace("/", "%2F");
    }

    static String keyOf(Path folder) {
        return folder.getFileName().toString().replace("%2F", "/");
    }

    /** A file's table and name. */
    static String nameOf(String location) {
        Path file = Path.of(location);
        return file.subpath(file.getNameCount() - 2, file.getNameCount()).toString();
    }

    final class InFolder implements Shelves {
        private record Version(Path file, Object inode, long bytes, FileTime modified) {}

        private final Path folder;
        private final Map<Version, Long> checksums = new HashMap<>();

        InFolder(Path folder) {
            this.folder = folder;
        }

        @Override
        public Optional<SortedMap<String, SortedMap<String, Long>>> look() {
            SortedMap<String, SortedMap<String, Long>> runs = new TreeMap<>();
            for (Path run : entriesOf(folder)) {
                if (Files.isDirectory(run) && !run.endsWith(".reckon")) {
                    SortedMap<String, Long> files = new TreeMap<>();
                    for (Path table : entriesOf(run)) {
                        entriesOf(table).forEach(file -> files.put(nameOf(file.toString()), checksum(file)));
                    }
                    runs.put(keyOf(run), files);
                }
            }
            return Optional.of(runs);
        }

        @Override
        public SortedMap<String, SortedMap<String, Long>> lookAtLast() {
            checksums.clear();
            return look().orElseThrow();
        }

        private long checksum(Path file) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
                Version version =
                        new Version(file, attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
                if (!checksums.containsKey(version)) {
                    checksums.put(version, FileUtils.checksumCRC32(file.toFile()));
                }
                return checksums.get(version);
            } catch (IOException | IllegalArgumentException e) {
                return UNREADABLE;
            }
        }

        private static List<Path> entriesOf(Path folder) {
            String[] names = folder.toFile().list();
            return names == null
                    ? List.of()
                    : Stream.of(names).map(folder::resolve).toList();
        }
    }
}

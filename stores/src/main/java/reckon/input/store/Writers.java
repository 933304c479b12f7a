package reckon.input.store;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files that processes of this machine have open, as far as Linux shows them to this user. */
final class Writers {
    private static final Path PROCESSES = Path.of("/proc");
    private static final int ACCESS_MODE = 3;

    private static Writers latest = new Writers();

    private final long startNanos = System.nanoTime();
    private final Map<Path, List<Path>> descriptors = new HashMap<>();

    private Writers() {}

    /** Those who ask while a look is under way share the next one. */
    static Writers now() {
        long asked = System.nanoTime();
        synchronized (Writers.class) {
            if (latest.startNanos - asked <= 0 || latest.descriptors.isEmpty()) {
                latest = new Writers();
                children(PROCESSES, "[0-9]*")
                        .forEach(process -> children(process.resolve("fd"), "*").forEach(latest::add));
            }
            return latest;
        }
    }

    private static List<Path> children(Path folder, String glob) {
        List<Path> children = new ArrayList<>();
        try (DirectoryStream<Path> all = Files.newDirectoryStream(folder, glob)) {
            all.forEach(children::add);
        } catch (IOException | DirectoryIteratorException endedOrAnotherUsers) {
            return List.of();
        }
        return children;
    }

    private void add(Path descriptor) {
        try {
            Path file = Files.readSymbolicLink(descriptor);
            if (file.isAbsolute()) {
                descriptors.computeIfAbsent(file, _ -> new ArrayList<>()).add(descriptor);
            }
        } catch (IOException closedMeanwhile) {
            // It writes no more.
        }
    }

    /** @param file without links */
    boolean write(Path file) {
        return descriptors.getOrDefault(file, List.of()).stream().anyMatch(descriptor -> writes(descriptor, file));
    }

    /** In a container the same path can be another file. */
    private static boolean writes(Path descriptor, Path file) {
        try {
            Path details = descriptor.resolveSibling("../fdinfo").resolve(descriptor.getFileName());
            return Files.isSameFile(descriptor, file)
                    && Files.readAllLines(details).stream()
                            .anyMatch(line -> line.startsWith("flags:")
                                    && (Long.parseLong(line.replaceAll("\\D", ""), 8) & ACCESS_MODE) != 0);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}

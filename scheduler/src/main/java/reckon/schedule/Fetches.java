package reckon.schedule;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Stage;

/** What a run's attempts have read of its input, and of the stored rows that stand for it. */
final class Fetches {
    private final Map<Integer, BitSet> reusedBySource = new TreeMap<>();
    private long bytes;
    /** Negative while it is to be counted anew. */
    private int reusedFiles;

    void add(List<Scanned> scans) {
        for (Scanned scan : scans) {
            bytes += scan.fetchedBytes();
            scan.reusedFiles().forEach(file -> reuse(scan.source(), file));
        }
    }

    /** For a task whose own output was stored, so that it has read none of its files. */
    void addSpared(List<Scanned> scans, Stage stage, int task) {
        scans.forEach(scan -> stage.splits().get(task).forEach(split -> reuse(scan.source(), split.file())));
    }

    private void reuse(int source, int file) {
        reusedBySource.computeIfAbsent(source, _ -> new BitSet()).set(file);
        reusedFiles = -1;
    }

    long bytes() {
        return bytes;
    }

    /** A file that several sources have counts once. */
    int reusedFiles(List<Source> sources) {
        if (reusedFiles < 0) {
            reusedFiles = reusedBySource.size() == 1
                    ? reusedBySource.values().iterator().next().cardinality()
                    : (int) reusedBySource.entrySet().stream()
                            .flatMap(own -> own.getValue().stream()
                                    .mapToObj(file -> sources.get(own.getKey())
                                            .files()
                                            .get(file)
                                            .path()))
                            .distinct()
                            .count();
        }
        return reusedFiles;
    }
}

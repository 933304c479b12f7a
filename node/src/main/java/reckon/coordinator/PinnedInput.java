package reckon.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.input.InputFiles;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.night.InputRecord;

/** The input of a run's first plan. A run that waits for its turn bills those files, like one that starts at once. */
final class PinnedInput {
    private record Version(long bytes, String fingerprint, long writtenMillis) {}

    private final SortedMap<String, Version> versions = new TreeMap<>();

    PinnedInput(List<Source> sources) {
        Map<String, Long> written = new HashMap<>();
        sources.stream()
                .filter(source -> !source.spec().published())
                .forEach(source -> written.putAll(InputFiles.writtenMillis(source)));
        // Of a file on several machines, the time is that of the newest copy which is up.
        InputRecord.pinnedFiles(sources)
                .forEach((path, file) -> versions.put(
                        path,
                        new Version(
                                file.bytes(),
                                file.fingerprint(),
                                file.holders().isEmpty() ? written.getOrDefault(path, 0L) : 0)));
    }

    boolean has(String path) {
        return versions.containsKey(path);
    }

    void requireUnchangedIn(List<Source> sources) {
        SortedMap<String, Version> now = new PinnedInput(sources).versions;
        versions.forEach((path, version) -> {
            if (!version.equals(now.get(path))) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        path
                                + " has changed or gone while the run waited for its turn. Repeat the command to bill the input as it is now.");
            }
        });
    }
}

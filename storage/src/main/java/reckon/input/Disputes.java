package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyedFile;
import reckon.plan.ReckonException;

/**
 * The files on machines' own disks whose copies were seen to differ. Without this memory, a refused night would pass with
 * its stale copy as soon as the machine with the corrected one is down. Thread-safe.
 */
public final class Disputes {
    private static final int MOST_FILES = 10_000;

    /** By input and path, each machine's copy as it was last seen. */
    private final SequencedMap<List<String>, SortedMap<String, SurveyedFile>> open = new LinkedHashMap<>();

    /** Notes the copies that differ, and refuses a file that a machine which is now silent has in a later version. */
    synchronized void check(String input, SortedMap<String, Survey> surveys) {
        Map<String, SortedMap<String, SurveyedFile>> found = new HashMap<>();
        surveys.forEach((machine, survey) -> survey.files()
                .forEach(file ->
                        found.computeIfAbsent(file.path(), _ -> new TreeMap<>()).put(machine, file)));
        SortedMap<String, String> outdated = new TreeMap<>();
        found.forEach((path, copies) -> {
            List<String> key = List.of(input, path);
            SurveyedFile first = copies.firstEntry().getValue();
            SortedMap<String, SurveyedFile> earlier = open.remove(key);
            if (earlier != null) {
                long newest = copies.values().stream()
                        .mapToLong(SurveyedFile::modifiedMillis)
                        .max()
                        .orElseThrow();
                earlier.forEach((machine, copy) -> {
                    if (isHidden(path, surveys.get(machine)) && copy.modifiedMillis() > newest && !copy.isLike(first)) {
                        copies.put(machine, copy);
                        outdated.put(path, machine);
                    }
                });
            }
            if (!copies.values().stream().allMatch(first::isLike)) {
                open.put(key, copies);
            }
        });
        while (open.size() > MOST_FILES) {
            open.pollFirstEntry();
        }
        if (!outdated.isEmpty()) {
            throw new ReckonException(
                    DATA,
                    "%s had another, later copy of %s, and does not answer now or cannot read it. Bring it back, or write the right version anew on the other machines."
                            .formatted(outdated.firstEntry().getValue(), outdated.firstKey()));
        }
    }

    private static boolean isHidden(String path, @Nullable Survey survey) {
        return survey == null
                || survey.unreadable().stream()
                        .anyMatch(copy -> copy.path().isEmpty() || copy.path().equals(path));
    }
}

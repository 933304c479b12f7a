package reckon.coordinator.admission;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import reckon.plan.Plural;
import reckon.plan.Source.PinnedFile;
import reckon.plan.night.InputRecord;

/** Names the files in which a repeat's input differs from its run's, as far as paths and sizes tell. */
final class OtherFiles {
    private static final int MOST_NAMED = 3;

    private OtherFiles() {}

    static Optional<String> between(InputRecord first, SortedMap<String, PinnedFile> now) {
        Map<String, Long> sizes =
                first.files().stream().collect(toMap(InputRecord.File::path, InputRecord.File::bytes));
        List<String> all = Stream.concat(
                        now.values().stream()
                                .filter(file -> sizes.getOrDefault(file.path(), -1L) != file.bytes())
                                .map(file -> sizes.containsKey(file.path())
                                        ? changed(file.path())
                                        : file.path() + " is new"),
                        first.files().stream()
                                .filter(file -> !now.containsKey(file.path()))
                                .map(file -> file.path() + " is gone"))
                .toList();
        int unnamed = Math.max(0, all.size() - MOST_NAMED);
        return Optional.of(String.join(", ", all.subList(0, all.size() - unnamed))
                        + (unnamed == 0 ? "" : ", and there is a difference in " + Plural.of(unnamed, "more file")))
                .filter(_ -> !all.isEmpty());
    }

    static String changed(String path) {
        return "the content of " + path + " has changed";
    }
}

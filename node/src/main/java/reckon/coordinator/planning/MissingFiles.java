package reckon.coordinator.planning;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.catalog.Catalog;
import reckon.input.folders.KeyFolders;
import reckon.input.folders.KeyTypes;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.planner.driver.ScanFilters;
import reckon.sql.database.Session;

/** Refuses a file that a sender's checksums name and that has not come, unless the pipeline's filters rule out its folder. */
public final class MissingFiles {
    private MissingFiles() {}

    public static void refuse(Pipeline bound, Catalog catalog, String timeZone) {
        for (int index = 0; index < bound.sources().size(); index++) {
            Source source = bound.sources().get(index);
            List<Unreadable> absent = catalog.input().absentFrom(source.spec());
            if (absent.isEmpty()) {
                continue;
            }
            var filter = ScanFilters.whateverTheSizes(bound).of(index);
            List<String> folders = Lists.distinct(Lists.map(absent, file -> KeyFolders.folderOf(file.path())));
            Set<String> wanted = Session.withEmptyDatabase(
                    timeZone,
                    session -> passing(folders, new FolderFilter(filter, KeyTypes.keysOf(source), session))
                            .collect(Collectors.toSet()));
            for (Unreadable file : absent) {
                if (wanted.contains(KeyFolders.folderOf(file.path()))) {
                    throw file.on("");
                }
            }
        }
    }

    /** A folder on which the filter fails passes. Halving finds those. */
    private static Stream<String> passing(List<String> folders, FolderFilter filter) {
        int half = folders.size() / 2;
        return filter.passing(folders)
                .map(List::stream)
                .orElseGet(() -> half == 0
                        ? folders.stream()
                        : Stream.concat(
                                passing(folders.subList(0, half), filter),
                                passing(folders.subList(half, folders.size()), filter)));
    }
}

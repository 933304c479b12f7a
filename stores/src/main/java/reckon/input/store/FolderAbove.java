package reckon.input.store;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;
import reckon.plan.Lists;

/** The names right in a folder above the start of a search. A thousand searches may share it, so each sees only what can concern it. */
final class FolderAbove {
    private final NavigableSet<String> paths;
    private final List<String> forAll;

    FolderAbove(Collection<String> all) {
        paths = new TreeSet<>(all);
        forAll = paths.stream()
                .filter(path -> ChecksumFiles.isRecord(path) || (ChecksumFiles.mayBeList(path) && !hasNamesake(path)))
                .toList();
    }

    /** As {@code ulm.md5} has in {@code ulm.csv}, for which it then is. */
    private boolean hasNamesake(String checksums) {
        return withStemOf(checksums).stream()
                .anyMatch(path ->
                        Glob.namesData(path) && ChecksumFiles.stemOf(path).equals(ChecksumFiles.stemOf(checksums)));
    }

    private SortedSet<String> withStemOf(String path) {
        String stem = ChecksumFiles.stemOf(path);
        return paths.subSet(stem + ".", stem + "/");
    }

    /** Its lists, the record of an extract, and the checksums of a file at which the search starts. */
    List<String> concerning(String start) {
        return Lists.join(forAll, Lists.filter(List.copyOf(withStemOf(start)), ChecksumFiles::isOfChecksums));
    }
}

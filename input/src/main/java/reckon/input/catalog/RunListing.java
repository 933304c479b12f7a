package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.format.AgreedFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.store.Glob;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;

/**
 * The one listing of a run's input, which all of its sources share. No store lists several folders at one instant, so it is
 * put together from the sources' searches: the first that covers a path settles whether the run has it, and in which version.
 */
final class RunListing {
    /** @param folders if it looks only into these */
    private record Search(
            Mounts mounts, List<Glob> globs, @Nullable Set<String> folders) {
        static Search of(SurveyRequest request) {
            List<String> folders = request.folders();
            return new Search(
                    Mounts.of(request.root()),
                    Glob.allOf(request.spec()),
                    folders == null ? null : Set.copyOf(folders));
        }

        boolean covers(String path) {
            return globs.stream()
                            .anyMatch(glob -> path.startsWith(glob.prefix())
                                    && glob.matches(path)
                                    && mounts.nameOf(glob.prefix()).equals(mounts.nameOf(path)))
                    && looksAt(path);
        }

        boolean mayMeet(Search other) {
            return globs.stream()
                    .map(Glob::prefix)
                    .anyMatch(own -> other.globs.stream()
                            .map(Glob::prefix)
                            .anyMatch(theirs -> own.startsWith(theirs) || theirs.startsWith(own)));
        }

        private boolean looksAt(String path) {
            int slash = path.lastIndexOf('/');
            return folders == null || folders.contains(path) || (slash > 0 && looksAt(path.substring(0, slash)));
        }
    }

    private final List<Search> searches = new ArrayList<>();
    private final NavigableMap<String, PinnedFile> files = new TreeMap<>();

    /** Most sources share no folder, so their files are sorted in only when a later search may meet them. */
    private final List<List<AgreedFile>> unsorted = new ArrayList<>();

    /** Whether this search would find a file of some path. */
    static Predicate<String> searchedBy(SurveyRequest request) {
        return Search.of(request)::covers;
    }

    /** Whether no earlier search can have come across a file of this one. */
    boolean isApart(SurveyRequest request) {
        return searches.stream().noneMatch(Search.of(request)::mayMeet);
    }

    /** The paths that the run has for a source, whose own search has found these. */
    Set<String> pathsOf(SurveyRequest request, Set<String> found) {
        Set<String> paths = new HashSet<>();
        settledFor(Search.of(request)).forEach(file -> paths.add(file.path()));
        for (String path : found) {
            if (files.containsKey(path) || searches.stream().noneMatch(earlier -> earlier.covers(path))) {
                paths.add(path);
            }
        }
        return paths;
    }

    /** Refuses a source that lacks one of the run's files, or has another version of it. */
    void add(SurveyRequest request, List<AgreedFile> found) {
        Search search = Search.of(request);
        if (!isApart(request)) {
            requireSettledFilesAmong(found, search);
        }
        searches.add(search);
        unsorted.add(found);
    }

    private void requireSettledFilesAmong(List<AgreedFile> found, Search search) {
        Map<String, PinnedFile> own = new HashMap<>();
        found.forEach(file -> own.put(file.file().path(), file.file()));
        settledFor(search).forEach(settled -> {
            PinnedFile now = own.get(settled.path());
            if (now == null
                    || now.bytes() != settled.bytes()
                    || !now.fingerprint().equals(settled.fingerprint())) {
                throw new ReckonException(
                        DATA,
                        settled.path()
                                + " has changed or gone while the run was admitted. Repeat the command when the input is complete.");
            }
        });
    }

    private Stream<PinnedFile> settledFor(Search search) {
        unsorted.forEach(found -> found.forEach(file -> files.put(file.file().path(), file.file())));
        unsorted.clear();
        return search.globs().stream()
                .map(Glob::prefix)
                .distinct()
                .flatMap(prefix -> files.subMap(prefix, prefix + Character.MAX_VALUE).values().stream())
                .filter(file -> search.covers(file.path()));
    }
}

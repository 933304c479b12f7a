package reckon.input.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.folders.KeyFolders;
import reckon.input.format.AgreedFile;
import reckon.input.store.Fingerprint;
import reckon.input.store.Glob;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;

/**
 * All that a pipeline's paths matched when it was admitted without a plan. Which of these files it reads is known only once it
 * is bound, since its filters may rule folders out. It is stored in the ledger.
 *
 * @param tables the metadata file of each Iceberg table, by what the pipeline names
 */
public record AdmittedListing(List<File> files, SortedMap<String, String> tables) {
    private static final String UNLISTED = "unlisted";
    private static final String ABSENT = "absent";

    /** @param times when its copies were written, where they can tell more than the fingerprint */
    public record File(String path, long bytes, String fingerprint, List<Long> times, List<String> holders) {
        static File of(AgreedFile found) {
            PinnedFile file = found.file();
            List<Long> times = file.bytes() > Fingerprint.WHOLE_BYTES ? found.times() : List.of();
            return new File(file.path(), file.bytes(), file.fingerprint(), times, file.holders());
        }

        /** It is unlike any file that can be read. */
        static File unreadable(String path) {
            return new File(path, -1, "", List.of(), List.of());
        }

        /** Only its checksum had come. The run never reads it, and is refused unless its filters rule out its folder. */
        static File absent(String path) {
            return new File(path, -1, ABSENT, List.of(), List.of());
        }

        private boolean wasAbsent() {
            return fingerprint.equals(ABSENT);
        }

        /** One source or machine may read what another cannot, but that does not complete a folder. */
        File or(File other) {
            boolean yields = other.fingerprint.equals(UNLISTED) || (bytes < 0 && !fingerprint.equals(UNLISTED));
            return yields && !other.wasAbsent() ? other : this;
        }

        /** It stands for all files of its folder, which are not known. */
        static File ofUnlistedFolder(String path) {
            return new File(path, -1, UNLISTED, List.of(), List.of());
        }

        public PinnedFile pinned() {
            return new PinnedFile(path, bytes, fingerprint, 0, 0, holders);
        }

        private boolean isLike(@Nullable File other) {
            return other != null && bytes == other.bytes && fingerprint.equals(other.fingerprint);
        }
    }

    public static ReckonException changed(String path) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                path
                        + " has changed or gone while the run waited for its turn. Repeat the command to bill the input as it is now.");
    }

    /** A path that only one of the two has, or that they have in two versions. */
    public Optional<String> differenceFrom(AdmittedListing other) {
        return Stream.concat(notIn(other), other.notIn(this)).findFirst();
    }

    private Stream<String> notIn(AdmittedListing other) {
        Map<String, File> theirs = byPath(other.files);
        return files.stream()
                .filter(file -> !file.wasAbsent() && !file.isLike(theirs.get(file.path)))
                .map(File::path);
    }

    NavigableSet<String> paths() {
        return new TreeSet<>(Lists.map(Lists.filter(files, file -> !file.wasAbsent()), File::path));
    }

    List<Unreadable> absentFrom(SourceSpec spec) {
        List<Glob> globs = spec instanceof SourceSpec.Files ? Glob.allOf(spec) : List.of();
        return files.stream()
                .filter(file -> file.wasAbsent() && globs.stream().anyMatch(glob -> glob.matches(file.path)))
                .map(file -> new Unreadable(
                        file.path,
                        ReckonException.Kind.DATA,
                        file.path
                                + " was missing when the run was admitted, though its checksum was there. Repeat the command when it has come.",
                        true,
                        false,
                        true))
                .toList();
    }

    /** @param searched whether a path would have been found */
    void requireUnchangedIn(List<AgreedFile> found, Predicate<String> searched) {
        Map<String, File> current = byPath(Lists.map(found, File::of));
        for (File file : Lists.filter(files, any -> !any.wasAbsent() && searched.test(any.path))) {
            if (file.fingerprint.equals(UNLISTED)) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        KeyFolders.folderOf(file.path)
                                + " could not be listed when the run was admitted. Repeat the command to bill the input as it is now.");
            }
            File now = current.get(file.path);
            if (now == null || !file.isLike(now) || !file.times.containsAll(now.times)) {
                throw changed(file.path);
            }
        }
    }

    private static Map<String, File> byPath(List<File> files) {
        Map<String, File> byPath = new HashMap<>();
        files.forEach(file -> byPath.put(file.path, file));
        return byPath;
    }
}

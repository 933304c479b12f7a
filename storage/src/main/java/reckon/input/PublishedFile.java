package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;

/**
 * A file of an earlier run, as that run's manifest describes it.
 *
 * @param key of the run
 * @param path where it lies in a warehouse that is a folder, and what {@code filename} shows
 */
public record PublishedFile(String key, String path, OutputFile written) {
    /** What every failure of this kind ends with. */
    public static String waysOn(String key) {
        return "Restore it from a backup. If the run is gone for good, `reckon retire %s --forget` goes on without its rows."
                .formatted(key);
    }

    /** Fails, naming the file, unless each is there in its size. */
    public static void confirm(String warehouse, List<PublishedFile> files) {
        Store store = Store.at(warehouse, true);
        var _ = Parallel.map(files, store.parallelism(), file -> file.entryIn(store));
    }

    Store.Entry entryIn(Store store) {
        Store.Entry entry =
                Failures.reading(written.location(), () -> store.find(this)).orElseThrow(() -> damaged("is missing"));
        if (entry.bytes() != written.bytes()) {
            throw damaged("has " + entry.bytes() + " bytes, and was published with " + written.bytes());
        }
        return entry;
    }

    /** The surveyed file for each of these, which may name one twice. */
    static List<AgreedFile> among(List<AgreedFile> surveyed, List<PublishedFile> files) {
        Map<String, AgreedFile> byPath =
                surveyed.stream().collect(Collectors.toMap(found -> found.file().path(), found -> found));
        return files.stream()
                .map(file -> file.checked(Objects.requireNonNull(byPath.get(file.path))))
                .toList();
    }

    private AgreedFile checked(AgreedFile found) {
        if (found.file().rows() != written.rows()) {
            throw damaged("has " + found.file().rows() + " rows, and was published with " + written.rows());
        }
        return found;
    }

    ReckonException damaged(String how) {
        return new ReckonException(
                DATA, "The file %s of run '%s' %s. %s".formatted(written.location(), key, how, waysOn(key)));
    }
}

package reckon.warehouse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * Looks for a run's files in the store. Their names are known, so each page of the listing can start at once, where
 * a plain listing learns from one page where the next begins. Only a file that no page shows is asked for by name.
 */
final class S3Confirmation {
    private static final int FILES_A_PAGE = 400;

    /** Room on a page for the files of attempts that lost. */
    private static final int SPARE_KEYS = 100;

    private S3Confirmation() {}

    static List<OutputFile> missing(S3Store store, S3Address folder, List<OutputFile> files) {
        List<Optional<FileVersion>> found = versionsOf(store, folder, files);
        return IntStream.range(0, files.size())
                .filter(i -> !hasSizeOf(files.get(i), found.get(i)))
                .mapToObj(files::get)
                .toList();
    }

    static List<Optional<FileVersion>> versionsOf(S3Store store, S3Address folder, List<OutputFile> files) {
        List<List<String>> pages = files.stream()
                .map(file -> S3Address.parse(file.location()).key())
                .sorted()
                .gather(Gatherers.windowFixed(FILES_A_PAGE))
                .toList();
        Map<String, Optional<FileVersion>> found = new HashMap<>();
        Requests.forEach(pages, keys -> store.listAfter(folder, justBefore(keys.getFirst()), keys.size() + SPARE_KEYS))
                .forEach(page ->
                        page.forEach(object -> found.put(object.address().toString(), Optional.of(versionOf(object)))));
        Function<OutputFile, Optional<FileVersion>> known =
                file -> found.getOrDefault(file.location(), Optional.empty());
        List<OutputFile> unseen = Lists.filter(files, file -> !hasSizeOf(file, known.apply(file)));
        Requests.forEach(unseen, file -> Map.entry(file.location(), store.head(S3Address.parse(file.location()))))
                .forEach(head -> found.put(head.getKey(), head.getValue().map(S3Confirmation::versionOf)));
        return Lists.map(files, known);
    }

    private static FileVersion versionOf(S3Store.Listed object) {
        return new FileVersion(object.bytes(), object.version());
    }

    private static boolean hasSizeOf(OutputFile file, Optional<FileVersion> found) {
        return found.filter(now -> now.bytes() == file.bytes()).isPresent();
    }

    private static String justBefore(String key) {
        return key.substring(0, key.length() - 1);
    }
}

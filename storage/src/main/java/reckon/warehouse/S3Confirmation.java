package reckon.warehouse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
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
        List<List<String>> pages = files.stream()
                .map(file -> S3Address.parse(file.location()).key())
                .sorted()
                .gather(Gatherers.windowFixed(FILES_A_PAGE))
                .toList();
        Map<String, Long> sizes = new HashMap<>();
        Requests.forEach(pages, keys -> store.listAfter(folder, justBefore(keys.getFirst()), keys.size() + SPARE_KEYS))
                .forEach(page ->
                        page.forEach(object -> sizes.put(object.address().toString(), object.bytes())));
        List<OutputFile> unseen = files.stream()
                .filter(file -> sizes.getOrDefault(file.location(), -1L) != file.bytes())
                .toList();
        return Requests.forEach(unseen, file -> Optional.of(file).filter(_ -> !exists(store, file))).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static boolean exists(S3Store store, OutputFile file) {
        return store.head(S3Address.parse(file.location()))
                .filter(object -> object.bytes() == file.bytes())
                .isPresent();
    }

    private static String justBefore(String key) {
        return key.substring(0, key.length() - 1);
    }
}

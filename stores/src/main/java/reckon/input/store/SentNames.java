package reckon.input.store;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds the paths for which the names in one list of checksums may stand. That is no guess at what is billed: a file that is
 * taken for a name must then have that name's checksum.
 */
final class SentNames {
    private static final Pattern ABSOLUTE = Pattern.compile("/|[A-Za-z]\\w*:/");
    private static final Pattern SIZE = Pattern.compile("^\\d+\\h+\\*?");

    private final String folder;
    private final String place;
    private final Set<String> found;

    /** What the sender has called the list's folder. */
    private final NavigableSet<String> sendersFolders = new TreeSet<>();

    private @Nullable Map<String, String> byComposedPath;

    /**
     * @param root where the paths start
     * @param folder the list's, with its slash
     */
    SentNames(String root, String folder, Set<String> found) {
        this.folder = folder;
        this.found = found;
        place = ("/" + root + "/" + folder).replaceAll("/+", "/");
        sendersFolders.add(place);
    }

    /** Returns whether the name is absolute. Those can be placed only once all have been learnt from. */
    boolean learnFrom(String name) {
        String whole = tidy(name);
        if (!ABSOLUTE.matcher(whole).lookingAt()) {
            return false;
        }
        endsOf(whole)
                .filter(end -> foundAs(folder + end).isPresent())
                .findFirst()
                .ifPresent(end -> sendersFolders.add(whole.substring(0, whole.length() - end.length())));
        return true;
    }

    /** The most literal first. A path that was found is given alone. */
    List<String> pathsOf(String name) {
        if (found.contains(folder + name)) {
            return List.of(folder + name);
        }
        SequencedSet<String> paths = new LinkedHashSet<>();
        String tidy = tidy(name);
        if (ABSOLUTE.matcher(tidy).lookingAt()) {
            endsOf(tidy)
                    .filter(end -> sendersFolders.contains(tidy.substring(0, tidy.length() - end.length())))
                    .findFirst()
                    .map(Stream::of)
                    .orElseGet(() -> endsOf(tidy))
                    .forEach(end -> paths.add(folder + end));
        } else {
            for (String spelling : List.of(tidy, SIZE.matcher(tidy).replaceFirst(""))) {
                Stream.ofNullable(FilenameUtils.normalize(folder + spelling, true))
                        .forEach(paths::add);
                // The list was made in a folder above its own.
                String below = spelling.replaceFirst("^\\./", "");
                endsOf(below)
                        .filter(end -> place.endsWith("/" + below.substring(0, below.length() - end.length())))
                        .forEach(end -> paths.add(folder + end));
            }
        }
        return Stream.concat(Stream.of(folder + name.replaceFirst("^\\./", "")), paths.stream())
                .flatMap(path -> foundAs(path).stream())
                .findFirst()
                .map(List::of)
                .orElseGet(() -> List.copyOf(paths));
    }

    private static String tidy(String name) {
        return name.strip().replace('\\', '/').replace("\0", "");
    }

    /** What follows each of its slashes, the longest first. */
    private static Stream<String> endsOf(String path) {
        List<String> ends = new ArrayList<>();
        for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
            if (!path.startsWith("/", slash + 1)) {
                ends.add(path.substring(slash + 1));
            }
        }
        return ends.stream();
    }

    /** macOS spells an umlaut as two characters. */
    private Optional<String> foundAs(String path) {
        if (found.contains(path)) {
            return Optional.of(path);
        }
        if (byComposedPath == null) {
            Map<String, String> paths = new HashMap<>();
            found.stream()
                    .filter(any -> any.chars().anyMatch(letter -> letter > Byte.MAX_VALUE))
                    .forEach(any -> paths.put(Normalizer.normalize(any, Normalizer.Form.NFC), any));
            byComposedPath = paths;
        }
        return Optional.ofNullable(byComposedPath.get(Normalizer.normalize(path, Normalizer.Form.NFC)));
    }
}

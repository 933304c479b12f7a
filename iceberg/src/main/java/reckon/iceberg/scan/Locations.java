package reckon.iceberg.scan;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;

/**
 * Turns the whole addresses in a table's metadata into paths under the run's input.
 *
 * @param written where the table's folder was when it was written
 * @param found its path now, with a slash at the end unless it is the input itself
 */
public record Locations(String root, String written, String found) {
    String pathOf(String location) {
        String home = plain(written + "/");
        if (!plain(location).startsWith(home)) {
            return under(root, location);
        }
        return Optional.of(found + plain(location).substring(home.length()))
                .filter(Locations::staysInside)
                .orElseThrow(() -> outside(root, location));
    }

    static String under(String root, String location) {
        return ifUnder(root, location).orElseThrow(() -> outside(root, location));
    }

    static Optional<String> ifUnder(String root, String location) {
        Mounts mounts = Mounts.of(root);
        String address = plain(location);
        for (String name : mounts.names()) {
            for (String place : spellingsOf(mounts.placeOf(name))) {
                String prefix = plain(place + "/");
                if (address.startsWith(prefix)) {
                    String path = Mounts.pathOf(name, address.substring(prefix.length()));
                    if (staysInside(path) && mounts.nameOf(path).equals(name)) {
                        return Optional.of(path);
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** An input may be a link to the folder that its tables name. */
    private static List<String> spellingsOf(String place) {
        try {
            return place.startsWith("/")
                    ? List.of(place, Path.of(place).toRealPath().toString())
                    : List.of(place);
        } catch (IOException readingWillTell) {
            return List.of(place);
        }
    }

    private static boolean staysInside(String path) {
        return !List.of(path.split("/")).contains("..");
    }

    private static ReckonException outside(String root, String location) {
        return new ReckonException(
                USAGE,
                "The table's file %s is not under the run's input, %s. Give an --input that holds all of the table."
                        .formatted(location, Mounts.of(root)));
    }

    /** With a slash at its end, or empty. */
    static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    /** Writers spell one place in several ways, and none of them escapes a character. */
    public static String plain(String location) {
        return location.replaceFirst("^s3[an]://", "s3://")
                .replaceFirst("^file:/+", "/")
                .replaceFirst("/+$", "/");
    }
}

package reckon.iceberg.scan;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import reckon.plan.ReckonException;

/**
 * Turns the whole addresses in a table's metadata into paths under the run's input.
 *
 * @param written where the table's folder was when it was written
 * @param found its path now, with a slash at the end unless it is the input itself
 */
record Locations(String root, String written, String found) {
    String pathOf(String location) {
        String home = plain(written + "/");
        return under(
                root,
                plain(location).startsWith(home)
                        ? root + "/" + found + plain(location).substring(home.length())
                        : location);
    }

    static String under(String root, String location) {
        String prefix = plain(root + "/");
        String address = plain(location);
        if (!address.startsWith(prefix)
                || List.of(address.substring(prefix.length()).split("/")).contains("..")) {
            throw new ReckonException(
                    USAGE,
                    "The table's file %s is not under the run's input, %s. Give an --input that holds all of the table."
                            .formatted(location, root));
        }
        return address.substring(prefix.length());
    }

    /** With a slash at its end, or empty. */
    static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    /** Writers spell one place in several ways, and none of them escapes a character. */
    private static String plain(String location) {
        return location.replaceFirst("^s3[an]://", "s3://")
                .replaceFirst("^file:/+", "/")
                .replaceFirst("/+$", "/");
    }
}

package reckon.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where the paths of a run lead. One that begins with a mount's name lies in its place, and any other under the input.
 *
 * <p>Requests and records carry it as one text, its {@link #root}. Without mounts and exclusions that is the input itself.
 *
 * @param places folders and {@code s3://} addresses, by name
 * @param excluded globs of the files that no listing finds
 */
public record Mounts(String input, SortedMap<String, String> places, List<String> excluded) {
    /** No path has one. */
    private static final String SEPARATOR = "\0";

    /** Stands where a mount has its name. None can have this one. */
    private static final String EXCLUDED = "*";

    /** The name of the input, beside those of the mounts. */
    public static final String INPUT = "";

    public static Mounts of(String root) {
        String[] parts = root.split(SEPARATOR, -1);
        SortedMap<String, String> places = new TreeMap<>();
        List<String> excluded = new ArrayList<>();
        for (int i = 1; i < parts.length; i += 2) {
            if (parts[i].equals(EXCLUDED)) {
                excluded.add(parts[i + 1]);
            } else {
                places.put(parts[i], parts[i + 1]);
            }
        }
        return new Mounts(parts[0], places, excluded);
    }

    public static void check(String name, String place) {
        if (!name.matches("[^./\\\\*?\\[=\\x00][^/\\\\*?\\[=\\x00]*") || name.equals("published")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "'%s' cannot be mounted. Give the name of one folder, without wildcards, = or a leading dot, and not `published`."
                            .formatted(name));
        }
        if (!place.matches("(/|s3://)[^\\x00]*")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the mount '" + name + "' must be an absolute path or an s3:// address");
        }
    }

    public String root() {
        StringBuilder root = new StringBuilder(input);
        places.forEach((name, place) ->
                root.append(SEPARATOR).append(name).append(SEPARATOR).append(place));
        excluded.forEach(glob -> root.append(SEPARATOR + EXCLUDED + SEPARATOR).append(glob));
        return root.toString();
    }

    /** {@link #INPUT}, and then the mounts. */
    public List<String> names() {
        return Lists.join(List.of(INPUT), places.keySet());
    }

    /** The mount that has the path, or {@link #INPUT}. */
    public String nameOf(String path) {
        int slash = path.indexOf('/');
        String first = slash < 0 ? path : path.substring(0, slash);
        return places.containsKey(first) ? first : INPUT;
    }

    public boolean has(String path) {
        return !nameOf(path).equals(INPUT);
    }

    public String placeOf(String path) {
        return places.getOrDefault(nameOf(path), input);
    }

    /** The path relative to its place. */
    public String within(String path) {
        return has(path) ? path.substring(Math.min(path.length(), nameOf(path).length() + 1)) : path;
    }

    /** The inverse of {@link #within}. */
    public static String pathOf(String name, String within) {
        return name.equals(INPUT) ? within : name + "/" + within;
    }

    @Override
    public String toString() {
        return input
                + (places.isEmpty() ? "" : " with the mounts " + places)
                + (excluded.isEmpty() ? "" : ", less what --exclude leaves out");
    }
}

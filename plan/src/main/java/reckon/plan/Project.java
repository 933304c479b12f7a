package reckon.plan;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Owns the keys and the series whose names begin with its own and a slash. Its SQL leaves that prefix out, and everything
 * else spells it. It is a stored format.
 *
 * @param inputRoots the folders and {@code s3://} prefixes that its tokens may read
 * @param revision rises with each change; 0 for one that is known only by its runs
 */
public record Project(String name, List<String> inputRoots, long revision) {
    /** In place of a project's name, for all that lies outside projects. */
    public static final String NONE = "";

    public static boolean isName(String name) {
        return name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");
    }

    public static void checkName(String name) {
        if (!isName(name)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A project's name has 1 to 64 letters, digits, _ and -, and begins with a letter or digit");
        }
    }

    /** The project that owns the key or the series, if there is one of that name. */
    public static String namedBy(String fullName) {
        return fullName.substring(0, Math.max(0, fullName.indexOf('/')));
    }

    public static String prefixOf(String project) {
        return project.isEmpty() ? "" : project + "/";
    }

    public static String fullName(String project, String shortName) {
        return prefixOf(project) + shortName;
    }

    /** As the project's SQL spells a key or a series of its own. */
    public static String shortName(String project, String fullName) {
        return fullName.substring(prefixOf(project).length());
    }

    /** @param byFullName with names of that project alone */
    public static <T> SortedMap<String, T> byShortName(String project, SortedMap<String, T> byFullName) {
        if (project.isEmpty()) {
            return byFullName;
        }
        SortedMap<String, T> renamed = new TreeMap<>();
        for (Map.Entry<String, T> each : byFullName.entrySet()) {
            renamed.put(shortName(project, each.getKey()), each.getValue());
        }
        return renamed;
    }

    /** For a sentence. */
    public static String describe(String project) {
        return project.isEmpty() ? "outside all projects" : "in the project " + project;
    }
}

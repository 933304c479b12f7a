package reckon.input.store;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.Wildcards;

/**
 * A path under the root with {@code *}, {@code ?}, {@code [..]} and {@code **}, as DuckDB matches them, or a folder. As in
 * Spark, no wildcard matches a hidden name: writers keep unfinished and abandoned files under those.
 */
public final class Glob {
    private static final int MAX_LENGTH = 4096;
    private static final int MAX_STARS = 16;

    /** At the start of a name. A folder such as {@code _day=1} is a key. */
    private static final Pattern HIDDEN = Pattern.compile("\\.|_[^/=]*(?:/|\\z)");

    /** Of those, the folders that hold no sender's rows. An underscore alone does not show that. */
    private static final Pattern NEVER_DATA = Pattern.compile("\\.|_(?:temporary|delta_log|spark_metadata)(?:/|\\z)");

    private static final Pattern SPELLED_HIDDEN = Pattern.compile("\\[?[._]");

    /** Notes, checksums and markers, which hold no rows. */
    private static final Pattern NO_DATA = Pattern.compile(
            "(?i)((^|/)(readme(\\.txt)?|success|done|(md5|sha\\d+)sums?(\\.txt)?)|\\.(md|crc|(md5|sha\\d+)(sum)?|done|ok)|_\\$folder\\$)\\z");

    private final String text;
    private final SourceSpec spec;

    /** The names before the first wildcard, with a slash between them. */
    private final String prefix;

    /** What the paths of its files start with. */
    private final String start;

    private final Pattern files;

    /** The same, if no underscore hid a name. That has none itself. */
    private final @Nullable Glob withUnderscores;

    private final Pattern hidden;
    private final List<Pattern> folders = new ArrayList<>();
    private final boolean isPlain;
    private final boolean anyDepth;
    private final boolean entersHiddenFolders;

    /** If it may match only some paths, those. */
    private final @Nullable NavigableSet<String> only;

    private final Predicate<String> excluded;

    /** As they are written, within the place that has its files. */
    private final List<String> exclusions;

    /** Its own {@link #start}, and those of the searches in the other folders to which its source is kept. */
    private final NavigableSet<String> starts;

    /** The paths of the exclusions that have no wildcard, and so must name something. */
    public static List<String> plainExclusionsOf(Mounts mounts) {
        return mounts.excluded().stream()
                .filter(text -> !Wildcards.in(text))
                .map(text -> String.join("/", namesOf(text)))
                .toList();
    }

    /** Those that begin in the place of this name, by their paths within it. */
    static List<String> exclusionsIn(Mounts mounts, String name) {
        return mounts.excluded().stream()
                .map(text -> String.join("/", namesOf(text)))
                .filter(path -> mounts.nameOf(path).equals(name))
                .map(mounts::within)
                .toList();
    }

    /** Whether a run leaves out the file at a path, or a folder above it. */
    public static Predicate<String> excludedBy(Mounts mounts) {
        if (mounts.excluded().isEmpty()) {
            return _ -> false;
        }
        // Most name one file, and there may be a thousand.
        List<String> texts = new ArrayList<>(mounts.excluded());
        // Brackets may be part of a name, as in a[1].csv.
        mounts.excluded().stream()
                .filter(text -> text.contains("["))
                .forEach(text -> texts.add(text.replace("[", "[[]")));
        List<Glob> globs = allOf(new SourceSpec.Files(Format.PARQUET, texts, new TreeMap<>()));
        return path -> globs.stream().anyMatch(glob -> path.startsWith(glob.prefix) && glob.matchesOrHolds(path));
    }

    private boolean matchesOrHolds(String path) {
        Matcher matcher = files.matcher(path);
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
            if (matcher.region(0, end).matches()) {
                return true;
            }
        }
        return false;
    }

    public static List<Glob> allOf(SourceSpec spec, NavigableSet<String> only) {
        return Lists.map(allOf(spec), glob -> new Glob(glob, glob.start, glob.starts, only, glob.excluded, List.of()));
    }

    public static List<Glob> allOf(SourceSpec spec) {
        return spec.globs().stream().map(text -> new Glob(text, spec, true)).toList();
    }

    /** For each of these folders, which lie below its {@link #prefix}, only its files there. One may be a file that it {@link #skipsForItsName}. */
    public List<Glob> within(List<String> some) {
        NavigableSet<String> all = new TreeSet<>(Lists.map(some, path -> skipsForItsName(path) ? path : path + "/"));
        return Lists.map(List.copyOf(all), own -> new Glob(this, own, all, only, excluded, exclusions));
    }

    /** The same files, by their paths within the place that has them. */
    Glob in(Mounts mounts) {
        Predicate<String> left = excludedBy(mounts);
        String name = mounts.nameOf(prefix);
        List<String> own = exclusionsIn(mounts, name);
        if (!mounts.has(prefix)) {
            return new Glob(this, start, starts, only, left, own);
        }
        String rest = mounts.within(String.join("/", namesOf(text)));
        NavigableSet<String> inside = only == null
                ? null
                : new TreeSet<>(below(only, name).stream().map(mounts::within).toList());
        return new Glob(
                new Glob(rest.isEmpty() ? "." : rest, spec, true),
                mounts.within(start),
                new TreeSet<>(starts.stream().map(mounts::within).toList()),
                inside,
                path -> left.test(Mounts.pathOf(name, path)),
                own);
    }

    private static SortedSet<String> below(NavigableSet<String> paths, String folder) {
        return paths.subSet(folder + "/", folder + (char) ('/' + 1));
    }

    private Glob(
            Glob whole,
            String start,
            NavigableSet<String> starts,
            @Nullable NavigableSet<String> only,
            Predicate<String> excluded,
            List<String> exclusions) {
        this.starts = starts;
        this.exclusions = exclusions;
        hidden = whole.hidden;
        this.excluded = excluded;
        this.start = start;
        this.only = only;
        text = whole.text;
        spec = whole.spec;
        prefix = whole.prefix;
        files = whole.files;
        withUnderscores = whole.withUnderscores;
        folders.addAll(whole.folders);
        isPlain = whole.isPlain;
        anyDepth = whole.anyDepth;
        entersHiddenFolders = whole.entersHiddenFolders;
    }

    private Glob(String text, SourceSpec spec, boolean hidesUnderscores) {
        hidden = hidesUnderscores ? HIDDEN : NEVER_DATA;
        exclusions = List.of();
        this.text = text;
        this.spec = spec;
        only = null;
        excluded = _ -> false;
        List<String> names = namesOf(text);
        int plain = (int) names.stream().takeWhile(name -> !Wildcards.in(name)).count();
        prefix = String.join("/", names.subList(0, plain));
        start = prefix;
        starts = new TreeSet<>(List.of(prefix));
        isPlain = plain == names.size();
        anyDepth = names.contains("**") || isPlain;
        String visible = "(?!" + hidden + ")";
        String anyFolders = "(?:" + visible + "[^/]*/)*";
        String visibleFile = hidesUnderscores ? "(?![._])" : "(?!\\.)";
        String anyFile = anyFolders + visibleFile + "[^/]+";
        StringBuilder regex = new StringBuilder();
        for (int i = 0; i < names.size(); i++) {
            boolean last = i == names.size() - 1;
            if (names.get(i).equals("**")) {
                regex.append(last ? anyFile : anyFolders);
            } else {
                String name = (spellsHidden(names.get(i)) ? "" : last ? visibleFile : visible)
                        + Wildcards.regexOf(names.get(i), "[^/]");
                regex.append(name).append(last ? "" : "/");
                if ((!last || isPlain) && folders.size() == i) {
                    folders.add(compile(name));
                }
            }
        }
        if (isPlain) {
            regex.append(names.isEmpty() ? anyFile : "(?:/" + anyFile + ")?");
        }
        files = compile(regex.toString());
        withUnderscores = hidesUnderscores ? new Glob(text, spec, false) : null;
        entersHiddenFolders = names.stream().skip(folders.size()).anyMatch(Glob::spellsHidden);
    }

    private static boolean spellsHidden(String name) {
        return SPELLED_HIDDEN.matcher(name).lookingAt();
    }

    /** Makes DuckDB read exactly this file, whatever characters its name has. */
    public static String escape(String path) {
        return path.replaceAll("[*?\\[]", "[$0]");
    }

    public String prefix() {
        return prefix;
    }

    String start() {
        return start;
    }

    /** Whether it can match files in folders below its prefix. A name with the ending of a file is taken for one. */
    public boolean reachesFolders() {
        return isPlain
                ? !namesData(prefix) && !format().hasEnding(prefix)
                : anyDepth || folders.size() > (prefix.isEmpty() ? 0 : prefix.split("/").length);
    }

    public boolean matches(String path) {
        return matchesUnlessExcluded(path) && !excluded.test(path);
    }

    boolean matchesUnlessExcluded(String path) {
        return (only == null || only.contains(path))
                && files.matcher(path).matches()
                && !(isForeign(path) && NO_DATA.matcher(path).find());
    }

    boolean excludes(String path) {
        return excluded.test(path);
    }

    List<String> exclusions() {
        return exclusions;
    }

    /** Those without a wildcard that name this file, or a folder above it. */
    List<String> plainExclusionsOf(String path) {
        return Lists.filter(exclusions, name -> isOrHolds(name, path) && !Wildcards.in(name));
    }

    public static boolean isOrHolds(String name, String path) {
        return path.startsWith(name) && (path.length() == name.length() || path.charAt(name.length()) == '/');
    }

    /**
     * Whether no search of its source looks at a file that a list names, and this is the first of those that read the list.
     *
     * @param list its path
     */
    boolean answersFor(String file, String list) {
        String nearest = starts.floor(file);
        return (nearest == null || !file.startsWith(nearest)) && start.equals(starts.ceiling(Leftovers.folderOf(list)));
    }

    /** Whether it would take this file for data, were it not for an underscore with which its name or a folder's starts. */
    boolean skipsForItsName(String path) {
        return withUnderscores != null
                && (namesData(path) || hasEndingOf(path))
                && !isForeign(path)
                && withUnderscores.files.matcher(path).matches()
                && !files.matcher(path).matches()
                && !excluded.test(path);
    }

    /** Whether a file somewhere in this folder could be one that it {@link #skipsForItsName}, though none could match. */
    boolean maySkipIn(String folder) {
        return withUnderscores != null
                && only == null
                && (folder.startsWith("_") || folder.contains("/_"))
                && withUnderscores.mayMatchIn(folder)
                && !mayMatchIn(folder)
                && !excluded.test(folder);
    }

    /** Whether a listed file only tells of the others, by a name such as {@code _DONE} or {@code README}. */
    public static boolean namesAMarker(String path, List<Glob> globs) {
        String name = Leftovers.nameOf(path);
        return NO_DATA.matcher(path).find()
                || ((name.startsWith("_") || name.startsWith("."))
                        && !namesData(path)
                        && globs.stream().noneMatch(glob -> glob.hasEndingOf(path)));
    }

    /** The usual one of its files, with its dot. */
    String ending() {
        String name = Leftovers.nameOf(text);
        int dot = name.indexOf('.', name.lastIndexOf('*') + 1);
        return isPlain || dot < 0 ? "." + format().name().toLowerCase(Locale.ROOT) : name.substring(dot);
    }

    boolean hasEndingOf(String path) {
        int dot = path.lastIndexOf('.');
        return format().hasEnding(path) || (dot > path.lastIndexOf('/') && text.endsWith(path.substring(dot)));
    }

    /** @param folder with its slash, or empty for the root */
    boolean searches(String folder) {
        return folder.isEmpty()
                ? prefix.isEmpty()
                : folder.startsWith(start) && mayMatchIn(folder.substring(0, folder.length() - 1));
    }

    /** Whether an earlier listing has settled its files, and judged what lay beside them. */
    boolean isSettled() {
        return only != null;
    }

    /** Whether only its letter case, a packer's ending or a folder in the place of a file keeps a path from matching. */
    public boolean nearlyMatches(String path) {
        Pattern anyCase = Pattern.compile(
                files.pattern() + "(?:(?:/.*)?/[^._/][^/]*)?", files.flags() | Pattern.CASE_INSENSITIVE);
        return !isPlain
                && !matches(path)
                && !NO_DATA.matcher(path).find()
                && Stream.of(path, unpacked(path)).anyMatch(anyCase.asMatchPredicate());
    }

    /** Whether it is of any format by its ending. A plain .json is as often a manifest or a marker. */
    public static boolean namesData(String path) {
        return !path.toLowerCase(Locale.ROOT).endsWith(".json")
                && Format.all().stream().anyMatch(format -> format.hasEnding(path));
    }

    /** Whether a file that this path takes in as a folder has the name of another format. */
    boolean isForeign(String path) {
        return isPlain && !path.equals(prefix) && !spec.format().hasEnding(path);
    }

    Format format() {
        return spec.format();
    }

    /** For a folder: a glob for its files with the usual extension. */
    String explicit() {
        return (prefix.isEmpty() ? "" : prefix + "/") + "**/*."
                + format().name().toLowerCase(Locale.ROOT);
    }

    /** Whether a file somewhere in this folder could match. */
    boolean mayMatchIn(String folder) {
        String[] names = folder.split("/");
        for (int i = 0; i < names.length; i++) {
            boolean open = i < folders.size()
                    ? folders.get(i).matcher(names[i]).matches()
                    : anyDepth
                            && (entersHiddenFolders || !hidden.matcher(names[i]).lookingAt());
            if (!open) {
                return false;
            }
        }
        return only == null || !below(only, folder).isEmpty();
    }

    public static List<String> namesOf(String text) {
        List<String> names = new ArrayList<>(List.of(text.split("/")));
        if (text.isEmpty()
                || text.startsWith("/")
                || text.contains("://")
                || names.contains("..")
                || text.contains("\0")) {
            throw new ReckonException(
                    USAGE, "The path '" + text + "' is outside the run's input. Paths are relative to --input.");
        }
        if (text.length() > MAX_LENGTH || text.chars().filter(c -> c == '*').count() > MAX_STARS) {
            throw new ReckonException(
                    USAGE, "A path may have at most " + MAX_LENGTH + " characters and " + MAX_STARS + " stars.");
        }
        names.removeIf(name -> name.isEmpty() || name.equals("."));
        return names;
    }

    private Pattern compile(String regex) {
        try {
            return Pattern.compile(regex, Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new ReckonException(USAGE, "The path '" + text + "' is no valid glob: " + e.getDescription(), e);
        }
    }

    @Override
    public String toString() {
        return text;
    }

    /** Without the ending of a packer. */
    public static String unpacked(String path) {
        int dot = path.lastIndexOf('.');
        String ending = path.substring(dot + 1);
        return dot >= 0 && (ending.equalsIgnoreCase("gz") || ending.equalsIgnoreCase("zst"))
                ? path.substring(0, dot)
                : path;
    }
}

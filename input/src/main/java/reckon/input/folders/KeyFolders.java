package reckon.input.folders;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.format.FolderKeys;
import reckon.input.site.InputSite;
import reckon.input.store.Glob;
import reckon.input.store.Store.Level;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.SourceSpec;

/** The folders named {@code key=value} of one source, which are looked into one level at a time. */
public final class KeyFolders {
    private static final int AT_ONCE = 16;

    /** Beyond this many, listing all that they hold is as quick as another level. */
    private static final int MOST_LOOKED_INTO = 256;

    private static final int MOST_LEVELS = 8;

    private final InputSite site;
    private final String root;
    private final SourceSpec spec;
    private final Glob glob;
    private final BooleanSupplier runExists;
    private final @Nullable NavigableSet<String> listed;
    private final Map<String, Level> levels = new ConcurrentHashMap<>();

    /**
     * @param spec one that {@link #mayHave} such folders
     * @param listed if it is settled which files there are, their paths
     */
    public KeyFolders(
            InputSite site,
            String root,
            SourceSpec spec,
            @Nullable NavigableSet<String> listed,
            BooleanSupplier runExists) {
        this.runExists = runExists;
        this.listed = listed;
        this.site = site;
        this.root = root;
        this.spec = spec;
        this.glob = Glob.allOf(spec).getFirst();
    }

    /** Not if the files that no row is wanted of would still decide its columns, their types or the rejected rows. */
    public static boolean mayHave(SourceSpec spec) {
        Set<String> options = spec.options().keySet();
        return spec instanceof SourceSpec.Files
                && spec.globs().size() == 1
                && !options.contains("union_by_name")
                && !options.contains("store_rejects")
                && (!spec.format().isText() || options.contains("columns"))
                && Glob.allOf(spec).getFirst().reachesFolders();
    }

    /**
     * A file each of a few folders, which are only listed when they are reached. They start with the last, which most likely has
     * the newest columns, and go back to the first in growing steps. Empty if the source has no such folders.
     */
    public Stream<String> examples() {
        List<String> folders = levelOf(glob.prefix()).folders().reversed();
        return IntStream.iterate(0, back -> back < folders.size(), KeyFolders::nextStep)
                .mapToObj(back -> folders.subList(back, Math.min(nextStep(back), folders.size())))
                .flatMap(step -> step.stream()
                        .flatMap(folder -> fileIn(folder, MOST_LEVELS).stream())
                        .limit(1));
    }

    private static int nextStep(int back) {
        return back + 1 + back / 2;
    }

    /** By each value of a key, the outermost folders that give it. Only the folders above these are listed. */
    public Map<String, List<String>> byValueOf(String key) {
        Map<String, List<String>> found = new TreeMap<>();
        List<String> level = List.of(glob.prefix());
        for (int depth = 0; depth <= MOST_LEVELS && !level.isEmpty(); depth++) {
            List<String> above = new ArrayList<>();
            for (String folder : level) {
                String value = keysOf(folder).get(key);
                (value == null ? above : found.computeIfAbsent(value, _ -> new ArrayList<>())).add(folder);
            }
            level = Parallel.map(above, AT_ONCE, folder -> examined(folder, key)).stream()
                    .flatMap(each -> each.inner().stream())
                    .toList();
        }
        return found;
    }

    /** Whether any of some folders of a key has a file. One that cannot be read matters only if no other has. */
    public boolean haveFile(List<String> folders, String key) {
        return haveFile(folders, this::levelOf, MOST_LEVELS)
                || haveFile(folders, folder -> examined(folder, key), MOST_LEVELS);
    }

    private static boolean haveFile(List<String> folders, Function<String, Level> look, int depth) {
        return depth > 0
                && folders.stream()
                        .map(look)
                        .anyMatch(level -> level.file() != null || haveFile(level.inner(), look, depth - 1));
    }

    /** A run that exists has its types already, and no folder that it does not read may fail it now. */
    private Level examined(String folder, String key) {
        Level level = levelOf(folder);
        UncheckedIOException failure = level.failure();
        if (failure == null || runExists.getAsBoolean()) {
            return level;
        }
        throw new ReckonException(
                failure.getCause() instanceof AccessDeniedException ? Kind.DATA : Kind.TRANSIENT,
                "Cannot read the folder '%s', which has a say in the type of the key %s: %s. Make it readable, or declare the key with hive_types."
                        .formatted(folder, key, failure.getCause()),
                failure);
    }

    private Optional<String> fileIn(String folder, int depth) {
        Level level = levelOf(folder);
        return level.folders().isEmpty() || depth == 1
                ? Optional.ofNullable(level.file())
                : level.folders().reversed().stream()
                        .flatMap(inner -> fileIn(inner, depth - 1).stream())
                        .findFirst();
    }

    public boolean matches(String path) {
        return glob.matches(path);
    }

    /**
     * The folders that are left once some have been ruled out, with what an underscore hides beside them, which their listing
     * must judge. So must it a list or a {@code _temporary} in a folder of which nothing else is left. Empty if none has been ruled out.
     *
     * @param keys those that the choice looks at
     * @param choice is given the folders of one level, and returns those that may hold a wanted row
     * @param needed files whose folders stay whatever it says
     */
    public Optional<List<String>> narrowed(
            Set<String> keys, UnaryOperator<List<String>> choice, Collection<String> needed) {
        Set<String> staying = foldersAbove(needed);
        List<String> kept = new ArrayList<>();
        List<String> signs = new ArrayList<>();
        boolean isNarrower = false;
        List<String> open = List.of(glob.prefix());
        while (!open.isEmpty() && open.size() <= MOST_LOOKED_INTO) {
            var _ = Parallel.map(open, AT_ONCE, this::levelOf);
            List<String> inner = new ArrayList<>();
            for (String folder : open) {
                List<String> own = levelOf(folder).folders();
                inner.addAll(own);
                kept.addAll(own.isEmpty() ? List.of(folder) : levelOf(folder).hidden());
                signs.addAll(own.isEmpty() ? List.of() : levelOf(folder).signs());
            }
            Set<String> chosen = Set.copyOf(choice.apply(inner));
            List<String> left = Lists.filter(inner, folder -> chosen.contains(folder) || staying.contains(folder));
            isNarrower |= left.size() < inner.size();
            kept.addAll(Lists.filter(left, folder -> keysOf(folder).keySet().containsAll(keys)));
            open = Lists.filter(left, folder -> !keysOf(folder).keySet().containsAll(keys));
        }
        kept.addAll(open);
        if (!kept.isEmpty()) {
            Set<String> searched = foldersAbove(kept);
            kept.addAll(Lists.filter(signs, sign -> sign.contains("/") && !searched.contains(folderOf(sign))));
        }
        return isNarrower ? Optional.of(kept.stream().sorted().toList()) : Optional.empty();
    }

    private static Set<String> foldersAbove(Collection<String> paths) {
        Set<String> folders = new HashSet<>();
        for (String path : paths) {
            for (int slash = path.indexOf('/'); slash > 0; slash = path.indexOf('/', slash + 1)) {
                folders.add(path.substring(0, slash));
            }
        }
        return folders;
    }

    public static String folderOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    /** The keys of all that a folder holds. */
    public static SortedMap<String, String> keysOf(String folder) {
        return FolderKeys.keysOf(folder + "/file");
    }

    private Level levelOf(String folder) {
        Level known = levels.get(folder);
        if (known == null) {
            levels.put(folder, listed == null ? site.levelOf(root, spec, folder) : levelAmong(listed, folder));
        }
        return Objects.requireNonNull(levels.get(folder));
    }

    private Level levelAmong(NavigableSet<String> paths, String folder) {
        String start = folder.isEmpty() ? "" : folder + "/";
        Set<String> inner = new TreeSet<>();
        for (String path : paths.subSet(start, start + Character.MAX_VALUE)) {
            if (glob.matches(path)) {
                int slash = path.indexOf('/', start.length());
                if (slash < 0) {
                    return new Level(List.of(), path, false);
                }
                inner.add(path.substring(0, slash));
            }
        }
        return new Level(
                List.copyOf(inner), null, site.levelOf(root, spec, folder).hasLink());
    }
}

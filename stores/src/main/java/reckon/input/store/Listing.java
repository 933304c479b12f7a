package reckon.input.store;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** The files that one glob finds in a store, unless reading just those would give a wrong table. */
final class Listing {
    private static final int MAX_NAMED = 5;

    /** Only its log says which files of such a table are current, and which of their rows are deleted. */
    private record TableFormat(String name, String log, Pattern entry, String wayOn) {
        TableFormat(String name, String log, Pattern entry) {
            this(name, log, entry, "Export the table to plain Parquet files in another folder.");
        }
    }

    /** Its partitions have any names, as {@code 2027/01/04}. */
    private static final TableFormat HUDI = new TableFormat("a Hudi table", ".hoodie/", Pattern.compile(""));

    /** The one that writes CSV too. */
    private static final TableFormat SPARK_STREAM =
            new TableFormat("the output of a Spark stream", "_spark_metadata/", Pattern.compile(""));

    private static final List<TableFormat> TABLE_FORMATS = List.of(
            new TableFormat("a Delta table", "_delta_log/", Pattern.compile("")),
            new TableFormat(
                    "an Iceberg table",
                    "metadata/",
                    Pattern.compile("\\.metadata\\.json|^version-hint\\.text"),
                    "Read it with iceberg_scan."),
            HUDI,
            new TableFormat("a Paimon table", "snapshot/", Pattern.compile("^snapshot-\\d+$")),
            SPARK_STREAM);

    /** What such tables call the folders between their own and their files. */
    private static final Pattern INSIDE_A_TABLE = Pattern.compile("[^=]+=.*|data|bucket-\\d+");

    static final String UP = "../";

    private final Glob glob;
    private final String root;
    private final FoundFiles count;
    private final Leftovers leftovers;
    private final ChecksumFiles checksums;

    /** Paths that can tell of the glob's files, and that its search does not come across. */
    private final List<String> outside;

    private final NavigableMap<String, Store.Entry> found = new TreeMap<>();
    private final Set<String> logs = ConcurrentHashMap.newKeySet();

    /** @param root where the store's paths start */
    Listing(Store store, Glob glob, String root, FoundFiles count) {
        this.count = count;
        this.leftovers = new Leftovers(store, glob, root, count);
        this.checksums = new ChecksumFiles(store, glob, root, count);
        this.root = root;
        this.glob = glob;
        outside = leftovers.outside();
    }

    String root() {
        return root;
    }

    String prefix() {
        return glob.start();
    }

    List<String> foldersAbove() {
        return checksums.foldersAbove();
    }

    /** For a store that lists all objects with a prefix. Any thread may call it. */
    void offer(Store.Entry entry) {
        notice(entry.path());
        if (entry.path().startsWith(prefix())) {
            pass(entry.path());
            if (glob.matches(entry.path()) && !entry.path().endsWith("/")) {
                add(entry);
            }
        }
    }

    synchronized void add(Store.Entry entry) {
        count.add(entry.path(), glob);
        found.put(entry.path(), entry);
    }

    /** Is told of every name that the search comes across, whether it matches or not. */
    synchronized void pass(String path) {
        leftovers.notice(path);
        checksums.notice(path);
    }

    /** Takes note of a path if it belongs to a table's log or is {@link #outside}. A folder's ends in a slash. Any thread may call it. */
    void notice(String path) {
        for (String start : outside) {
            if (path.startsWith(start)) {
                pass(path);
            }
        }
        for (TableFormat format : TABLE_FORMATS) {
            int at = path.lastIndexOf(format.log());
            int end = at + format.log().length();
            if (at >= 0
                    && (at == 0 || path.charAt(at - 1) == '/')
                    && format.entry().matcher(path.substring(end)).find()) {
                logs.add(path.substring(0, end));
            }
        }
    }

    /**
     * @param explore sees to it that a file, or what a folder holds, has been {@link #notice noticed}
     * @param above gives each of the {@link #foldersAbove}
     * @param threads how many may call it at once
     */
    SortedMap<String, Store.Entry> checked(
            Consumer<String> explore,
            Function<String, FolderAbove> above,
            int threads,
            Consumer<Unreadable> onForeign) {
        found.values().removeIf(this::marksFolder);
        List<Runnable> looks = Lists.join(
                Lists.map(outside, path -> () -> explore.accept(path)),
                Lists.map(
                        foldersAbove(),
                        folder -> () -> above.apply(folder).concerning(prefix()).forEach(this::pass)));
        Parallel.inSlices(looks, threads, 1, some -> some.forEach(Runnable::run));
        checksums.addTo(found);
        if (!glob.isSettled()) {
            checksums.reportUnclear(onForeign);
        }
        // A file that is named in full is the user's own choice.
        if (!found.containsKey(glob.prefix()) && !glob.isSettled()) {
            refuseTables(explore, threads);
            leftovers.refuseAmong(found.keySet());
            leftovers.reportLacking(found.values(), onForeign);
            checksums.reportMissing(found, onForeign);
        }
        found.values()
                .removeIf(entry -> !entry.origin().target().isEmpty()
                        && glob.excludes(entry.origin().target()));
        List<String> others = found.keySet().stream().filter(glob::isForeign).toList();
        if (!others.isEmpty()) {
            String named = String.join(", ", others.subList(0, Math.min(others.size(), MAX_NAMED)))
                    + (others.size() > MAX_NAMED ? " and " + (others.size() - MAX_NAMED) + " more" : "");
            String refusal = "The folder '" + glob + "' also holds " + named + ", which by name is no " + glob.format()
                    + " file. Move it away, start its name with _, or choose files with a glob such as '"
                    + glob.explicit() + "'.";
            onForeign.accept(new Unreadable(others.getFirst(), DATA, refusal, false, false));
            found.keySet().removeIf(glob::isForeign);
        }
        return found;
    }

    /** An object store has no folders, so tools write an empty object for each. */
    private boolean marksFolder(Store.Entry entry) {
        String path = entry.path();
        return entry.bytes() == 0
                && (path.endsWith("_$folder$")
                        || !found.subMap(path + "/", path + (char) ('/' + 1)).isEmpty());
    }

    private void refuseTables(Consumer<String> explore, int threads) {
        SortedSet<String> folders = new TreeSet<>(List.of("", glob.prefix().isEmpty() ? "" : glob.prefix() + "/"));
        String up = UP;
        for (String name : List.of(root.split("/")).reversed()) {
            if (!INSIDE_A_TABLE.matcher(name).matches()) {
                break;
            }
            folders.add(up);
            up += UP;
        }
        for (String path : found.values().stream()
                .flatMap(entry -> Stream.of(entry.path(), entry.origin().target()))
                .toList()) {
            int slash = path.lastIndexOf('/');
            for (; slash > 0; slash = path.lastIndexOf('/', slash - 1)) {
                folders.add(path.substring(0, slash + 1));
            }
        }
        List<TableFormat> formats = glob.format().isText() ? List.of(SPARK_STREAM) : TABLE_FORMATS;
        Parallel.map(
                        formats,
                        threads,
                        format -> refusalOf(format, format.equals(HUDI) ? withFoldersAbove(folders) : folders, explore))
                .stream()
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(refusal -> {
                    throw new ReckonException(DATA, refusal);
                });
    }

    private SortedSet<String> withFoldersAbove(SortedSet<String> folders) {
        SortedSet<String> all = new TreeSet<>(folders);
        long levels = Stream.of(root.split("/")).filter(name -> !name.isEmpty()).count();
        IntStream.rangeClosed(1, (int) levels).forEach(level -> all.add(UP.repeat(level)));
        return all;
    }

    private Optional<String> refusalOf(TableFormat format, SortedSet<String> folders, Consumer<String> explore) {
        folders.forEach(folder -> explore.accept(folder + format.log()));
        return folders.stream()
                .filter(folder -> logs.contains(folder + format.log()))
                .findFirst()
                .map(folder -> "'" + glob + "' reads from " + format.name() + ", as " + folder + format.log()
                        + " shows. Its folder also holds removed and uncommitted rows, which Reckon cannot tell from"
                        + " the current ones. " + format.wayOn());
    }
}

package reckon.input.store;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Refuses files that their writer does not count, in the layouts that have no folder with a log, and deliveries that are not all there. */
final class Leftovers {
    /** Databricks opens a write with the first, and names the files that it added and removed in the second. */
    private static final Pattern MARK = Pattern.compile("(?:^|/)_(?:started|committed)_(?:vacuum)?\\d+\\z");

    private static final Pattern WRITE_ID = Pattern.compile("-tid-(\\d+)-[^/]*\\z");

    /** Hive pads the numbers of its writes to seven digits. Impala does not, and names each twice. */
    private static final Pattern TRANSACTION = Pattern.compile(
            "/((?:base_\\d{7}|(?:delete_)?delta_(?:\\d{7}_\\d{7}|(\\d{1,6})_\\2))(?:_\\d{4})?(?:_v\\d+)?)(?=/|\\z)");

    private static final Pattern DUCKLAKE =
            Pattern.compile("(?:^|/)ducklake-[-\\p{XDigit}]{36}(?:-delete)?\\.parquet\\z");

    /** Spark and Hadoop write there, move the parts up, and then put {@code _SUCCESS} beside them. */
    private static final Pattern TEMPORARY = Pattern.compile("(?<=^|/)_temporary(?:/|\\z)");

    private record Commit(String mark, Set<String> added, Set<String> removed) {}

    private final Store store;
    private final Glob glob;
    private final SortedSet<String> skipped = new TreeSet<>();
    private final SortedSet<String> begun = new TreeSet<>();
    private final Set<String> finished = new HashSet<>();
    private final String root;
    private final FoundFiles count;

    /** The folders in whose key folders the search starts. A writer of partitions keeps its marks at the top. */
    private final List<String> tops = new ArrayList<>();

    private final SortedSet<String> marks = new TreeSet<>();

    /** By the whole path of a table or partition, one of its transactions. */
    private final SortedMap<String, String> transactions = new TreeMap<>();

    /** @param root where the store's paths start */
    Leftovers(Store store, Glob glob, String root, FoundFiles count) {
        this.count = count;
        this.glob = glob;
        this.store = store;
        this.root = "/" + root + "/";
        String folder = glob.start().replaceFirst("(?<=[^/])\\z", "/");
        for (String name : List.of((root + "/" + folder).split("/+")).reversed()) {
            boolean isSign =
                    tops.isEmpty() && isTemporary(name) && !glob.start().equals(glob.prefix());
            if (!name.contains("=") && !isSign) {
                break;
            }
            folder = folder.isEmpty() || folder.startsWith(Listing.UP) ? folder + Listing.UP : folderOf(folder);
            tops.add(folder);
        }
    }

    static boolean isTemporary(String folder) {
        return nameOf(folder).equals("_temporary");
    }

    /** What it must be told of, though the search does not come across it. */
    List<String> outside() {
        return tops.stream()
                .flatMap(top -> Stream.of(top + "_temporary/", top + "_SUCCESS"))
                .toList();
    }

    /** Must see every name in the folders of the files that are read. */
    void notice(String path) {
        if (path.contains("ed_") && MARK.matcher(path).find()) {
            marks.add(path);
        }
        if (path.startsWith("_") || path.contains("/_")) {
            noticeHidden(path);
        }
        String whole = root + path;
        if (whole.contains("base_") || whole.contains("delta_")) {
            Matcher transaction = TRANSACTION.matcher(whole);
            if (transaction.find()) {
                transactions.putIfAbsent(whole.substring(0, transaction.start(1)), transaction.group(1));
            }
        }
    }

    private void noticeHidden(String path) {
        Matcher temporary = TEMPORARY.matcher(path);
        if (temporary.find()) {
            begun.add(path.substring(0, temporary.start()));
        } else if (nameOf(path).equals("_SUCCESS")) {
            finished.add(folderOf(path));
        } else if (glob.skipsForItsName(path)) {
            count.add(path, glob);
            skipped.add(path);
        }
    }

    /** Each report has the path of its evidence, which is none of the glob's files. It is void if another glob of the source reads that path. */
    void reportLacking(Collection<Store.Entry> read, Consumer<Unreadable> onLacking) {
        read.forEach(file -> skipped.remove(file.origin().target()));
        BiConsumer<String, String> report =
                (path, text) -> onLacking.accept(new Unreadable(path, DATA, text, true, false));
        for (String folder : begun) {
            if (!finished.contains(folder)
                    && !glob.excludes(folder)
                    && (glob.searches(folder) || tops.contains(folder))) {
                report.accept(
                        folder + "_temporary",
                        folder + "_temporary has no _SUCCESS beside it, so its writer has not finished."
                                + " Wait for the writer. If it has failed, delete _temporary and deliver all files again.");
            }
        }
        for (Optional<Store.Entry> found : Parallel.map(
                List.copyOf(skipped), store.parallelism(), file -> Failures.reading(file, () -> store.find(file)))) {
            found.map(Store.Entry::path).ifPresent(file -> report.accept(file, whySkipped(file)));
        }
    }

    private String whySkipped(String file) {
        return nameOf(file).startsWith("_")
                ? ("'%s' would skip %s, since its name starts with _. To read it, rename it or list its path too."
                                + " To leave it out, move it away or begin the glob's last name with [!_], as in [!_]*.%s.")
                        .formatted(glob, file, file.substring(file.lastIndexOf('.') + 1))
                : ("'%s' would skip %s, since the name of a folder starts with _. To read it, rename that folder or list its"
                                + " path too. To leave it out, move it away or give --exclude with that folder.")
                        .formatted(glob, file);
    }

    void refuseAmong(Collection<String> files) {
        for (String file : files) {
            for (String folder = transactions.isEmpty() ? "" : folderOf(root + file);
                    !folder.isEmpty();
                    folder = folderOf(folder)) {
                if (transactions.containsKey(folder)) {
                    throw ofTable(file, "a transactional table of Hive, as " + transactions.get(folder) + " shows");
                }
            }
            if (file.contains("ducklake-") && DUCKLAKE.matcher(file).find()) {
                throw ofTable(file, "a DuckLake table");
            }
            if (file.endsWith("._COPYING_")) {
                throw leftOver(file, "Hadoop has not finished copying it");
            }
        }
        if (!marks.isEmpty()) {
            refuseUncommitted(files);
        }
    }

    private void refuseUncommitted(Collection<String> files) {
        Set<String> folders = files.stream().map(Leftovers::folderOf).collect(Collectors.toSet());
        List<String> committed = marks.stream()
                .filter(mark -> folders.contains(folderOf(mark)) && mark.startsWith(folderOf(mark) + "_committed"))
                .toList();
        Set<String> added = new HashSet<>();
        Map<String, String> removedBy = new HashMap<>();
        for (Commit commit :
                Parallel.map(committed, store.parallelism(), mark -> Failures.reading(mark, () -> read(mark)))) {
            added.addAll(commit.added());
            commit.removed().forEach(file -> removedBy.putIfAbsent(file, commit.mark()));
        }
        for (String file : files) {
            if (removedBy.containsKey(file)) {
                throw leftOver(file, "Databricks has removed it from the table, as " + removedBy.get(file) + " says");
            }
            Matcher write = WRITE_ID.matcher(file);
            if (write.find() && !added.contains(file)) {
                String commit = folderOf(file) + "_committed_" + write.group(1);
                if (marks.contains(commit) || marks.contains(folderOf(file) + "_started_" + write.group(1))) {
                    throw leftOver(file, "Databricks has not committed it in " + commit);
                }
            }
        }
    }

    private Commit read(String mark) {
        Store.Entry entry = store.find(mark).orElseThrow(() -> new Failures.Changed("it was deleted"));
        try (OpenFile file = store.open(entry)) {
            JsonNode commit = Json.TEXT.readTree(file.read(0, Math.toIntExact(file.size())));
            return new Commit(mark, pathsIn(commit.path("added"), mark), pathsIn(commit.path("removed"), mark));
        } catch (JacksonException e) {
            throw new ReckonException(
                    DATA, mark + " is no whole commit of Databricks, so it is not known which files count.", e);
        }
    }

    private static Set<String> pathsIn(JsonNode names, String mark) {
        return names.valueStream().map(name -> folderOf(mark) + name.asString()).collect(Collectors.toSet());
    }

    /** With its slash. */
    static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/', path.length() - 2) + 1);
    }

    static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private static ReckonException ofTable(String file, String table) {
        return new ReckonException(
                DATA,
                file + " belongs to " + table + ". Only that table's catalog knows which files and rows count."
                        + " Export the table to plain Parquet files in another folder.");
    }

    private static ReckonException leftOver(String file, String reason) {
        return new ReckonException(
                DATA,
                file + " does not count: " + reason
                        + ". Wait if its writer is still at work, and otherwise delete it.");
    }
}

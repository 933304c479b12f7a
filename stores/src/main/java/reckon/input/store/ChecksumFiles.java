package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.store.ChecksumLines.Line;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;

/** The checksums that a sender has put beside its files: {@code a.csv.sha256} for one, or a list such as {@code SHA256SUMS}. */
final class ChecksumFiles {
    private static final List<String> KINDS = List.of("md5", "sha1", "sha256", "sha512");

    private static final Pattern NAME = Pattern.compile(
            "(?is)(.*)\\.(?:KIND)(?:sum)?|(?:.*/)?(?:KIND)sums?(?:\\.txt)?".replace("KIND", String.join("|", KINDS)));

    /** {@code extract} writes it before its tables, and {@code SHA256SUMS} after them. */
    private static final String RECORD = "_record.json";

    private static final Pattern RECORDS_START = Pattern.compile("\\{\\s*\"attempt\"\\s*:");
    private static final int START_BYTES = 64;

    private record Sent(String checksum, String by) {}

    private final Store store;
    private final Glob glob;
    private final String root;
    private final FoundFiles count;
    private final SortedSet<String> paths = new TreeSet<>();
    private final SortedSet<String> records = new TreeSet<>();

    /** The names without endings of files that are not read, as far as one that is read could have had that name. */
    private final Set<String> otherStems = new HashSet<>();

    /** By the file's path and the number of digits. */
    private final Map<List<Object>, Sent> sent = new HashMap<>();

    /** For each file that is named and not found, what names it. */
    private final SortedMap<String, String> absent = new TreeMap<>();

    /** The exclusions, and the folders beyond this search, for each of which one absent file stands. */
    private final Set<String> represented = new HashSet<>();

    /** By the path of a file of checksums, why it cannot be judged by. */
    private final SortedMap<String, String> faults = new TreeMap<>();

    /** @param root where the store's paths start */
    ChecksumFiles(Store store, Glob glob, String root, FoundFiles count) {
        this.store = store;
        this.glob = glob;
        this.root = root;
        this.count = count;
    }

    /** Whether it is a file of checksums that may be for more than one file. */
    static boolean mayBeList(String path) {
        return isOfChecksums(path)
                && beforeTheKind(path).filter(Glob::namesData).isEmpty();
    }

    static boolean isRecord(String path) {
        return Leftovers.nameOf(path).equals(RECORD);
    }

    static boolean isOfChecksums(String path) {
        return !Glob.namesData(path) && NAME.matcher(path).matches();
    }

    /** The search does not come across what these hold: lists, and the checksum of a file at which it starts. */
    List<String> foldersAbove() {
        List<String> folders = new ArrayList<>();
        for (String folder = glob.start(); !folder.isEmpty(); ) {
            folder = Leftovers.folderOf(folder);
            folders.add(folder);
        }
        return folders;
    }

    /** Must see every name in the folders of the files that are read. */
    void notice(String path) {
        if (isRecord(path)) {
            records.add(path);
        } else if (isOfChecksums(path)) {
            paths.add(path);
        } else if (!glob.hasEndingOf(path) && glob.matches(stemOf(path) + glob.ending())) {
            otherStems.add(stemOf(path));
        }
    }

    /** Gives the files their checksums, which are compared once it is known which files the run reads. */
    void addTo(NavigableMap<String, Store.Entry> found) {
        List<String> wanted = Lists.filter(
                List.copyOf(paths),
                path -> !glob.excludes(path)
                        && subjectOf(path)
                                .map(found::containsKey)
                                .orElseGet(() ->
                                        !Leftovers.nameOf(path).startsWith(".") && mayList(Leftovers.folderOf(path))));
        var _ = Parallel.map(
                wanted,
                store.parallelism(),
                path -> Failures.reading(path, () -> {
                    store.find(path).ifPresent(entry -> read(entry, found));
                    return path;
                }));
        sent.forEach((key, sum) -> found.computeIfPresent(
                (String) key.getFirst(),
                (_, entry) -> entry.withChecksum(Checksums.both(entry.origin().checksum(), sum.checksum()))));
    }

    private boolean mayList(String folder) {
        return glob.searches(folder) || glob.start().startsWith(folder);
    }

    /** After {@link #addTo}. */
    void reportUnclear(Consumer<Unreadable> onUnclear) {
        faults.forEach((path, fault) -> onUnclear.accept(new Unreadable(
                path, DATA, fault + " Correct it, or leave " + path + " out with --exclude.", true, false)));
    }

    /**
     * After {@link #addTo}. The run decides which absent files count: another machine may have one, a filter may rule its folder
     * out, and one that is excluded only shows that its exclusion is spelt rightly.
     */
    void reportMissing(Map<String, Store.Entry> found, Consumer<Unreadable> onMissing) {
        Lists.filter(
                        List.copyOf(paths),
                        path -> !glob.excludes(path)
                                || subjectOf(path).filter(glob::excludes).isPresent())
                .forEach(path -> subjectOf(path).ifPresent(file -> noteAbsent(List.of(file), path, found)));
        absent.forEach((file, path) -> {
            String refusal = file + " is missing, though its checksum is in " + path
                    + ". Wait for the file, delete that checksum, or leave the file or its folder out with --exclude.";
            onMissing.accept(new Unreadable(file, DATA, refusal, true, false, true));
        });
        for (String record : records) {
            String folder = Leftovers.folderOf(record);
            if (mayList(folder)
                    && !paths.contains(folder + "SHA256SUMS")
                    && !glob.excludes(record)
                    && Failures.reading(record, () -> isOfAnExtract(record))) {
                String refusal = record + " has no SHA256SUMS beside it, so its extract has not finished."
                        + " Wait for it, or repeat that command. If the list was lost in copying, copy it too.";
                onMissing.accept(new Unreadable(folder + "SHA256SUMS", DATA, refusal, true, false));
            }
        }
    }

    private boolean isOfAnExtract(String record) {
        return store.find(record)
                .filter(entry -> entry.bytes() >= START_BYTES)
                .filter(entry -> {
                    try (OpenFile file = store.open(entry)) {
                        return RECORDS_START
                                .matcher(new String(file.read(0, START_BYTES), UTF_8))
                                .lookingAt();
                    }
                })
                .isPresent();
    }

    /** Empty for a list, and for a checksum such as {@code ulm.md5}, whose content tells which of the two it is. */
    private Optional<String> subjectOf(String path) {
        return beforeTheKind(path).filter(file -> Glob.namesData(file) || glob.hasEndingOf(file));
    }

    private static Optional<String> beforeTheKind(String path) {
        Matcher name = NAME.matcher(path);
        return Optional.ofNullable(name.matches() ? name.group(1) : null);
    }

    /** Without its ending, and that of a packer. */
    static String stemOf(String path) {
        String plain = Glob.unpacked(path);
        int dot = plain.lastIndexOf('.');
        return dot > plain.lastIndexOf('/') + 1 ? plain.substring(0, dot) : plain;
    }

    private void read(Store.Entry sums, NavigableMap<String, Store.Entry> found) {
        String by = sums.path();
        Optional<String> subject = subjectOf(by);
        if (subject.isPresent()) {
            List<Line> lines = new ArrayList<>();
            forEachLine(sums, true, line -> lines.addAll(lines.isEmpty() ? List.of(line) : List.of()));
            lines.forEach(line -> note(List.of(subject.get()), new Sent(line.checksum(), by), found));
            if (lines.isEmpty() && sums.bytes() > 0) {
                noteFault(by, by + " holds no checksum in hexadecimal digits.");
            }
            return;
        }
        SentNames names = new SentNames(root, Leftovers.folderOf(by), found.keySet());
        Consumer<Line> take = line -> note(
                line.name().isEmpty() ? namesakesOf(by, found) : names.pathsOf(line.name()),
                new Sent(line.checksum(), by),
                found);
        AtomicBoolean hasAbsolute = new AtomicBoolean();
        forEachLine(sums, false, line -> {
            if (names.learnFrom(line.name())) {
                hasAbsolute.set(true);
            } else {
                take.accept(line);
            }
        });
        if (hasAbsolute.get()) {
            forEachLine(sums, false, take);
        }
    }

    private void forEachLine(Store.Entry sums, boolean isOfOneFile, Consumer<Line> take) {
        try (OpenFile file = store.open(sums)) {
            new ChecksumLines(
                            file,
                            isOfOneFile,
                            take,
                            line -> noteFault(
                                    sums.path(),
                                    "Line " + line + " of " + sums.path()
                                            + " is not as sha256sum or md5sum writes one."))
                    .read();
        }
    }

    /** For {@code ulm.md5} with bare digits, {@code ulm.csv}. None if it is for a file that is not read, such as {@code night.tar}. */
    private List<String> namesakesOf(String sums, NavigableMap<String, Store.Entry> found) {
        String stem = beforeTheKind(sums).orElse("");
        List<String> files = found.subMap(stem, true, stem + "/", false).keySet().stream()
                .filter(file -> file.equals(stem) || stemOf(file).equals(stem))
                .toList();
        if (stem.isEmpty() || files.size() > 1) {
            noteFault(sums, sums + " does not say for which file its checksum is.");
            return List.of();
        }
        return !files.isEmpty() || otherStems.contains(stem) || !stemOf(stem).equals(stem)
                ? files
                : List.of(stem + glob.ending());
    }

    private synchronized void noteFault(String path, String fault) {
        faults.putIfAbsent(path, fault);
    }

    /** @param files for which its name may stand */
    private synchronized void note(List<String> files, Sent sum, Map<String, Store.Entry> found) {
        if (files.isEmpty() || !found.containsKey(files.getFirst())) {
            noteAbsent(files, sum.by(), found);
            return;
        }
        Sent other = sent.putIfAbsent(List.of(files.getFirst(), sum.checksum().length()), sum);
        if (other != null && !other.checksum().equals(sum.checksum())) {
            SortedSet<String> both = new TreeSet<>(List.of(other.by(), sum.by()));
            noteFault(
                    both.first(),
                    "%s has two different %s checksums in %s, so it is not known which version is meant."
                            .formatted(
                                    files.getFirst(),
                                    ExpectedFile.algorithmOf(sum.checksum()),
                                    String.join(" and ", both)));
        }
    }

    /** A file that was packed or unpacked after its checksum was taken is there. */
    private void noteAbsent(List<String> files, String by, Map<String, Store.Entry> found) {
        Optional<String> excluded = files.stream().filter(glob::excludes).findFirst();
        if (excluded.isPresent()) {
            if (represented.addAll(glob.plainExclusionsOf(excluded.get()))) {
                absent.put(excluded.get(), by);
            }
        } else if (!glob.isSettled()
                && files.stream()
                        .flatMap(file -> Stream.of(file, file + ".gz", file + ".zst", Glob.unpacked(file)))
                        .noneMatch(found::containsKey)) {
            files.stream()
                    .filter(file -> glob.matches(file) && !glob.isForeign(file))
                    .findFirst()
                    .filter(file -> file.startsWith(glob.start())
                            || (glob.answersFor(file, by) && represented.add(Leftovers.folderOf(file))))
                    .ifPresent(file -> {
                        count.add(file, glob);
                        absent.put(file, by);
                    });
        }
    }
}

package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;

/** The checksums that a sender has put beside its files: {@code a.csv.sha256} for one, or a list such as {@code SHA256SUMS}. */
final class ChecksumFiles {
    private static final List<String> KINDS = List.of("md5", "sha1", "sha256", "sha512");

    private static final Pattern NAME = Pattern.compile(
            "(?is)(.*)\\.(?:KIND)(?:sum)?|(?:.*/)?(?:KIND)sums?(?:\\.txt)?".replace("KIND", String.join("|", KINDS)));

    /** Wherever the tool puts it: alone, before the file's name, or after it. */
    private static final Pattern DIGITS = Pattern.compile("(?<![^\\s=])\\\\?(\\p{XDigit}{32,})(?!\\S)");

    /** The lines that {@code sha256sum -c} takes: the digits before the name, or {@code SHA256 (a.csv) = digits}. */
    private static final List<Pattern> LINES = List.of(
            Pattern.compile("(?m)^(?<sum>\\p{XDigit}{32,})\\h[ *]?(?:\\./)?(?<name>.+)$"),
            Pattern.compile("(?m)^[\\w-]+ ?\\((?:\\./)?(?<name>.+)\\) ?= ?(?<sum>\\p{XDigit}{32,})$"));

    private static final int MOST_BYTES = 64 << 20;

    private record Sent(String path, String checksum, String by) {}

    private final Store store;
    private final Glob glob;
    private final SortedSet<String> paths = new TreeSet<>();

    /** For each file that is named and not found, what names it. */
    private final SortedMap<String, String> listed = new TreeMap<>();

    ChecksumFiles(Store store, Glob glob) {
        this.store = store;
        this.glob = glob;
    }

    /** What the search does not come across: the checksum of a file at which it starts, and a list in any folder above. */
    List<String> outside() {
        List<String> outside = new ArrayList<>();
        for (String kind : KINDS) {
            outside.add(glob.start() + "." + kind);
            for (String folder = glob.start(); !folder.isEmpty(); ) {
                folder = Leftovers.folderOf(folder);
                outside.add(folder + kind.toUpperCase(Locale.ROOT) + "SUMS");
            }
        }
        return outside;
    }

    /** Must see every name in the folders of the files that are read. */
    void notice(String path) {
        if (!Glob.namesData(path) && NAME.matcher(path).matches()) {
            paths.add(path);
        }
    }

    /** Gives the files their checksums, which are compared once it is known which files the run reads. */
    void addTo(Map<String, Store.Entry> found) {
        List<String> wanted = Lists.filter(
                List.copyOf(paths),
                path -> subjectOf(path)
                        .map(found::containsKey)
                        .orElseGet(() -> !Leftovers.nameOf(path).startsWith(".") && mayList(Leftovers.folderOf(path))));
        for (List<Sent> sums :
                Parallel.map(wanted, store.parallelism(), path -> Failures.reading(path, () -> read(path)))) {
            for (Sent sent : Lists.filter(sums, any -> ExpectedFile.isChecksum(any.checksum()))) {
                found.computeIfPresent(
                        sent.path(),
                        (_, entry) -> entry.withChecksum(sent.checksum().toLowerCase(Locale.ROOT)));
                if (!found.containsKey(sent.path())) {
                    listed.put(sent.path(), sent.by());
                }
            }
        }
    }

    private boolean mayList(String folder) {
        return glob.searches(folder) || glob.start().startsWith(folder);
    }

    /** After {@link #addTo}. A file that was packed or unpacked after its checksum was taken is there. Another machine may have one that is not. */
    void reportMissing(Map<String, Store.Entry> found, Consumer<Unreadable> onMissing) {
        SortedMap<String, String> named = new TreeMap<>(listed);
        if (!named.isEmpty()) {
            // A list may also cover folders that are archived, or that a filter would rule out.
            Set<String> folders =
                    found.keySet().stream().map(Leftovers::folderOf).collect(toSet());
            named.keySet().removeIf(file -> !folders.contains(Leftovers.folderOf(file)));
        }
        paths.forEach(path -> subjectOf(path).ifPresent(file -> named.put(file, path)));
        named.forEach((file, path) -> {
            if (glob.matches(file)
                    && !glob.isForeign(file)
                    && Stream.of(file, file + ".gz", file + ".zst", Glob.unpacked(file))
                            .noneMatch(found::containsKey)) {
                String refusal = file + " is missing, though its checksum is in " + path
                        + ". Wait for the file, delete that checksum, or leave the file out with --exclude.";
                onMissing.accept(new Unreadable(file, DATA, refusal, true, false, true));
            }
        });
    }

    /** Empty for a list. */
    private Optional<String> subjectOf(String path) {
        Matcher name = NAME.matcher(path);
        return Optional.ofNullable(name.matches() ? name.group(1) : null)
                .filter(file -> Glob.namesData(file) || glob.hasEndingOf(file));
    }

    private List<Sent> read(String path) {
        String text = store.find(path).map(this::textOf).orElse("");
        return subjectOf(path)
                .map(file -> DIGITS.matcher(text).results().limit(1).map(sum -> new Sent(file, sum.group(1), path)))
                .orElseGet(() -> LINES.stream()
                        .flatMap(form -> form.matcher(text).results())
                        .map(line -> new Sent(Leftovers.folderOf(path) + line.group("name"), line.group("sum"), path)))
                .toList();
    }

    /** Without the byte order mark and the zeros of the UTF-16 that PowerShell writes. */
    private String textOf(Store.Entry entry) {
        try (OpenFile file = store.open(entry)) {
            byte[] bytes = file.size() == 0 ? new byte[0] : file.read(0, (int) Math.min(MOST_BYTES, file.size()));
            return new String(bytes, UTF_8).replaceAll("^[\uFEFF\uFFFD]+|\0", "");
        }
    }
}

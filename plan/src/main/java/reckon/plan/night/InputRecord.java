package reckon.plan.night;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.StoredFormat;

/**
 * The version of each input file that a run's result rests on. The warehouse keeps it with the run.
 *
 * @param root the folder or address that the paths were under
 * @param files sorted by path
 * @param tables the metadata file of each Iceberg table, by what the pipeline names. Format 1 has none.
 */
public record InputRecord(String root, List<File> files, SortedMap<String, String> tables) {
    private static final StoredFormat FORMAT = new StoredFormat(2, 1);

    public InputRecord {
        tables = Objects.requireNonNullElseGet(tables, TreeMap::new);
    }

    public InputRecord(String root, List<File> files) {
        this(root, files, new TreeMap<>());
    }

    /** @param reads none if no task had to open it */
    public record File(String path, long bytes, String fingerprint, List<FileRead> reads) {}

    public static InputRecord of(String root, List<Source> sources, List<Scanned> scans) {
        Map<String, List<FileRead>> reads =
                scans.stream().flatMap(scan -> scan.reads().stream()).collect(groupingBy(FileRead::path));
        SortedMap<String, String> tables = new TreeMap<>();
        for (Source source : sources) {
            if (source.pinning() instanceof Pinning.Snapshot snapshot) {
                tables.put(snapshot.table(), snapshot.metadataFile());
            }
        }
        return new InputRecord(
                root,
                filesOf(sources).stream()
                        .map(file -> new File(
                                file.path(),
                                file.bytes(),
                                file.fingerprint(),
                                reads.getOrDefault(file.path(), List.of())))
                        .toList(),
                tables);
    }

    /** What this and another execution of one plan have read together. */
    public InputRecord and(InputRecord other) {
        Map<String, List<FileRead>> theirs = other.files.stream().collect(Collectors.toMap(File::path, File::reads));
        return new InputRecord(
                root,
                Lists.map(
                        files,
                        file -> new File(
                                file.path(),
                                file.bytes(),
                                file.fingerprint(),
                                Lists.join(file.reads(), theirs.getOrDefault(file.path(), List.of())))),
                tables);
    }

    /** By path. Tables of earlier runs are no part of the input. */
    public static SortedMap<String, Source.PinnedFile> pinnedFiles(List<Source> sources) {
        SortedMap<String, Source.PinnedFile> files = new TreeMap<>();
        filesOf(sources).forEach(file -> files.put(file.path(), file));
        return files;
    }

    /** The same as a list, which is much quicker to make, since each source is sorted already. */
    public static List<Source.PinnedFile> filesOf(List<Source> sources) {
        List<Source.PinnedFile> all = new ArrayList<>();
        sources.stream().filter(source -> !source.spec().published()).forEach(source -> all.addAll(source.files()));
        all.sort(Comparator.comparing(Source.PinnedFile::path));
        List<Source.PinnedFile> files = new ArrayList<>(all.size());
        for (Source.PinnedFile file : all) {
            if (files.isEmpty() || !files.getLast().path().equals(file.path())) {
                files.add(file);
            }
        }
        return files;
    }

    /** How many those are. The files of sources that do not reach into each other are not looked at. */
    public static int countOf(List<Source> sources) {
        List<List<Source.PinnedFile>> lists = sources.stream()
                .filter(source -> !source.spec().published() && !source.files().isEmpty())
                .map(Source::files)
                .sorted(Comparator.comparing(files -> files.getFirst().path()))
                .toList();
        boolean areApart = IntStream.range(1, lists.size())
                .allMatch(i -> lists.get(i - 1)
                                .getLast()
                                .path()
                                .compareTo(lists.get(i).getFirst().path())
                        < 0);
        return areApart
                ? lists.stream().mapToInt(List::size).sum()
                : filesOf(sources).size();
    }

    public byte[] encode() {
        return FORMAT.pack(this);
    }

    public static InputRecord decode(byte[] bytes) {
        return FORMAT.unpack(bytes, InputRecord.class, "The record of a run's input");
    }
}

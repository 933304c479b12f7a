package reckon.input.delivery;

import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.pin.Pins;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.SpreadSite;
import reckon.input.store.Checksums;
import reckon.input.store.Glob;
import reckon.input.store.Origin;
import reckon.plan.ExpectedFile;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.plan.night.InputRecord;

/** Checks that one run's input is all there: as its list of expected files says, and no longer being written. */
public final class Delivery {
    private static final int MAX_NAMED = 1_000;

    private final InputFiles files;
    private final SortedMap<String, ExpectedFile> expected = new TreeMap<>();
    private final SortedMap<String, String> checksums = new TreeMap<>();
    private final ListedChecksums comparison;
    private final Map<String, Long> found = new HashMap<>();
    private final List<ExpectedFile> list;

    /** @param list empty if none was given */
    public Delivery(InputFiles files, List<ExpectedFile> list) {
        this.files = files;
        this.list = list;
        this.comparison = new ListedChecksums(files, checksums);
        Predicate<String> excluded = Glob.excludedBy(files.mounts());
        for (ExpectedFile file : Lists.filter(list, each -> !excluded.test(plain(each.path())))) {
            String path = plain(file.path());
            ExpectedFile other = expected.put(path, file);
            if (other != null && !Objects.equals(other.bytes(), file.bytes())) {
                throw new ReckonException(USAGE, "--expect lists " + path + " twice, with different sizes.");
            }
            String earlier = file.checksum() == null ? null : checksums.put(path, file.checksum());
            if (earlier != null && !earlier.equals(file.checksum())) {
                throw new ReckonException(USAGE, "--expect lists " + path + " twice, with different checksums.");
            }
        }
    }

    /** Looks for the markers before any source is listed, or one could arrive in between and vouch for a short list. */
    public void foresee(List<SourceSpec> specs) {
        List<Glob> globs =
                specs.stream().flatMap(spec -> globsOf(spec).stream()).toList();
        found.putAll(files.sizesOf(expected.keySet().stream()
                .filter(path -> globs.stream().noneMatch(glob -> glob.matches(path)))
                .toList()));
    }

    /** For a pipeline that could not be bound. A file that is missing or short is the likely cause, and comes first. */
    public void requireListedFiles() {
        found.putAll(files.sizesOf(expected.keySet()));
        refuse(shortcomings());
    }

    /** @param beside by path, the checksums that lie beside the files. Those of the list go first. */
    public void requireAsListed(List<Source> sources, Map<String, String> beside) {
        beside.forEach((path, sum) -> checksums.putIfAbsent(path, sum));
        if (expected.isEmpty() && checksums.isEmpty()) {
            return;
        }
        SortedMap<String, PinnedFile> pinned = InputRecord.pinnedFiles(sources);
        pinned.forEach((path, file) -> found.put(path, file.bytes()));
        List<String> faults = shortcomings();
        sources.stream()
                .filter(this::isListed)
                .flatMap(source -> source.files().stream())
                .map(PinnedFile::path)
                .filter(path -> !expected.containsKey(path))
                .distinct()
                .forEach(path -> faults.add(path + " is not in the list"));

        refuse(faults);
        refuse(comparison.compare(sources, pinned, found));
        comparison.requireNoneReplaced();
    }

    /** Whether the list has this file's size or checksum. */
    public boolean describes(String path) {
        return listedBytes(path) != null || checksums.containsKey(path);
    }

    /** After the last check of admission. A checkpoint has the rows of the files that were listed, whichever the checks have read. */
    public void requireUntouched(List<Source> sources) {
        for (Source source : sources) {
            new ListedStamps(files, source).touched().ifPresent(path -> {
                throw InputFiles.changed(path);
            });
        }
    }

    /** Before the commit. If large files were touched between their checksums and their scans, the checksums are taken again. */
    public void requireReadAsListed(List<Source> sources, InputRecord record) {
        Map<String, List<FileRead>> reads = new HashMap<>();
        record.files().forEach(file -> reads.put(file.path(), file.reads()));
        for (Source source : sources) {
            Map<String, String> doubtful = new HashMap<>();
            Pins.comparedIn(source).forEach((path, compared) -> {
                if (reads.getOrDefault(path, List.of()).stream()
                        .anyMatch(read -> !compared.stamps().contains(Origin.hashOf(read.stamp())))) {
                    doubtful.put(path, compared.checksums());
                }
            });
            ListedStamps stamps = new ListedStamps(files, source);
            if (!stamps.wereReadAsListed(reads) && stamps.touched().isPresent()) {
                Set<String> large = stamps.paths();
                files.shared().survey(new SurveyRequest(files.root(), source.spec()).keptTo(large)).files().stream()
                        .filter(file -> !file.origin().checksum().isEmpty())
                        .forEach(file ->
                                checksums.putIfAbsent(file.path(), file.origin().checksum()));
                large.forEach(path -> doubtful.compute(path, (_, _) -> checksums.get(path)));
            }
            if (!doubtful.isEmpty()) {
                requireAgain(source, doubtful, record);
            }
        }
    }

    /** @param listed the checksums by path */
    private void requireAgain(Source source, Map<String, String> listed, InputRecord record) {
        List<InputRecord.File> read = Lists.filter(
                record.files(),
                file -> listed.containsKey(file.path()) && !file.reads().isEmpty());
        new TreeMap<>(files.digestsAsRead(
                        read,
                        path -> Checksums.algorithmsOf(Objects.requireNonNull(listed.get(path))),
                        List.of(source)))
                .forEach((path, copy) -> {
                    if (!copy.checksum().equals(listed.get(path))) {
                        throw InputFiles.changed(path);
                    }
                });
    }

    /**
     * What is wrong already, while files are still missing. A file that is shorter than listed may be on its way.
     *
     * @param beside as for {@link #requireAsListed}
     */
    public List<String> faultsSoFar(List<Source> sources, Map<String, String> beside) {
        beside.forEach((path, sum) -> checksums.putIfAbsent(path, sum));
        SortedMap<String, PinnedFile> pinned = new TreeMap<>(InputRecord.pinnedFiles(sources));
        pinned.values().removeIf(file -> file.bytes() < Objects.requireNonNullElse(listedBytes(file.path()), 0L));
        pinned.forEach((path, file) -> found.put(path, file.bytes()));
        expected.keySet().retainAll(pinned.keySet());
        checksums.keySet().retainAll(pinned.keySet());
        return Lists.join(shortcomings(), checksums.isEmpty() ? List.of() : comparison.compare(sources, pinned, found));
    }

    /** @param beside as for {@link #requireAsListed} */
    public ScannedChecksums whileScanning(Map<String, String> beside) {
        Map<String, String> all = new HashMap<>(beside);
        all.putAll(checksums);
        return new ScannedChecksums(files, all);
    }

    /** Whether the files are complete, as far as a run would see. It may wait as {@link #awaitWriters} does. */
    public boolean isAtRest(Source source) {
        try {
            awaitWriters(List.of(source), _ -> {});
        } catch (ReckonException e) {
            if (e.kind() != DATA) {
                throw e;
            }
            return false;
        }
        Map<String, Long> sizes = files.sizesOf(Lists.map(source.files(), PinnedFile::path));
        return source.files().stream()
                .allMatch(file -> file.bytes() == sizes.getOrDefault(file.path(), -1L)
                        && file.bytes() >= Objects.requireNonNullElse(listedBytes(file.path()), 0L));
    }

    /**
     * The exclusions without a wildcard that name nothing in the input or on the list.
     *
     * @param named files that count although they may not be there
     */
    public List<String> idleExclusions(Collection<String> named) {
        List<String> open = new ArrayList<>(Glob.plainExclusionsOf(files.mounts()));
        if (!open.isEmpty()) {
            Set<String> there = files.sizesOf(Lists.distinct(Lists.map(open, path -> path + "/")))
                    .keySet();
            open.removeIf(path -> path.isEmpty() || there.contains(path + "/"));
            Stream.concat(named.stream(), list.stream().map(file -> plain(file.path())))
                    .forEach(file -> open.removeIf(path -> Glob.isOrHolds(path, file)));
        }
        return open;
    }

    /**
     * Refuses a listed file that none of these sources has, unless it is empty or has the name of a marker.
     *
     * @param sources those on which an output or a check depends
     */
    public void requireAllRead(List<Source> sources) {
        requireRead(sources, true);
    }

    /** For a repeat, which must be answered although an earlier release took any file without the ending of a format for a marker. */
    public void requireDataRead(List<Source> sources) {
        requireRead(sources, false);
    }

    private void requireRead(List<Source> sources, boolean ofAnyEnding) {
        if (expected.isEmpty()) {
            return;
        }
        SortedSet<String> unread = new TreeSet<>(expected.keySet());
        InputRecord.filesOf(sources).forEach(file -> unread.remove(file.path()));
        foldersOfTables(sources).forEach(table -> unread.removeIf(path -> path.startsWith(table)));
        List<Glob> globs = sources.stream()
                .flatMap(source -> globsOf(source.spec()).stream())
                .toList();
        List<String> faults = new ArrayList<>();
        for (String path : unread) {
            Optional<Glob> near =
                    globs.stream().filter(glob -> glob.nearlyMatches(path)).findFirst();
            if (near.isPresent()) {
                faults.add(path + " would not be read, since '" + near.get() + "' does not match it");
            } else if (Glob.namesData(path)
                    || (ofAnyEnding && found.getOrDefault(path, -1L) != 0 && !Glob.namesAMarker(path, globs))) {
                faults.add(
                        path
                                + " would not be read, since no output or check depends on a path that matches it; read it, or leave it out with --exclude");
            }
        }
        refuse(faults);
    }

    private static Stream<String> foldersOfTables(List<Source> sources) {
        return sources.stream()
                .filter(source -> source.spec() instanceof SourceSpec.Table)
                .flatMap(source -> source.files().stream())
                .map(PinnedFile::path)
                .filter(path -> path.contains(".metadata.json"))
                .map(path -> path.replaceFirst("(metadata/)?[^/]*\\z", ""));
    }

    /** After {@link #requireAsListed}: without the copies whose listed checksum could not be compared. */
    public Pipeline withComparedCopies(Pipeline pipeline) {
        return pipeline.withSources(Lists.map(pipeline.sources(), comparison::withComparedCopies));
    }

    /** A table says itself which files it has, so those that are listed are only markers. */
    private static List<Glob> globsOf(SourceSpec spec) {
        return spec.published() || spec instanceof SourceSpec.Table ? List.of() : Glob.allOf(spec);
    }

    /** Whether the list says which files this source has. */
    public boolean isListed(Source source) {
        List<Glob> globs = globsOf(source.spec());
        return expected.keySet().stream().anyMatch(path -> globs.stream().anyMatch(glob -> glob.matches(path)));
    }

    /**
     * Waits until the files that may still grow have been quiet, and refuses one that grows meanwhile.
     *
     * @param onWait is told what it waits for
     */
    public void awaitWriters(List<Source> sources, Consumer<String> onWait) {
        Map<PinnedFile, Long> unlisted = mayStillGrow(sources);
        Map<PinnedFile, Long> recent = new LinkedHashMap<>(unlisted);
        QuietTimes.forgetOld();
        recent.replaceAll((file, written) -> QuietTimes.millisLeft(files.root(), file, written));
        recent.values().removeIf(left -> left <= 0);
        recent.keySet().stream()
                .findFirst()
                .ifPresent(file -> onWait.accept(
                        file.path() + ", which may still be written (no wait if --expect lists its size)"));
        try {
            Thread.sleep(recent.values().stream().reduce(0L, Math::max));
        } catch (InterruptedException e) {
            throw Parallel.interrupted(e);
        }
        // The commit may have to do without some copies of a file, so their writers are looked for while all are here.
        requireSizes(unlisted.keySet().stream()
                .filter(file -> recent.containsKey(file) || file.holders().size() > 1)
                .toList());
    }

    /** Before the commit. A slow writer may have gone on after its file was read. */
    public void requireFinished(List<Source> sources) {
        requireSizes(mayStillGrow(sources).keySet());
    }

    /** The plain files of lines or records in folders without a listed size or checksum, with when they were written. A writer can stall for any time. */
    private Map<PinnedFile, Long> mayStillGrow(List<Source> sources) {
        Map<PinnedFile, Long> recent = new TreeMap<>(Comparator.comparing(PinnedFile::path));
        for (Source source : sources) {
            if (!source.spec().format().isColumnar()) {
                Map<String, Long> times = PinnedCopies.writtenMillis(source);
                for (PinnedFile file : source.files()) {
                    long written = times.getOrDefault(file.path(), 0L);
                    if (files.isInAFolder(file.path())
                            && listedBytes(file.path()) == null
                            && !checksums.containsKey(file.path())
                            && !Copies.isPacked(file.path())) {
                        recent.put(file, written);
                    }
                }
            }
        }
        return recent;
    }

    /**
     * Only a pinned copy tells whether a file is finished: any other may have been taken while its writer stalled. One
     * must be seen, and all that are seen must agree.
     */
    private void requireSizes(Collection<PinnedFile> pinned) {
        Map<String, List<Inspection.Found>> copies = files.lookForWriters(pinned);
        pinned.forEach(file -> copies.getOrDefault(file.path(), List.of()).forEach(copy -> requireAtRest(file, copy)));
        for (PinnedFile file : pinned) {
            if (!copies.containsKey(file.path()) && !file.holders().isEmpty()) {
                boolean isOneAway = file.holders().stream()
                        .map(holder -> files.machines().get(holder))
                        .anyMatch(machine -> machine == null || !machine.sendsHeartbeats());
                throw new ReckonException(
                        ReckonException.Kind.TRANSIENT,
                        "No machine with %s answers, so it may have grown; it is on %s. --expect with its size needs no such look."
                                .formatted(file.path(), String.join(", ", file.holders())),
                        isOneAway ? new SpreadSite.Silence() : null);
            }
        }
    }

    private static void requireAtRest(PinnedFile file, Inspection.Found copy) {
        if (copy.bytes() != file.bytes()) {
            throw new ReckonException(
                    DATA,
                    "%s is still being written: it went from %d to %d bytes. Repeat the command when it is complete."
                            .formatted(file.path(), file.bytes(), copy.bytes()));
        }
        if (copy.beingWritten()) {
            throw new ReckonException(
                    DATA,
                    file.path()
                            + " is still being written: a process has it open for writing. Repeat the command when that has closed it, or list its size with --expect if it is complete.");
        }
    }

    private @Nullable Long listedBytes(String path) {
        ExpectedFile file = expected.get(path);
        return file == null ? null : file.bytes();
    }

    private List<String> shortcomings() {
        List<String> faults = new ArrayList<>();
        expected.forEach((path, file) -> {
            Long bytes = found.get(path);
            if (bytes == null) {
                faults.add(path + " is missing");
            } else if (file.bytes() != null && !file.bytes().equals(bytes)) {
                faults.add(path + " has " + bytes + " bytes instead of " + file.bytes());
            }
        });
        return faults;
    }

    private void refuse(List<String> faults) {
        if (!faults.isEmpty()) {
            throw new ReckonException(
                    DATA,
                    "The input under " + files.mounts() + " is not as "
                            + (expected.isEmpty() ? "the checksums beside its files say" : "--expect lists it")
                            + ":\n  "
                            + String.join("\n  ", faults.subList(0, Math.min(MAX_NAMED, faults.size())))
                            + (faults.size() > MAX_NAMED ? "\n  and " + (faults.size() - MAX_NAMED) + " more" : ""),
                    found.keySet().containsAll(expected.keySet()) ? null : new NoSuchFileException(files.root()));
        }
    }

    private static String plain(String listed) {
        return String.join("/", Glob.namesOf(listed));
    }
}

package reckon.input.delivery;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reckon.input.facts.VerifiedChecksums;
import reckon.input.format.PinnedVersion;
import reckon.input.pin.Pins;
import reckon.input.site.Inspection;
import reckon.input.site.Inspection.Found;
import reckon.input.site.Inspection.Wanted;
import reckon.input.store.Checksums;
import reckon.input.store.Fingerprint;
import reckon.input.store.Origin;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;

/** Compares every pinned copy of some files with the checksums that their sender gave. */
final class ListedChecksums {
    private final InputFiles files;
    private final SortedMap<String, String> listed;
    private final Map<String, PinnedFile> pinned = new HashMap<>();
    private final Map<String, Set<String>> answered = new HashMap<>();
    private final Map<String, SortedSet<Long>> stamps = new HashMap<>();
    private final SortedSet<String> replaced = new TreeSet<>();

    /** @param listed by path */
    ListedChecksums(InputFiles files, SortedMap<String, String> listed) {
        this.files = files;
        this.listed = listed;
    }

    /** Has the files read whole, and says which copies differ. */
    List<String> compare(List<Source> sources, Map<String, PinnedFile> ofSources, Map<String, Long> sizes) {
        pinned.putAll(ofSources);
        if (listed.isEmpty()) {
            return List.of();
        }
        VerifiedChecksums verified = new VerifiedChecksums(files.shared().shelf(), files.root());
        listed.forEach((path, checksum) -> {
            PinnedFile file = pinned.get(path);
            if (file != null && verified.has(file, checksum)) {
                answered.put(path, new HashSet<>());
            }
        });
        Map<String, PinnedVersion> versions = PinnedCopies.versionsOf(sources);
        List<Wanted> wanted = listed.entrySet().stream()
                .filter(file -> !answered.containsKey(file.getKey()))
                .map(file -> new Wanted(
                        file.getKey(),
                        List.of(),
                        "",
                        List.of(),
                        false,
                        new Inspection.Digest(
                                Checksums.algorithmsOf(file.getValue()), sizes.getOrDefault(file.getKey(), 0L)),
                        versions.get(file.getKey())))
                .toList();
        SortedSet<String> faults = new TreeSet<>();
        files.askEach(
                wanted,
                this::machinesToAsk,
                true,
                (machine, copy) -> judge(machine, copy, faults, verified),
                this::allHaveAnswered);
        verified.keepSoon();
        for (String path : listed.keySet()) {
            if (faults.isEmpty() && !answered.containsKey(path)) {
                throw files.unanswered(path);
            }
        }
        return List.copyOf(faults);
    }

    /** After {@link #compare}, which has no verdict on a file that is no longer the pinned one. */
    void requireNoneReplaced() {
        if (!replaced.isEmpty()) {
            throw InputFiles.changed(replaced.first());
        }
    }

    /**
     * A machine that fell silent before it gave a file's checksum holds no copy of it for this run. A large copy can be rewritten
     * with its size, time and fingerprint kept, so the source keeps the stamps under which those were compared.
     */
    Source withComparedCopies(Source source) {
        if (source.spec().published()) {
            return source;
        }
        SortedMap<String, Pinning.Compared> compared = new TreeMap<>();
        for (PinnedFile file : source.files()) {
            if (!file.holders().isEmpty()
                    && file.bytes() > Fingerprint.WHOLE_BYTES
                    && answered.containsKey(file.path())) {
                compared.put(
                        file.path(),
                        new Pinning.Compared(
                                Objects.requireNonNull(listed.get(file.path())),
                                List.copyOf(stamps.getOrDefault(file.path(), new TreeSet<>()))));
            }
        }
        return Pins.withCompared(source.withFiles(Lists.map(source.files(), this::withComparedCopies)), compared);
    }

    private PinnedFile withComparedCopies(PinnedFile file) {
        Set<String> compared = answered.get(file.path());
        return compared == null
                ? file
                : new PinnedFile(
                        file.path(),
                        file.bytes(),
                        file.fingerprint(),
                        file.rows(),
                        file.pieces(),
                        Lists.filter(file.holders(), compared::contains));
    }

    private void judge(String machine, Found copy, Set<String> faults, VerifiedChecksums verified) {
        answered.computeIfAbsent(copy.path(), _ -> new HashSet<>()).add(machine);
        if (copy.isOtherVersion()) {
            replaced.add(copy.path());
        } else if (copy.checksum().equals(listed.get(copy.path()))) {
            verified.confirm(copy.path(), copy.version());
            if (!machine.isEmpty() && !copy.stamp().equals(FileRead.NO_STAMP)) {
                stamps.computeIfAbsent(copy.path(), _ -> new TreeSet<>()).add(Origin.hashOf(copy.stamp()));
            }
        } else {
            List<String> taken = Checksums.each(copy.checksum());
            List<String> sent = Checksums.each(Objects.requireNonNull(listed.get(copy.path())));
            IntStream.range(0, sent.size())
                    .filter(at -> !taken.get(at).equals(sent.get(at)))
                    .forEach(at -> faults.add("%s%s has the checksum %s instead of %s"
                            .formatted(
                                    copy.path(),
                                    machine.isEmpty() ? "" : " on " + machine,
                                    taken.get(at),
                                    sent.get(at))));
        }
    }

    /** A marker, which no source reads, can be anywhere. */
    private Collection<String> machinesToAsk(String path) {
        return pinned.containsKey(path)
                ? pinned.get(path).holders()
                : files.machines().keySet();
    }

    private boolean allHaveAnswered() {
        return answered.size() == listed.size()
                && answered.entrySet().stream()
                        .allMatch(file -> !pinned.containsKey(file.getKey())
                                || file.getValue().containsAll(machinesToAsk(file.getKey())));
    }
}

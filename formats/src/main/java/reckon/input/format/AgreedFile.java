package reckon.input.format;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;
import reckon.input.format.FaultyFiles.Fault;
import reckon.input.store.Checksums;
import reckon.input.store.Origin;
import reckon.input.store.Unreadable;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;

/**
 * A file on which all sites that hold it agree.
 *
 * @param layout one object for all files of a source with an equal one, since comparing layouts is slow
 * @param times when its copies were written, each time once and the newest first
 * @param origin with one stamp for all of its copies
 */
public record AgreedFile(PinnedFile file, List<Long> times, Origin origin, Layout layout) {
    /**
     * Merges the sites' surveys, sorted by path.
     *
     * @param machines the name of each survey's site, or none for one shared site
     */
    public static List<AgreedFile> of(List<Survey> surveys, List<String> machines) {
        // Each survey is sorted, so in this order little is left to sort.
        Map<String, Holders> files = LinkedHashMap.newLinkedHashMap(
                machines.isEmpty() ? 0 : surveys.getFirst().files().size());
        List<AgreedFile> agreed = new ArrayList<>();
        Map<Layout, Layout> shared = new HashMap<>();
        for (int site = 0; site < surveys.size(); site++) {
            // Sizes and votes differ from site to site, and would keep equal layouts from being stored once.
            List<Layout> layouts = surveys.get(site).layouts().stream()
                    .map(layout -> shared.computeIfAbsent(withoutCounts(layout), plain -> plain))
                    .toList();
            for (SurveyedFile found : surveys.get(site).files()) {
                Layout layout = layouts.get(found.layout());
                if (machines.isEmpty()) {
                    agreed.add(new AgreedFile(
                            pinned(found, List.of()), List.of(found.modifiedMillis()), found.origin(), layout));
                } else {
                    files.computeIfAbsent(found.path(), _ -> new Holders(found, layout))
                            .add(found, machines.get(site));
                }
            }
        }
        files.values().forEach(copies -> agreed.add(copies.agreed()));
        agreed.sort(Comparator.comparing(file -> file.file.path()));
        List<AgreedFile> distinct = new ArrayList<>(agreed.size());
        for (AgreedFile file : agreed) {
            if (distinct.isEmpty() || !distinct.getLast().file.path().equals(file.file.path())) {
                distinct.add(file);
            }
        }
        return Collections.unmodifiableList(distinct);
    }

    private static PinnedFile pinned(SurveyedFile file, List<String> holders) {
        return new PinnedFile(file.path(), file.bytes(), file.fingerprint(), file.rows(), file.pieces(), holders);
    }

    /**
     * Throws the failure of a wanted file, unless only one copy is out of reach and another is not.
     *
     * @param mayBeExcluded whether a run could do without a file, if it has others
     */
    public static void requireReadable(
            List<AgreedFile> files,
            List<Survey> surveys,
            List<String> machines,
            Predicate<Unreadable> wanted,
            Predicate<String> mayBeExcluded) {
        if (surveys.stream().allMatch(survey -> survey.unreadable().isEmpty())) {
            return;
        }
        Set<String> readable = files.stream().map(file -> file.file.path()).collect(Collectors.toSet());
        Map<String, Fault> faults = new LinkedHashMap<>();
        for (int site = 0; site < surveys.size(); site++) {
            for (Unreadable copy : surveys.get(site).unreadable()) {
                ReckonException failure = copy.on(machines.isEmpty() ? "" : machines.get(site));
                boolean hasStandIn = copy.ofThisCopy()
                        && (copy.path().isEmpty() ? !files.isEmpty() : readable.contains(copy.path()));
                if (hasStandIn || !(copy.path().isEmpty() || wanted.test(copy))) {
                    LoggerFactory.getLogger(AgreedFile.class).warn("A file is passed over. {}", failure.getMessage());
                } else if (copy.kind() == DATA
                        && !copy.ofThisCopy()
                        && !copy.refused()
                        && !files.isEmpty()
                        && !copy.path().isEmpty()
                        && mayBeExcluded.test(copy.path())) {
                    faults.putIfAbsent(copy.path(), new Fault(copy.path(), String.valueOf(failure.getMessage())));
                } else if (faults.isEmpty()) {
                    throw failure;
                }
            }
        }
        FaultyFiles.refuse(List.copyOf(faults.values()));
    }

    public boolean hasRows() {
        return file.rows() > 0;
    }

    /** For each layout the first file with rows, and the first without. */
    public static List<AgreedFile> examples(List<AgreedFile> files) {
        Set<Layout> withRows = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<Layout> without = Collections.newSetFromMap(new IdentityHashMap<>());
        return files.stream()
                .filter(file -> (file.hasRows() ? withRows : without).add(file.layout))
                .toList();
    }

    private static Layout withoutCounts(Layout layout) {
        return layout.withFields(field -> field.withCounts(Math.min(1, field.votes()), 0));
    }

    private static final class Holders {
        private final SurveyedFile first;
        private final Layout layout;
        private final List<String> holders = new ArrayList<>();
        private final SortedSet<Long> times = new TreeSet<>(Comparator.reverseOrder());
        private long stamp;
        private String checksum;

        Holders(SurveyedFile first, Layout layout) {
            this.first = first;
            this.layout = layout;
            times.add(first.modifiedMillis());
            stamp = first.origin().stamp();
            checksum = first.origin().checksum();
        }

        void add(SurveyedFile copy, String machine) {
            if (!first.isLike(copy)) {
                throw new ReckonException(
                        DATA,
                        "The copies of " + first.path() + " on " + holders.getFirst() + " and " + machine
                                + " differ. Remove the wrong one, or copy the file again.");
            }
            holders.add(machine);
            checksum = Checksums.both(checksum, copy.origin().checksum());
            times.add(copy.modifiedMillis());
            stamp += copy.origin().stamp() * (Origin.hashOf(machine) | 1);
        }

        AgreedFile agreed() {
            PinnedFile file = pinned(first, List.copyOf(holders));
            return new AgreedFile(
                    file, List.copyOf(times), first.origin().withStamp(stamp).withChecksum(checksum), layout);
        }
    }
}

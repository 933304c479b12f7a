package reckon.coordinator.admission;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.member.Absence;
import reckon.input.catalog.AdmittedListing;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.PinnedCopies;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.night.InputRecord;

/** A run's input as it was admitted. A run that waits for its turn bills those files, like one that starts at once. */
public final class PinnedInput {
    /** @param times of the copies that are up, where they can tell more than the fingerprint */
    private record Version(long bytes, String fingerprint, List<Long> times) {
        boolean isStill(@Nullable Version now) {
            return now != null
                    && bytes == now.bytes
                    && fingerprint.equals(now.fingerprint)
                    && times.containsAll(now.times);
        }
    }

    private final SortedMap<String, Version> versions = new TreeMap<>();

    private final Map<String, Source.PinnedFile> files;

    private final List<Source> sources;

    private final @Nullable AdmittedListing listing;

    /** Of a run that has had no plan. The catalog compares the versions, since only it learns which files are read. */
    public PinnedInput(AdmittedListing listing) {
        this.listing = listing;
        sources = List.of();
        files = new TreeMap<>();
        listing.files().forEach(file -> files.put(file.path(), file.pinned()));
    }

    public PinnedInput(List<Source> sources) {
        listing = null;
        this.sources = sources;
        files = InputRecord.pinnedFiles(sources);
        Map<String, List<Long>> times = PinnedCopies.tellingTimes(sources);
        files.forEach((path, file) ->
                versions.put(path, new Version(file.bytes(), file.fingerprint(), times.getOrDefault(path, List.of()))));
    }

    /** A copy that was not pinned may be stale. It stays a late one, which is compared before it is read. */
    void narrow(Catalog catalog) {
        if (listing != null) {
            catalog.input().keepWithin(listing);
        } else {
            catalog.input().keepTo(files.keySet());
            catalog.keepKeyTypes(sources);
        }
        Map<String, Set<String>> copies = new HashMap<>();
        files.forEach((path, file) -> file.holders()
                .forEach(machine ->
                        copies.computeIfAbsent(machine, _ -> new HashSet<>()).add(path)));
        catalog.input().keepToCopies(copies);
    }

    void requireHoldersAmong(Set<String> machines) {
        for (Source.PinnedFile file : files.values()) {
            if (!file.holders().isEmpty() && Collections.disjoint(file.holders(), machines)) {
                throw new ReckonException(ReckonException.Kind.DATA, file.withoutHolder(), new Absence());
            }
        }
    }

    void requireUnchangedIn(List<Source> sources) {
        SortedMap<String, Version> now = new PinnedInput(sources).versions;
        versions.forEach((path, version) -> {
            if (!version.isStill(now.get(path))) {
                throw AdmittedListing.changed(path);
            }
        });
    }
}

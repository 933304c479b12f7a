package reckon.input.facts;

import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.input.Scratch;
import reckon.input.store.Stamps;
import reckon.input.store.Store;
import reckon.plan.Mounts;
import reckon.plan.Source.PinnedFile;
import reckon.work.Bundle;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * The versions of files that were read whole and had the checksum that was listed. An entry is only its name, so the index answers.
 * One object serves one comparison.
 */
public final class VerifiedChecksums {
    /** The group. */
    record Checksums(String place) {}

    /** A folder's stamp is that of the file as it is now, so the pinned fingerprint is part of the name too. */
    record Verified(String place, String path, String fingerprint, String stamp, String checksum) {}

    private record Asked(PinnedFile file, String stamp, String checksum) {}

    private final Shelf shelf;
    private final Mounts mounts;
    private final Store store;
    private final Name group;
    private final Instant start = Instant.now();
    private final Map<Name, Entry> index;
    private final Map<String, Asked> unknown = new HashMap<>();
    private final List<Asked> read = new ArrayList<>();

    public VerifiedChecksums(Shelf shelf, String root) {
        this.shelf = shelf;
        mounts = Mounts.of(root);
        store = Store.at(root, false);
        group = shelf.name(new Checksums(mounts.input()));
        index = shelf.index(group);
    }

    /** To be asked before the file is read. A file on the workers' own disks is never known. */
    public boolean has(PinnedFile file, String checksum) {
        Optional<Asked> asked = Optional.of(file)
                .filter(_ -> shelf.keeps() && file.holders().isEmpty())
                .flatMap(this::stampOf)
                .map(stamp -> new Asked(file, stamp, checksum));
        if (asked.filter(own -> index.containsKey(nameOf(own))).isPresent()) {
            return true;
        }
        asked.ifPresent(own -> unknown.put(file.path(), own));
        return false;
    }

    /** @param version the ETag of what was read and had the checksum, or empty in a folder */
    public void confirm(String path, String version) {
        Asked asked = unknown.remove(path);
        if (asked != null && (version.isEmpty() || version.equals(asked.stamp()))) {
            read.add(asked);
        }
    }

    /** Stores what was confirmed, without waiting for that. */
    public void keepSoon() {
        if (!read.isEmpty()) {
            shelf.later(this::keep);
        }
    }

    public void keep() {
        if (read.isEmpty()) {
            return;
        }
        try (Bundle bundle = shelf.create(group, Scratch.made())) {
            read.stream().filter(this::hasStood).forEach(asked -> bundle.add(nameOf(asked), new byte[0]));
            var _ = bundle.finishOrDrop();
        }
        shelf.compact(group, Scratch.made());
    }

    private boolean hasStood(Asked asked) {
        return stampOf(asked.file()).equals(Optional.of(asked.stamp()))
                && Stamps.vouchesFrom(start, mounts.placeOf(asked.file().path()), asked.stamp());
    }

    private Optional<String> stampOf(PinnedFile file) {
        try {
            return Optional.of(store.stamp(new Store.Entry(file.path(), file.bytes(), 0, file.fingerprint())));
        } catch (UncheckedIOException readingWillTell) {
            return Optional.empty();
        }
    }

    private Name nameOf(Asked asked) {
        String path = asked.file().path();
        return shelf.name(
                new Verified(mounts.placeOf(path), path, asked.file().fingerprint(), asked.stamp(), asked.checksum()));
    }
}

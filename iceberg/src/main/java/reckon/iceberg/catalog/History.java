package reckon.iceberg.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.StoredFormat;
import reckon.plan.Type;

/**
 * The snapshots of one namespace, which all of its tables share. It is a stored format.
 *
 * @param place where its files were written. They name each other, and the runs' files, by whole addresses.
 * @param snapshots those that have not expired, oldest first
 * @param runs those that are in any of them
 * @param layouts every one that it has met, in that order, from which the field ids follow
 */
record History(String place, List<Snapshot> snapshots, List<Member> runs, List<TableLayout> layouts) {
    static final StoredFormat FORMAT = new StoredFormat(3, 1);

    /** Each has a list of all of its runs for each table. */
    static final int KEPT_SNAPSHOTS = 100;

    /**
     * @param id the time in milliseconds, or else one more than the id before. It is also the sequence number.
     * @param parentId present only if this one has every run of the one before
     * @param prefix of the names of the files that were written for it
     */
    record Snapshot(
            long id, @Nullable Long parentId, @Nullable String tag, String prefix) {
        /** Each version of a history adds one snapshot, and its number begins the prefix. */
        long version() {
            return Long.parseLong(prefix.substring(0, prefix.indexOf('-')));
        }
    }

    /** A run, which is in the snapshots from {@code addedBy} up to, but without, {@code removedBy}. */
    record Member(String id, String key, long addedBy, long removedBy, SortedMap<String, Part> parts) {
        static final long NEVER = Long.MAX_VALUE;

        /** A snapshot without a parent adds all of its runs, since a reader of all changes starts there. */
        long addedAsOf(Snapshot snapshot) {
            return snapshot.parentId == null ? snapshot.id : addedBy;
        }

        boolean isIn(Snapshot snapshot) {
            return addedBy <= snapshot.id && snapshot.id < removedBy;
        }
    }

    /**
     * One table of one run.
     *
     * @param layout its index among the history's
     * @param partitions for each column that its layout is partitioned by, or else none
     * @param failure why no manifest could be made of it. Its own is then empty, and its table is refused.
     */
    record Part(
            int layout,
            int files,
            long rows,
            long bytes,
            String manifest,
            long manifestBytes,
            List<Extent> partitions,
            @Nullable String failure) {
        Part {
            partitions = Objects.requireNonNullElse(partitions, List.of());
        }
    }

    /** The values of one column in a part. The ends are in Iceberg's binary form, as Base64, and absent if all are NULL. */
    record Extent(
            boolean hasNull,
            @Nullable String least,
            @Nullable String greatest) {}

    /** @param row a STRUCT of the columns */
    record TableLayout(String table, Type row, List<String> partitionedBy) {
        TableLayout {
            partitionedBy = Objects.requireNonNullElse(partitionedBy, List.of());
        }
    }

    /** A run with its part of one table. */
    record Share(Member run, Part part) {}

    static History empty(String place) {
        return new History(place, List.of(), List.of(), List.of());
    }

    /** The field ids stay. */
    History withoutSnapshots() {
        return new History(place, List.of(), List.of(), layouts);
    }

    /** As in SQL, names of tables and columns match whatever their case. */
    static String fold(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    TableLayout layoutOf(Share share) {
        return layouts.get(share.part.layout);
    }

    Snapshot current() {
        return snapshots.getLast();
    }

    /** The ids of the current snapshot's runs. */
    Set<String> standing() {
        return runs.stream()
                .filter(run -> run.removedBy == Member.NEVER)
                .map(Member::id)
                .collect(Collectors.toSet());
    }

    boolean shows(Ledger.Moment moment) {
        return !snapshots.isEmpty()
                && standing().equals(moment.shown().keySet())
                && runs.stream().allMatch(run -> moment.kept().contains(run.id));
    }

    long nextId(long nowMillis) {
        return snapshots.isEmpty() ? nowMillis : Math.max(nowMillis, current().id + 1);
    }

    /** With a snapshot of this moment, and without those that hold a run whose files are going. */
    History after(Ledger.Moment moment, long id, String prefix, List<Member> added, List<TableLayout> allLayouts) {
        SequencedMap<String, String> shown = moment.shown();
        List<Member> all = new ArrayList<>();
        for (Member run : runs) {
            boolean leaves = run.removedBy == Member.NEVER && !shown.containsKey(run.id);
            all.add(leaves ? new Member(run.id, run.key, run.addedBy, id, run.parts) : run);
        }
        all.addAll(added);
        // Spark's incremental read passes silently over a snapshot that removes rows, but fails where the parents end.
        boolean onlyAdds = !snapshots.isEmpty() && shown.keySet().containsAll(standing());
        Snapshot next = new Snapshot(
                id, onlyAdds ? current().id : null, added.isEmpty() ? null : "after-" + added.getLast().key, prefix);
        List<Member> going = Lists.filter(all, run -> !moment.kept().contains(run.id));
        List<Snapshot> whole = Lists.filter(
                Lists.join(snapshots, List.of(next)), snapshot -> going.stream().noneMatch(run -> run.isIn(snapshot)));
        List<Snapshot> kept = whole.subList(Math.max(0, whole.size() - KEPT_SNAPSHOTS), whole.size());
        return new History(place, kept, Lists.filter(all, run -> kept.stream().anyMatch(run::isIn)), allLayouts);
    }

    /** As it was when the snapshot of this id or tag was the current one. */
    Optional<History> at(String pin) {
        return snapshots.stream()
                .filter(snapshot -> pin.equals(Long.toString(snapshot.id)) || pin.equals(snapshot.tag))
                .findFirst()
                .map(last -> new History(place, snapshots.subList(0, snapshots.indexOf(last) + 1), runs, layouts));
    }

    /** The current tables, each as its latest run spells it, by its folded name. */
    SortedMap<String, String> tables() {
        return tablesIn(current());
    }

    SortedMap<String, String> tablesIn(Snapshot snapshot) {
        SortedMap<String, String> names = new TreeMap<>();
        for (Member run : Lists.filter(runs, run -> run.isIn(snapshot))) {
            run.parts.forEach((table, part) -> names.put(table, layouts.get(part.layout).table));
        }
        return names;
    }

    /** @param table a folded name */
    List<Share> sharesOf(String table, Snapshot snapshot) {
        List<Share> shares = new ArrayList<>();
        for (Member run : runs) {
            Part part = run.parts.get(table);
            if (part != null && run.isIn(snapshot)) {
                shares.add(new Share(run, part));
            }
        }
        return shares;
    }
}

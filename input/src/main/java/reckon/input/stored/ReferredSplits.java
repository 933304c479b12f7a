package reckon.input.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reckon.plan.Edge;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * Those of a task's splits whose rows it need not read, since they are regrouped. It sends each partition a {@link Reference}
 * in their place, and reports the same rows and digest as if it had sent them. Whatever it does not find is in its {@link #rest}.
 */
public final class ReferredSplits {
    /** @param counts the members' rows in each slice */
    private record Share(List<Entry> slices, BitSet members, long[] counts) {}

    private final Shelf shelf;
    private final RowNames names;
    private final Name group;
    private final Name slicing;
    private final List<Share> shares = new ArrayList<>();
    private final List<FileRead> reads = new ArrayList<>();
    private final SortedSet<Integer> files = new TreeSet<>();
    private List<Split> rest;
    private long inputRows;
    private long digest;
    private long fetchedBytes;

    /** @param source with a stable scan and hints */
    public ReferredSplits(Shelf shelf, String root, Source source, List<Split> splits, Slicing how) {
        this.shelf = shelf;
        names = new RowNames(shelf, root, source);
        group = Slicing.groupOf(shelf, names);
        slicing = shelf.name(how);
        rest = splits;
        ShelfHints hints = Objects.requireNonNull(source.hints());
        List<String> bundles = splits.stream()
                .flatMap(split -> hints.regroupedOf(split.file()).stream())
                .distinct()
                .toList();
        List<Name> sliceNames = IntStream.range(0, bundles.isEmpty() ? 0 : ShelfHints.SLICES)
                .mapToObj(slice -> Slicing.nameOf(shelf, slicing, slice))
                .toList();
        for (String bundle : bundles) {
            Map<Name, Entry> index = shelf.index(group, List.of(bundle));
            if (index.keySet().containsAll(sliceNames)) {
                take(index, Lists.map(sliceNames, index::get));
            }
        }
    }

    private void take(Map<Name, Entry> index, List<Entry> slices) {
        StoredEntries entries = StoredEntries.of(rest, names, index);
        Share share = new Share(slices, new BitSet(), new long[ShelfHints.SLICES]);
        Iterator<Optional<byte[]>> fetched = shelf.read(
                group, Lists.map(entries.found(), StoredEntries.Found::entry), bytes -> fetchedBytes += bytes);
        List<Split> left = new ArrayList<>(entries.rest());
        for (StoredEntries.Found found : entries.found()) {
            fetched.next()
                    .map(Member::decode)
                    // A source may have one file twice.
                    .filter(member -> !share.members().get(member.facts().number()))
                    .ifPresentOrElse(member -> add(found.split(), member, share), () -> left.add(found.split()));
        }
        left.sort(StoredEntries.IN_ORDER);
        rest = left;
        shares.add(share);
        // Its readers' part of the bundle.
        long rows = Arrays.stream(share.counts()).sum();
        fetchedBytes += (long) ((double) slices.stream().mapToLong(Entry::bytes).sum()
                * rows
                / Math.max(1, slices.stream().mapToLong(StoredSplit::rowsOf).sum()));
    }

    private void add(Split split, Member member, Share share) {
        share.members().set(member.facts().number());
        Arrays.setAll(share.counts(), slice -> share.counts()[slice] + member.counts()[slice]);
        reads.add(member.facts().head().read());
        files.add(split.file());
        inputRows += member.facts().head().inputRows();
        digest += member.facts().digest();
    }

    /** What is left to scan, in the files' order. */
    public List<Split> rest() {
        return rest;
    }

    /**
     * @param edge whose partitions divide the slices evenly
     * @param scanned what the task has sent on it of the rest
     * @return the same for all of its splits
     */
    public TaskReport.Sent send(Edge edge, TaskPorts ports, TaskReport.Sent scanned) {
        int width = ShelfHints.SLICES / edge.partitions();
        long allRows = scanned.rows();
        long bytes = scanned.bytes();
        for (Share share : shares) {
            for (int first = 0; first < ShelfHints.SLICES; first += width) {
                long rows = Arrays.stream(share.counts(), first, first + width).sum();
                if (rows > 0) {
                    byte[] page = new Reference(runOf(share.slices(), first, width), share.members(), rows).toPage();
                    ports.send(edge.id(), first / width, page, Math.toIntExact(rows));
                    allRows += rows;
                    bytes += page.length;
                }
            }
        }
        return new TaskReport.Sent(edge.id(), allRows, bytes, scanned.digest() + digest);
    }

    private Reference.Slices runOf(List<Entry> slices, int first, int width) {
        Entry start = slices.get(first);
        return new Reference.Slices(
                group,
                slicing,
                start.bundle(),
                first,
                start.offset(),
                Lists.map(
                        slices.subList(first, first + width),
                        entry -> new Reference.Extent(
                                entry.bytes(), entry.checksum(), Math.toIntExact(StoredSplit.rowsOf(entry)))));
    }

    /** The rows of the files that its rows were made from. */
    public long inputRows() {
        return inputRows;
    }

    /** As if it had read the files itself. */
    public Scanned scanned(int source) {
        return new Scanned(source, List.copyOf(reads), false, fetchedBytes, List.copyOf(files), true);
    }
}

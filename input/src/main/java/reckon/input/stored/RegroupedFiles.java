package reckon.input.stored;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/** Which regrouped bundle a run should use for each of a source's files, for the leader. It is one at most for each slicing. */
final class RegroupedFiles {
    private static final int REQUESTS = 64;

    /** @param leastSlice the least of its slices' names, which tells how it is sliced */
    record Bundle(String id, Name leastSlice, long bytes) {}

    record Listed(Bundle bundle, List<Entry> members) {}

    private final List<List<Bundle>> byFile;

    /** @param files by the names of their stored rows */
    RegroupedFiles(List<Listed> listed, Map<Name, Integer> files, int count) {
        byFile = Stream.<List<Bundle>>generate(() -> new ArrayList<>(1))
                .limit(listed.isEmpty() ? 0 : count)
                .toList();
        Map<Name, BitSet> taken = new HashMap<>();
        for (Listed each : listed) {
            BitSet done = taken.computeIfAbsent(each.bundle().leastSlice(), _ -> new BitSet());
            BitSet wanted = new BitSet();
            long spareRows = 0;
            for (Entry member : each.members()) {
                Integer file = files.get(member.name());
                boolean isWanted = file != null && !done.get(file);
                if (isWanted) {
                    wanted.set(Objects.requireNonNull(file));
                }
                spareRows += isWanted ? StoredSplit.rowsOf(member) : -StoredSplit.rowsOf(member);
            }
            // Its readers fetch the rows of all members, so at least half must be wanted.
            if (spareRows >= 0) {
                done.or(wanted);
                wanted.stream().forEach(file -> byFile.get(file).add(each.bundle()));
            }
        }
    }

    /** The largest first. It blocks for one listing, and for the indexes that this process has not seen. */
    static List<Listed> list(Shelf shelf, Name group) {
        return Parallel.map(shelf.bundles(group), REQUESTS, id -> listedOf(id, shelf.index(group, List.of(id))))
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong((Listed each) -> -each.bundle().bytes()))
                .toList();
    }

    private static List<Listed> listedOf(String id, Map<Name, Entry> index) {
        List<Entry> entries = List.copyOf(index.values());
        return entries.stream()
                .filter(entry -> StoredSplit.endPieceOf(entry) == 0)
                .map(Entry::name)
                .min(Comparator.comparing(Name::sha256))
                .map(slice -> new Listed(
                        new Bundle(
                                id,
                                slice,
                                entries.stream().mapToLong(Entry::bytes).sum()),
                        Lists.filter(entries, entry -> StoredSplit.endPieceOf(entry) > 0)))
                .stream()
                .toList();
    }

    List<String> idsOf(int file) {
        List<Bundle> own = of(file);
        return own.isEmpty() ? List.of() : own.size() == 1 ? List.of(own.getFirst().id) : Lists.map(own, Bundle::id);
    }

    List<Bundle> of(int file) {
        return byFile.isEmpty() ? List.of() : byFile.get(file);
    }
}

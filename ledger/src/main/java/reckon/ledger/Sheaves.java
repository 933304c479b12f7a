package reckon.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The older runs of a snapshot, packed in groups. Old records seldom change, so a snapshot packs only the groups that
 * differ from the last one's. For one thread at a time.
 */
final class Sheaves {
    private static final int RUNS = 64;

    private record Sheaf(List<Run> runs, byte[] bytes) {}

    private List<Sheaf> last = List.of();

    /** How many of so many runs go into sheaves. */
    static int shareOf(int runs) {
        return runs - runs % RUNS;
    }

    /** @param runs as many as {@link #shareOf} gives */
    List<byte[]> pack(List<Run> runs) {
        List<Sheaf> before = last;
        last = IntStream.range(0, runs.size() / RUNS)
                .mapToObj(i -> {
                    List<Run> own = runs.subList(i * RUNS, (i + 1) * RUNS);
                    return i < before.size() && before.get(i).runs.equals(own)
                            ? before.get(i)
                            : new Sheaf(List.copyOf(own), Replica.FORMAT.pack(own));
                })
                .toList();
        return last.stream().map(Sheaf::bytes).toList();
    }

    List<Run> unpack(List<byte[]> packed) {
        List<Run> runs = new ArrayList<>();
        last = packed.stream()
                .map(bytes ->
                        new Sheaf(List.of(Replica.FORMAT.unpack(bytes, Run[].class, "The ledger's snapshot")), bytes))
                .toList();
        last.forEach(sheaf -> runs.addAll(sheaf.runs));
        return runs;
    }
}

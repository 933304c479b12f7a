package reckon.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.planner.estimate.Costs;

/**
 * Bundles the pieces of a source's files into tasks of even size. Files go into one task only if they have the same
 * holders: a task whose files shared just one machine could not run after losing it, though every file had copies left.
 */
final class SplitBundler {
    private final List<Source.PinnedFile> files;
    private final double secondsPerByte;

    /** @param scanSeconds reading all the files, once they are open */
    SplitBundler(Source source, double scanSeconds) {
        files = source.files();
        secondsPerByte = scanSeconds
                / Math.max(
                        1, files.stream().mapToDouble(Source.PinnedFile::bytes).sum());
    }

    double seconds() {
        return files.stream().mapToDouble(this::seconds).sum();
    }

    /** About so many tasks, and at least one. */
    List<List<Split>> bundle(int tasks) {
        double taskSeconds = seconds() / tasks;
        List<Integer> readable = IntStream.range(0, files.size())
                .filter(file -> files.get(file).pieces() > 0)
                .boxed()
                .toList();
        List<List<Split>> bundles = new ArrayList<>();
        for (List<Integer> group : Lists.grouped(readable, this::holdersOf)) {
            bundles.addAll(cut(group, taskSeconds));
        }
        return bundles.isEmpty() ? List.of(List.of()) : bundles;
    }

    /** So many single pieces, evenly spaced over all files, in about so many tasks. All pieces, if there are no more. */
    List<List<Split>> evenlySpread(int wanted, int tasks) {
        long pieces = files.stream().mapToLong(Source.PinnedFile::pieces).sum();
        double stride = Math.max(1, (double) pieces / wanted);
        List<Split> picked = new ArrayList<>();
        long first = 0;
        for (int file = 0; file < files.size(); first += files.get(file++).pieces()) {
            for (long next;
                    (next = (long) ((picked.size() + 0.5) * stride))
                            < first + files.get(file).pieces(); ) {
                picked.add(new Split(file, (int) (next - first), (int) (next - first) + 1));
            }
        }
        int perTask = Math.max(1, Math.ceilDiv(picked.size(), tasks));
        List<List<Split>> bundles = Lists.grouped(picked, split -> holdersOf(split.file())).stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(perTask)))
                .toList();
        return bundles.isEmpty() ? List.of(List.of()) : bundles;
    }

    private List<String> holdersOf(int file) {
        return files.get(file).holders().stream().sorted().distinct().toList();
    }

    /** Lays the files end to end, and gives each piece to the task that its middle falls in. */
    private List<List<Split>> cut(List<Integer> group, double wantedSeconds) {
        double total =
                group.stream().mapToDouble(file -> seconds(files.get(file))).sum();
        double taskSeconds = total / Math.max(1, Math.rint(total / wantedSeconds));
        Map<Integer, List<Split>> tasks = new TreeMap<>();
        double start = 0;
        for (int file : group) {
            // Parts that are read from different copies have to be compared before the commit.
            boolean whole = files.get(file).holders().size() > 1 && seconds(files.get(file)) <= taskSeconds / 2;
            int pieces = whole ? 1 : files.get(file).pieces();
            double pieceSeconds = seconds(files.get(file)) / pieces;
            for (int first = 0; first < pieces; ) {
                int task = (int) ((start + (first + 0.5) * pieceSeconds) / taskSeconds);
                long beyond = (long) Math.ceil(((task + 1) * taskSeconds - start) / pieceSeconds - 0.5);
                int end = Math.clamp(beyond, first + 1, pieces);
                tasks.computeIfAbsent(task, _ -> new ArrayList<>())
                        .add(new Split(file, first, whole ? files.get(file).pieces() : end));
                first = end;
            }
            start += pieces * pieceSeconds;
        }
        return List.copyOf(tasks.values());
    }

    private double seconds(Source.PinnedFile file) {
        return Costs.FILE_OPEN_SECONDS + (double) file.bytes() * secondsPerByte;
    }

    /** Tasks start in their order. In this one the first few lie all over the input, so that their counts speak for all. */
    static <T> List<T> scattered(List<T> tasks) {
        return IntStream.range(0, tasks.size())
                .boxed()
                .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
                .map(tasks::get)
                .toList();
    }
}

package reckon.planner.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.planner.estimate.Costs;
import reckon.planner.estimate.StoredShare;

/**
 * Bundles the pieces of a source's files into tasks of even size. Files go into one task only if they have the same
 * holders: a task whose files shared just one machine could not run after losing it, though every file had copies left.
 *
 * <p>Of stored rows a task gets a stretch of one bundle, which is one request. The other files are spread over all tasks, so
 * that tasks are even whatever the store's speed, and the counts of the first speak for all.
 */
final class SplitBundler {
    /** Stored rows are all sent on. At this speed a task gets 15 MB of them, beside which its two requests' delay is small. */
    private static final double STORED_BYTES_A_SECOND = 500e6;

    private final List<Source.PinnedFile> files;
    private final double secondsPerByte;
    private final StoredShare stored;

    /** @param scanSeconds reading all the files, once they are open */
    SplitBundler(Source source, double scanSeconds) {
        files = source.files();
        stored = new StoredShare(source);
        secondsPerByte = scanSeconds
                / Math.max(
                        1, files.stream().mapToDouble(Source.PinnedFile::bytes).sum());
    }

    double seconds() {
        return IntStream.range(0, files.size())
                .mapToDouble(file -> stored.has(file) ? storedSeconds(file) : seconds(files.get(file)))
                .sum();
    }

    /** Of all the source's rows, the share that its scans will read. */
    double shareRead() {
        double all = stored.sourceRows();
        return stored.isEmpty() ? 1 : (all - stored.inputRows() + stored.rows()) / Math.max(1, all);
    }

    /** About so many tasks, and at least one. */
    List<List<Split>> bundle(int tasks) {
        double taskSeconds = seconds() / tasks;
        List<Integer> readable = IntStream.range(0, files.size())
                .filter(file -> files.get(file).pieces() > 0 && !stored.has(file))
                .boxed()
                .toList();
        if (!stored.isEmpty()) {
            double others = readable.stream()
                    .mapToDouble(file -> seconds(files.get(file)))
                    .sum();
            return withStored(cut(readable, others / tasks), tasks);
        }
        List<List<Split>> bundles = new ArrayList<>();
        for (List<Integer> group : Lists.grouped(readable, this::holdersOf)) {
            bundles.addAll(cut(group, taskSeconds));
        }
        return bundles.isEmpty() ? List.of(List.of()) : bundles;
    }

    /** Fills the tasks up with stored rows, those most that have least. No file then has holders. */
    private List<List<Split>> withStored(List<List<Split>> others, int wanted) {
        List<List<Split>> tasks = new ArrayList<>();
        double[] room = new double[Math.max(wanted, others.size())];
        double mean = seconds() / room.length;
        for (int task = 0; task < room.length; task++) {
            tasks.add(new ArrayList<>(task < others.size() ? others.get(task) : List.of()));
            room[task] = Math.max(
                    0,
                    mean
                            - tasks.getLast().stream()
                                    .mapToDouble(split -> shareOf(split) * seconds(files.get(split.file())))
                                    .sum());
        }
        List<Integer> order = stored.files();
        double scale = DoubleStream.of(room).sum()
                / order.stream().mapToDouble(this::storedSeconds).sum();
        int task = 0;
        double left = room[0];
        for (int file : order) {
            int first = 0;
            for (int end : stored.endsOf(file)) {
                Split entry = new Split(file, first, end);
                double seconds = shareOf(entry) * storedSeconds(file) * scale;
                while (left < seconds / 2 && task + 1 < room.length) {
                    left += room[++task];
                }
                tasks.get(task).add(entry);
                left -= seconds;
                first = end;
            }
        }
        return tasks.stream()
                .filter(splits -> !splits.isEmpty())
                .map(splits -> splits.stream()
                        .sorted(Comparator.comparingInt(Split::file).thenComparingInt(Split::firstPiece))
                        .toList())
                .toList();
    }

    private double shareOf(Split split) {
        return (double) (split.endPiece() - split.firstPiece())
                / files.get(split.file()).pieces();
    }

    private double storedSeconds(int file) {
        return Math.max(1, stored.bytesOf(file)) / STORED_BYTES_A_SECOND;
    }

    /** So many single pieces or stored entries, evenly spaced over all files, in about so many tasks. All pieces, if there are no more. */
    List<List<Split>> evenlySpread(int wanted, int tasks) {
        long pieces = files.stream().mapToLong(Source.PinnedFile::pieces).sum();
        double stride = Math.max(1, (double) pieces / wanted);
        List<Split> picked = new ArrayList<>();
        long first = 0;
        for (int file = 0; file < files.size(); first += files.get(file++).pieces()) {
            for (long next;
                    (next = (long) ((picked.size() + 0.5) * stride))
                            < first + files.get(file).pieces(); ) {
                picked.add(around(file, (int) (next - first)));
            }
        }
        List<Split> distinct = Lists.distinct(picked);
        int perTask = Math.max(1, Math.ceilDiv(distinct.size(), tasks));
        List<List<Split>> bundles = Lists.grouped(distinct, split -> holdersOf(split.file())).stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(perTask)))
                .toList();
        return bundles.isEmpty() ? List.of(List.of()) : bundles;
    }

    /** A stored entry is far quicker to read than one piece of its file. */
    private Split around(int file, int piece) {
        int first = 0;
        for (int end : stored.has(file) ? stored.endsOf(file) : List.<Integer>of()) {
            if (piece < end) {
                return new Split(file, first, end);
            }
            first = end;
        }
        return new Split(file, piece, piece + 1);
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
            boolean whole = staysWhole(files.get(file), taskSeconds);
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

    /**
     * Parts that are read from different copies have to be compared before the commit. Beside stored rows a task has only a
     * file or two, so each cut would add much to its footers and requests.
     */
    private boolean staysWhole(Source.PinnedFile file, double taskSeconds) {
        return stored.isEmpty()
                ? file.holders().size() > 1 && seconds(file) <= taskSeconds / 2
                : seconds(file) <= taskSeconds;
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

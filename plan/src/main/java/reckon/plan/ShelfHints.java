package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * In which bundles of stored work a task should look for the rows of its files, and how large the planner should take them to
 * be. They vouch for nothing: the task makes each name itself. Every task gets all of them, so what grows with the files stays packed.
 *
 * @param lots one for each different list of bundles that a file has
 * @param files for each, the number of its lot in digits of a fixed width. Empty if none has a bundle.
 * @param ends by file, the pieces before which its entries end, unless one entry has them all
 */
public record ShelfHints(List<Lot> lots, String files, SortedMap<Integer, List<Integer>> ends) {
    public static final ShelfHints NONE = new ShelfHints(List.of(), "", new TreeMap<>());

    /** Into how many a regrouped bundle is cut. Many counts of partitions divide it. */
    public static final int SLICES = 1536;

    private static final int RADIX = 36;
    private static final int DIGITS = 5;

    /**
     * The bytes and rows are those on the shelf, of the files that are there whole.
     *
     * @param regrouped the bundles that have the same rows in slices
     */
    public record Lot(
            List<String> bundles,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> regrouped,
            long bytes,
            long rows) {
        public Lot {
            regrouped = Objects.requireNonNullElse(regrouped, List.of());
        }

        public Lot(List<String> bundles, long bytes, long rows) {
            this(bundles, List.of(), bytes, rows);
        }

        private boolean hasBundlesOf(Lot other) {
            return bundles.equals(other.bundles) && regrouped.equals(other.regrouped);
        }
    }

    /** @param byFile a lot of each of a source's files alone */
    public static ShelfHints of(List<Lot> byFile, SortedMap<Integer, List<Integer>> ends) {
        List<Lot> lots = new ArrayList<>();
        Map<List<String>, Integer> numbers = new HashMap<>();
        StringBuilder files = new StringBuilder();
        // Neighbours mostly have the same bundles.
        for (int first = 0, end = 0; first < byFile.size(); first = end) {
            Lot own = byFile.get(first);
            int number = numbers.computeIfAbsent(Lists.join(own.bundles, own.regrouped), _ -> {
                lots.add(new Lot(own.bundles, own.regrouped, 0, 0));
                return lots.size() - 1;
            });
            long bytes = lots.get(number).bytes;
            long rows = lots.get(number).rows;
            for (; end < byFile.size() && byFile.get(end).hasBundlesOf(own); end++) {
                bytes += byFile.get(end).bytes;
                rows += byFile.get(end).rows;
            }
            lots.set(number, new Lot(own.bundles, own.regrouped, bytes, rows));
            String digits = Integer.toString(number, RADIX);
            files.repeat("0".repeat(DIGITS - digits.length()) + digits, end - first);
        }
        return lots.stream().allMatch(lot -> lot.bundles.isEmpty())
                ? NONE
                : new ShelfHints(lots, files.toString(), ends);
    }

    /** Only if there are any. */
    public int lotOf(int file) {
        // Planning comes here millions of times, and Integer.parseInt takes several times as long.
        int lot = 0;
        for (int at = file * DIGITS; at < (file + 1) * DIGITS; at++) {
            char digit = files.charAt(at);
            lot = lot * RADIX + (digit <= '9' ? digit - '0' : digit - 'a' + 10);
        }
        return lot;
    }

    /** Whether most of the stored rows lie in slices too, so that a scan may only have to refer to them. */
    public boolean isMostlyRegrouped() {
        long more = lots.stream()
                .mapToLong(lot -> lot.regrouped.isEmpty() ? -lot.bytes : lot.bytes)
                .sum();
        return more > 0;
    }

    public List<String> regroupedOf(int file) {
        return (file + 1) * DIGITS > files.length()
                ? List.of()
                : lots.get(lotOf(file)).regrouped();
    }

    public List<String> bundlesOf(int file) {
        return (file + 1) * DIGITS > files.length()
                ? List.of()
                : lots.get(lotOf(file)).bundles();
    }
}

package reckon.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * In which bundles of stored work a task should look for the rows of its files. They vouch for nothing: the task makes each
 * name itself. Every task gets all of them, so what grows with the files stays packed.
 *
 * @param bundles each different list that a file has
 * @param files for each, the number of its list in digits of a fixed width. Empty if none has any.
 */
public record ShelfHints(List<List<String>> bundles, String files) {
    public static final ShelfHints NONE = new ShelfHints(List.of(), "");

    private static final int RADIX = 36;
    private static final int DIGITS = 5;

    /** @param byFile the bundles of each of a source's files */
    public static ShelfHints of(List<List<String>> byFile) {
        List<List<String>> lists = new ArrayList<>();
        Map<List<String>, String> numbers = new HashMap<>();
        StringBuilder files = new StringBuilder();
        for (List<String> own : byFile) {
            files.append(numbers.computeIfAbsent(own, _ -> {
                lists.add(own);
                String digits = Integer.toString(lists.size() - 1, RADIX);
                return "0".repeat(DIGITS - digits.length()) + digits;
            }));
        }
        return lists.stream().allMatch(List::isEmpty) ? NONE : new ShelfHints(lists, files.toString());
    }

    public List<String> bundlesOf(int file) {
        int end = (file + 1) * DIGITS;
        return end > files.length() ? List.of() : bundles.get(Integer.parseInt(files, end - DIGITS, end, RADIX));
    }
}

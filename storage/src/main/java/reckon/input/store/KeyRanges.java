package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.s3.S3Store.Listed;
import reckon.s3.S3Store.Page;

/**
 * Lists many objects with several requests at once. What is left of a long range is cut at the folders that follow or,
 * without any, one place before that in which its keys are counting. Bad cuts only waste requests: the ranges always
 * cover every key.
 */
final class KeyRanges {
    private static final int AT_ONCE = 16;

    /** Each range wastes part of its last page, so a short listing is left whole. */
    private static final int PAGES_BEFORE_A_CUT = 3;

    /** The requests to a bucket. The key that they start after is empty for none. */
    interface Pages {
        /** The first, or the one of a token. That after a key is short, since a range may be empty. */
        Page objects(String after, @Nullable String token);

        /** Some of the folders right below a prefix that follow a key, in their order. */
        List<String> folders(String prefix, String after);
    }

    private final String prefix;
    private final Pages pages;
    private final Consumer<Listed> action;
    private final AtomicInteger ranges = new AtomicInteger(1);
    private final AtomicBoolean isUnordered = new AtomicBoolean();

    /** @param action is called by several threads */
    KeyRanges(String prefix, Pages pages, Consumer<Listed> action) {
        this.prefix = prefix;
        this.pages = pages;
        this.action = action;
    }

    /** Gives each object once, or twice if the store turns out not to list in order. */
    void list() {
        list("", null);
        if (isUnordered.get()) {
            String token = null;
            do {
                Page page = pages.objects("", token);
                page.objects().forEach(action);
                token = page.next();
            } while (token != null);
        }
    }

    /** @param last the greatest key of the range, or null if it has no end */
    private void list(String after, @Nullable String last) {
        String token = null;
        String before = after;
        String first = "";
        int count = 0;
        do {
            Page page = pages.objects(after, token);
            token = page.next();
            for (Listed object : page.objects()) {
                String key = object.address().key();
                if (compare(before, key) >= 0) {
                    isUnordered.set(true);
                }
                before = key;
                first = first.isEmpty() ? key : first;
                if (last == null || compare(key, last) <= 0) {
                    action.accept(object);
                } else {
                    token = null;
                }
            }
            boolean isLong = token != null && !first.isEmpty() && ++count % PAGES_BEFORE_A_CUT == 0;
            if (isLong && !isUnordered.get() && ranges.get() <= AT_ONCE / 2) {
                List<String> cuts = cuts(first, before, last);
                if (!cuts.isEmpty()) {
                    listBetween(Lists.join(List.of(before), cuts), last);
                    return;
                }
            }
        } while (token != null && !isUnordered.get());
    }

    private void listBetween(List<String> cuts, @Nullable String last) {
        ranges.addAndGet(cuts.size() - 1);
        var _ = Parallel.map(IntStream.range(0, cuts.size()).boxed().toList(), AT_ONCE, range -> {
            list(cuts.get(range), range + 1 < cuts.size() ? cuts.get(range + 1) : last);
            return ranges.decrementAndGet();
        });
        ranges.incrementAndGet();
    }

    /** Rising keys between the one that is reached and the range's end. */
    private List<String> cuts(String first, String reached, @Nullable String last) {
        Function<List<String>, List<String>> inside = keys -> keys.stream()
                .filter(key -> compare(key, reached) > 0 && (last == null || compare(key, last) < 0))
                .distinct()
                .sorted(KeyRanges::compare)
                .toList();
        List<String> cuts = List.of();
        for (int end = prefix.length();
                cuts.isEmpty() && reached.indexOf('/', end) >= 0;
                end = reached.indexOf('/', end) + 1) {
            cuts = inside.apply(pages.folders(reached.substring(0, end), reached));
        }
        List<String> all = cuts.isEmpty() ? inside.apply(countedOn(first, reached)) : cuts;
        int step = Math.max(1, Math.ceilDiv(all.size(), AT_ONCE - 1));
        return IntStream.range(0, all.size() / step)
                .mapToObj(i -> all.get((i + 1) * step - 1))
                .toList();
    }

    /** After {@code part-0000} and {@code part-0299}, those are {@code part-1} to {@code part-9}. */
    private List<String> countedOn(String first, String reached) {
        int counting = Arrays.mismatch(first.toCharArray(), reached.toCharArray());
        int[] places = IntStream.rangeClosed(prefix.length(), counting)
                .filter(place -> endOfKind(reached.charAt(place)) > 0)
                .toArray();
        if (places.length == 0) {
            return List.of();
        }
        int place = places[Math.max(0, places.length - 2)];
        return IntStream.rangeClosed(reached.charAt(place) + 1, endOfKind(reached.charAt(place)))
                .mapToObj(next -> reached.substring(0, place) + (char) next)
                .toList();
    }

    /** The last digit or letter after this one, or 0 if it is neither. */
    private static char endOfKind(char symbol) {
        if (symbol >= '0' && symbol <= '9') {
            return '9';
        }
        return symbol >= 'a' && symbol <= 'z' ? 'z' : symbol >= 'A' && symbol <= 'Z' ? 'Z' : 0;
    }

    private static int compare(String one, String other) {
        return Arrays.compareUnsigned(one.getBytes(UTF_8), other.getBytes(UTF_8));
    }
}

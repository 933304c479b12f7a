package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Lists;
import reckon.s3.S3Address;
import reckon.s3.S3Store.Listed;
import reckon.s3.S3Store.Page;

class KeyRangesTest {
    private static final Comparator<String> AS_BYTES =
            Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final int PAGE = 100;

    /** For each request, the key that its range starts after. */
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();

    @ParameterizedTest
    @ValueSource(strings = {"in/depot-%1$05d.parquet", "in/events/day=%2$s/depot-%1$05d.parquet"})
    void longListingsAreCutIntoManyRangesWithFewMoreRequests(String name) {
        List<String> keys = keys(10_000, i -> name.formatted(i, LocalDate.ofEpochDay(i / 100)));
        assertThat(listed(keys)).isEqualTo(keys);
        assertThat(requests).hasSizeLessThan(200);
        assertThat(Set.copyOf(requests)).allMatch(after -> Collections.frequency(requests, after) <= 15);
    }

    @Test
    void anyNamesAreListedOnceEach() {
        List<String> symbols = List.of("0", "1", "9", "a", "y", "z", "Z", "/", "-", "=", "é", "\uFFFD", "😀");
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            int kinds = 2 + seed % (symbols.size() - 1);
            List<String> keys = keys(
                    3000,
                    _ -> "in/"
                            + String.join(
                                    "",
                                    random.ints(random.nextInt(12), 0, kinds)
                                            .mapToObj(symbols::get)
                                            .toList()));
            assertThat(listed(keys)).isEqualTo(keys);
        }
    }

    @Test
    void aStoreThatListsInNoOrderLosesNoObject() {
        List<String> keys = new ArrayList<>(keys(1000, "in/%04d"::formatted));
        Collections.shuffle(keys.subList(PAGE, keys.size()), new Random(1));
        assertThat(Set.copyOf(listed(keys))).isEqualTo(Set.copyOf(keys));
    }

    private static List<String> keys(int count, IntFunction<String> name) {
        return IntStream.range(0, count)
                .mapToObj(name)
                .distinct()
                .sorted(AS_BYTES)
                .toList();
    }

    private List<String> listed(List<String> keys) {
        Queue<String> found = new ConcurrentLinkedQueue<>();
        KeyRanges.Pages pages = new KeyRanges.Pages() {
            @Override
            public Page objects(String after, @Nullable String token) {
                requests.add(after);
                List<String> rest = following(after);
                int start = token == null ? 0 : Integer.parseInt(token);
                int end = Math.min(rest.size(), start + PAGE);
                return new Page(
                        Lists.map(rest.subList(start, end), key -> new Listed(new S3Address("b", key), 1, "")),
                        end < rest.size() ? Integer.toString(end) : null);
            }

            @Override
            public List<String> folders(String prefix, String after) {
                return following(after).stream()
                        .filter(key -> key.startsWith(prefix) && key.indexOf('/', prefix.length()) >= 0)
                        .map(key -> key.substring(0, key.indexOf('/', prefix.length()) + 1))
                        .distinct()
                        .limit(PAGE)
                        .toList();
            }

            private List<String> following(String after) {
                return Lists.filter(keys, key -> AS_BYTES.compare(key, after) > 0);
            }
        };
        new KeyRanges("in/", pages, object -> found.add(object.address().key())).list();
        return found.stream().sorted(AS_BYTES).toList();
    }
}

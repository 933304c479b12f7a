package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.s3.MockStore.Answer;
import reckon.s3.S3Store.Listed;
import reckon.s3.S3Store.Page;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

class WideListingTest {
    private static final List<String> WORDS = List.of(
            "kiel", "kiel-nord", "kiel.alt", "k", "K", "0", "09", "9", "9~", "9~x", ":", "z", "{", "ü", "_", "a=1");

    private final Queue<WideListing.Request> requests = new ConcurrentLinkedQueue<>();

    @Test
    void anyKeysAreAllFoundAndNoListingStartsInsideAFolder() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            NavigableSet<String> keys = keys(random, 1 + random.nextInt(400));
            int pageKeys = 1 + random.nextInt(20);
            String prefix = List.of("", "k", "kiel", "kiel/").get(seed % 4);
            assertThat(listed(request -> pageOf(keys, request, pageKeys), prefix))
                    .as("seed " + seed)
                    .isEqualTo(keys.subSet(prefix, prefix + Character.MAX_VALUE));
        }
        assertThat(requests)
                .filteredOn(request -> request.after() != null)
                .isNotEmpty()
                .allMatch(
                        request -> request.after().indexOf('/', request.prefix().length()) < 0);
    }

    /** A model once hid a fault of MinIO's, so this asks a real one, with short pages. */
    @Test
    void aRealStoreGivesAllKeysToo() throws IOException {
        S3Store store = LocalS3.shared().store();
        String bucket = LocalS3.shared().newBucket().bucket();
        Set<String> keys = keys(new Random(1), 400).stream()
                .gather(Gatherers.mapConcurrent(8, key -> {
                    // MinIO lists nothing below a key that is an object too.
                    store.put(new S3Address(bucket, key + "#"), new byte[1]);
                    return key + "#";
                }))
                .collect(Collectors.toSet());
        for (int pageKeys : List.of(5, 17, 60)) {
            WideListing.Pages pages = request -> {
                ListObjectsV2Response page = store.call(
                        "list",
                        client -> client.listObjectsV2(it -> it.bucket(bucket)
                                .prefix(request.prefix())
                                .startAfter(request.after())
                                .continuationToken(request.token())
                                .delimiter(request.isShallow() ? "/" : null)
                                .maxKeys(pageKeys)));
                return new Page(
                        page.contents().stream().map(it -> object(it.key())).toList(),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix).toList(),
                        page.isTruncated() ? page.nextContinuationToken() : null);
            };
            assertThat(listed(pages, "")).isEqualTo(keys);
        }
    }

    @Test
    void countedNamesNeedNoTokenAndFewMoreRequestsThanPages() {
        NavigableSet<String> keys = IntStream.range(0, 86_400)
                .mapToObj(number -> "events/depot-%03d-%03d.parquet".formatted(number / 96, number % 96))
                .collect(Collectors.toCollection(TreeSet::new));
        assertThat(listed(request -> pageOf(keys, request, 1000), "events")).isEqualTo(keys);
        assertThat(requests).hasSizeBetween(87, 120).allMatch(request -> request.token() == null);
    }

    @Test
    void keysInNoOrderAreListedByTokens() {
        List<String> keys = new ArrayList<>(keys(new Random(2), 300));
        Collections.shuffle(keys, new Random(2));
        WideListing.Pages pages = request -> {
            int start = request.token() == null ? 0 : Integer.parseInt(request.token());
            int end = Math.min(start + 30, keys.size());
            return new Page(
                    keys.subList(start, end).stream()
                            .map(WideListingTest::object)
                            .toList(),
                    List.of(),
                    end < keys.size() ? Integer.toString(end) : null);
        };
        assertThat(listed(pages, "")).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(requests).allMatch(request -> request.prefix().isEmpty() && request.after() == null);
    }

    @Test
    void aDirectoryBucketIsListedFromTheLastSlash() throws IOException {
        String contents = "<Contents><Key>night/%s</Key><Size>1</Size><ETag>1</ETag></Contents>";
        try (MockStore mock =
                new MockStore(exchange -> exchange.getRequestURI().getQuery().endsWith("prefix=night/")
                        ? new Answer(
                                200,
                                "<ListBucketResult><IsTruncated>false</IsTruncated>" + contents.formatted("rates/a")
                                        + contents.formatted("events/a") + "</ListBucketResult>")
                        : Answer.error(400, "InvalidRequest"))) {
            List<String> found = new ArrayList<>();
            new S3Store(mock.settings())
                    .forEach(
                            "bucket",
                            "night/events",
                            it -> found.add(it.address().key()));
            assertThat(found).containsExactly("night/events/a");
        }
    }

    private Set<String> listed(WideListing.Pages pages, String prefix) {
        Set<String> found = ConcurrentHashMap.newKeySet();
        new WideListing(
                        request -> {
                            requests.add(request);
                            return pages.ask(request);
                        },
                        object -> found.add(object.address().key()))
                .list(prefix);
        return found;
    }

    private static NavigableSet<String> keys(Random random, int count) {
        NavigableSet<String> keys = new TreeSet<>();
        while (keys.size() < count) {
            StringBuilder key = new StringBuilder();
            for (int left = random.nextInt(4); left >= 0; left--) {
                key.append(WORDS.get(random.nextInt(random.nextBoolean() ? 3 : WORDS.size())));
                key.append(left > 0 && random.nextBoolean() ? "/" : "");
            }
            keys.add(key.toString());
        }
        return keys;
    }

    private static Page pageOf(NavigableSet<String> keys, WideListing.Request request, int pageKeys) {
        String after = request.token() != null ? request.token() : request.after();
        List<String> rest = keys.tailSet(request.prefix()).stream()
                .takeWhile(key -> key.startsWith(request.prefix()))
                .filter(key -> after == null || key.compareTo(after) > 0)
                .map(key -> {
                    int slash = request.isShallow()
                            ? key.indexOf('/', request.prefix().length())
                            : -1;
                    return slash < 0 ? key : key.substring(0, slash + 1);
                })
                .distinct()
                .limit(pageKeys + 1L)
                .toList();
        List<String> page = rest.subList(0, Math.min(pageKeys, rest.size()));
        return new Page(
                page.stream()
                        .filter(key -> !key.endsWith("/"))
                        .map(WideListingTest::object)
                        .toList(),
                page.stream().filter(key -> key.endsWith("/")).toList(),
                rest.size() > pageKeys ? page.getLast() : null);
    }

    private static Listed object(String key) {
        return new Listed(new S3Address("bucket", key), 1, "1");
    }
}

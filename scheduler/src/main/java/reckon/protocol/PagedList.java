package reckon.protocol;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import reckon.plan.Json;
import tools.jackson.core.type.TypeReference;

/** A list that is encoded in pages, and decodes only those that are read. Safe for any thread. */
final class PagedList<T> extends AbstractList<T> implements RandomAccess {
    private static final int PAGE_ITEMS = 32;
    private static final int MOST_IN_A_ROW = 4096;

    record Encoded(int size, List<byte[]> pages) {}

    private final Encoded encoded;
    private final TypeReference<List<T>> pageType;
    private final ConcurrentMap<Integer, List<T>> decoded = new ConcurrentHashMap<>();

    PagedList(Encoded encoded, TypeReference<List<T>> pageType) {
        this.encoded = encoded;
        this.pageType = pageType;
    }

    static Encoded encode(List<?> items) {
        IntStream pages = IntStream.range(0, Math.ceilDiv(items.size(), PAGE_ITEMS));
        return new Encoded(
                items.size(),
                (items.size() > MOST_IN_A_ROW ? pages.parallel() : pages)
                        .mapToObj(page -> Json.BINARY.writeValueAsBytes(List.copyOf(
                                items.subList(page * PAGE_ITEMS, Math.min(items.size(), (page + 1) * PAGE_ITEMS)))))
                        .toList());
    }

    @Override
    public T get(int index) {
        return decoded.computeIfAbsent(
                        Objects.checkIndex(index, size()) / PAGE_ITEMS,
                        page -> Json.BINARY.readValue(encoded.pages().get(page), pageType))
                .get(index % PAGE_ITEMS);
    }

    @Override
    public int size() {
        return encoded.size();
    }
}

package reckon.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripedObjectsTest {
    private static final int STRIPE_BYTES = 600_000;

    private record Part(int number) {}

    private final MemoryShelves store = new MemoryShelves();
    private final Shelf shelf = new BundleShelf(new StripedObjects(store, STRIPE_BYTES), Scope.of("", "UTC"));
    private final Name group = shelf.name(new Part(-1));
    private final List<byte[]> written = new ArrayList<>();

    @TempDir
    Path scratch;

    /** Its entries begin and end anywhere, and one spans several stripes. */
    private List<Entry> store() {
        Random random = new Random(1);
        try (Bundle bundle = shelf.create(group, scratch)) {
            for (int number = 0; number < 60; number++) {
                written.add(new byte[number == 7 ? 3 * STRIPE_BYTES : random.nextInt(200_000)]);
                random.nextBytes(written.getLast());
                bundle.add(shelf.name(new Part(number)), written.getLast());
            }
            return bundle.finish();
        }
    }

    @Test
    void aLargeBundleIsManyObjectsAndReadsAsOne() {
        List<Entry> entries = store();
        assertThat(store.objects().values()).hasSizeGreaterThan(10).allMatch(bytes -> bytes.length < 2 * STRIPE_BYTES);
        assertThat(scratch).isEmptyDirectory();
        assertThat(shelf.bundles(group)).hasSize(1);
        assertThat(shelf.index(group).values()).containsExactlyInAnyOrderElementsOf(entries);
        List<byte[]> read = new ArrayList<>();
        shelf.read(group, entries).forEachRemaining(bytes -> read.add(bytes.orElseThrow()));
        assertThat(read).containsExactlyElementsOf(written);

        assertThat(shelf.expire(Instant.EPOCH, Long.MAX_VALUE))
                .isEqualTo(store.objects().values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum());
        shelf.clear();
        assertThat(store.objects()).isEmpty();
    }

    @Test
    void aForeseenBundleIsTheSameAndIsUploadedWhileItIsMade() {
        List<Entry> entries = store();
        shelf.clear();
        List<Shelf.Foreseen> foreseen = new ArrayList<>();
        List<Integer> objectsSoFar = new ArrayList<>();
        for (byte[] bytes : written) {
            foreseen.add(new Shelf.Foreseen(entries.get(foreseen.size()).name(), bytes.length, 5, () -> {
                objectsSoFar.add(store.objects().size());
                return bytes;
            }));
        }

        shelf.store(group, foreseen, List.of(), scratch);

        assertThat(objectsSoFar.getLast()).isPositive();
        assertThat(scratch).isEmptyDirectory();
        List<Entry> found =
                shelf.index(group).values().stream().sorted(Entry.BY_PLACE).toList();
        assertThat(found).allMatch(entry -> entry.count() == 5);
        List<byte[]> read = new ArrayList<>();
        shelf.read(group, found).forEachRemaining(bytes -> read.add(bytes.orElseThrow()));
        assertThat(read).containsExactlyElementsOf(written);
    }

    @Test
    void aLostStripeIsAMissOfItsOwnEntries() {
        List<Entry> entries = store();
        store.objects().keySet().removeIf(path -> path.endsWith(".0"));
        assertThat(shelf.read(group, entries.subList(0, 1)).next()).isEqualTo(Optional.empty());
        assertThat(shelf.read(group, entries.subList(59, 60)).next()).contains(written.getLast());
    }

    @Test
    void theStripesOfAWriterThatDiedAreNoBundleAndExpire() {
        var _ = store();
        store.objects().remove(group + "/" + shelf.bundles(group).getFirst());
        assertThat(shelf.bundles(group)).isEmpty();
        shelf.clear();
        assertThat(store.objects()).isEmpty();
    }
}

package reckon.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Lists;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Store;

class ShelfTest {
    private static final Scope SCOPE = new Scope("", "build", "UTC");
    private static final Name GROUP = name(-1);

    private record Numbered(int number) {}

    private final MemoryShelves memory = new MemoryShelves();
    private final Shelf shelf = memory.shelf(SCOPE);

    @TempDir
    Path folder;

    @Test
    void aFolderKeepsWhatWasFinished() {
        keepsWhatWasFinished(Shelf.of(folder.resolve("warehouse").toString(), SCOPE));

        assertThat(folder.resolve("warehouse.work")).isEmptyDirectory();
        assertThat(folder.resolve("warehouse")).doesNotExist();
    }

    @Test
    void aBucketKeepsWhatWasFinished() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        keepsWhatWasFinished(
                new BundleShelf(new S3Objects(s3.store(), s3.newBucket().resolve("work")), SCOPE));
    }

    @Test
    void aBucketThatRefusesHasNothingAndFailsNoRun() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        AtomicBoolean refuses = new AtomicBoolean();
        try (FaultyProxy door =
                new FaultyProxy("127.0.0.1", s3.endpoint(), (_, _) -> refuses.get() ? Fault.DENY : Fault.NONE)) {
            S3Store through = new S3Store(s3.settings(Duration.ofSeconds(30), door.endpoint()));
            Shelf closed = new BundleShelf(new S3Objects(through, s3.newBucket().resolve("work")), SCOPE);
            List<Entry> entries = store(closed, 0, 2, 10);
            refuses.set(true);

            List<Exception> trouble = new CopyOnWriteArrayList<>();
            assertThat(read(closed.telling(trouble::add), entries)).containsOnly(Optional.empty());
            assertThat(trouble).isNotEmpty();
            assertThat(closed.index(GROUP)).isEmpty();
            assertThat(closed.marked(GROUP, Mark.NONE)).isEmpty();
            assertThat(read(closed, entries)).containsOnly(Optional.empty());
            try (Bundle bundle = closed.create(GROUP, folder)) {
                bundle.add(name(2), bytes(2, 10));
                assertThat(bundle.finishOrDrop()).isEmpty();
            }
        }
    }

    @Test
    void whatIsGoneIsNoTroubleOfTheStore() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        for (Shelf real : List.of(
                Shelf.of(folder.resolve("warehouse").toString(), SCOPE),
                new BundleShelf(new S3Objects(s3.store(), s3.newBucket().resolve("work")), SCOPE))) {
            List<Entry> entries = store(real, 0, 2, 10);
            real.clear();
            List<Exception> trouble = new CopyOnWriteArrayList<>();

            assertThat(read(real.telling(trouble::add), entries)).containsOnly(Optional.empty());
            assertThat(trouble).isEmpty();
        }
    }

    private void keepsWhatWasFinished(Shelf real) {
        List<Entry> small = store(real, 0, 3, 10);
        List<Entry> large = store(real, 3, 10, 900_000);
        try (Bundle dropped = real.create(GROUP, folder)) {
            dropped.add(name(99), bytes(99, 2_000_000));
        }

        Map<Name, Entry> index = real.index(GROUP);
        assertThat(index.values()).containsExactlyInAnyOrderElementsOf(Lists.join(small, large));
        assertThat(real.index(GROUP, List.of(small.getFirst().bundle(), "no bundle"))
                        .values())
                .containsExactlyInAnyOrderElementsOf(small);
        assertThat(real.index(name(-2))).isEmpty();
        assertThat(Lists.map(
                        read(real, List.of(large.get(5), small.get(0), small.get(2), large.get(0))),
                        Optional::orElseThrow))
                .containsExactly(bytes(8, 900_000), bytes(0, 10), bytes(2, 10), bytes(3, 900_000));
        assertThat(folder).isDirectoryNotContaining("glob:**/bundle-*");

        real.clear();
        assertThat(real.index(GROUP)).isEmpty();
        assertThat(read(real, small)).containsOnly(Optional.empty());
    }

    @Test
    void aDamagedEntryIsAMissUntilItIsStoredAgain() {
        List<Entry> entries = store(shelf, 0, 3, 10);
        memory.objects().firstEntry().getValue()[15] ^= 1;

        assertThat(Lists.map(read(shelf, entries), Optional::isPresent)).containsExactly(true, false, true);
        List<Entry> again = store(shelf, 1, 2, 10);
        assertThat(shelf.index(GROUP)).containsEntry(name(1), again.getFirst());
    }

    @Test
    void bytesAreNotTakenForThoseOfAnotherName() {
        Entry entry = store(shelf, 0, 1, 10).getFirst();

        assertThat(read(shelf, List.of(new Entry(name(1), entry.bundle(), 0, 10, entry.checksum(), 0))))
                .containsExactly(Optional.empty());
    }

    @Test
    void aBundleWithADamagedIndexHasNothing() {
        store(shelf, 0, 3, 10);
        memory.objects().firstEntry().getValue()[70] ^= 1;

        assertThat(shelf.index(GROUP)).isEmpty();
    }

    @Test
    void neighboursShareARequest() {
        List<Long> requests = new ArrayList<>();
        shelf.read(GROUP, store(shelf, 0, 100, 1000), requests::add).forEachRemaining(_ -> {});

        assertThat(requests).containsExactly(100_000L);
    }

    @Test
    void manySmallBundlesBecomeOneThatIsAsOldAsTheFirst() {
        String first = store(shelf, 0, 1, 10).getFirst().bundle();
        IntStream.range(1, 16).forEach(i -> store(shelf, i, i + 1, 10));
        shelf.compact(GROUP, folder);
        assertThat(memory.objects()).hasSize(16);

        store(shelf, 16, 17, 10);
        shelf.compact(GROUP, folder);
        assertThat(memory.objects()).hasSize(1);
        assertThat(shelf.index(GROUP)).hasSize(17).allSatisfy((_, entry) -> {
            assertThat(entry.bundle()).contains(first.split("-", -1)[1]);
            assertThat(read(shelf, List.of(entry)).getFirst()).hasValue(bytes((int) entry.count(), 10));
        });
    }

    @Test
    void theOldestBundlesGoBeyondTheBoundAndAllGoWithAge() {
        IntStream.range(0, 4).forEach(i -> store(shelf, i, i + 1, 1000));

        assertThat(shelf.expire(Instant.EPOCH, 2500)).isBetween(2000L, 2500L);
        assertThat(shelf.index(GROUP)).containsOnlyKeys(name(2), name(3));
        assertThat(shelf.expire(Instant.now().plusSeconds(60), 2500)).isZero();
        assertThat(memory.objects()).isEmpty();
    }

    @Test
    void aCopyGoesBeforeItsOriginal() {
        String original = store(shelf, 0, 1, 1000).getFirst().bundle();
        shelf.store(
                GROUP, List.of(new Shelf.Foreseen(name(1), 1000, 0, () -> bytes(1, 1000))), List.of(original), folder);

        shelf.expire(Instant.EPOCH, 1500);

        assertThat(shelf.index(GROUP)).containsOnlyKeys(name(0));
    }

    private List<Entry> store(Shelf target, int first, int end, int length) {
        try (Bundle bundle = target.create(GROUP, folder)) {
            IntStream.range(first, end).forEach(i -> bundle.add(name(i), bytes(i, length), i));
            return bundle.finish();
        }
    }

    private static List<Optional<byte[]>> read(Shelf source, List<Entry> entries) {
        List<Optional<byte[]>> all = new ArrayList<>();
        source.read(GROUP, entries).forEachRemaining(all::add);
        return all;
    }

    private static byte[] bytes(int seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private static Name name(int number) {
        return Name.of(SCOPE, new Numbered(number));
    }
}

package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Hashes;
import reckon.columns.Pages;
import reckon.columns.RecordingPorts;
import reckon.columns.Router;
import reckon.columns.Rows;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** Texts that are long enough to be referred to, beside sorts and searches of plain Java lists. */
class LongTextsTest {
    private static final Column KEY = new Column(1, "key", Type.BIGINT);
    private static final Column NOTE = new Column(2, "note", Type.VARCHAR);
    private static final Column SIZE = new Column(3, "size", Type.BIGINT);
    private static final Column RESULT = new Column(4, "result", Type.BIGINT);
    private static final List<Column> COLUMNS = List.of(KEY, NOTE, SIZE);
    private static final List<Type> TYPES = Lists.map(COLUMNS, Column::type);
    private static final Rel INPUT = new Rel.Receive(0, COLUMNS);

    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    /** Some seeds have few keys, some NULLs, some repeated texts, and some texts of few letters. */
    private static List<List<Object>> rows(int seed, Random random) {
        int keys = List.of(1, 40, 3000, 1_000_000).get(seed % 4);
        String letters = seed % 5 == 4 ? "0123456789abcdef" : "abcdefghijklmnopqrstuvwxyz .,";
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < 5000; row++) {
            var note = new StringBuilder();
            random.ints(random.nextInt(20) == 0 ? 0 : random.nextInt(30, 150), 0, letters.length())
                    .forEach(letter -> note.append(letters.charAt(letter)));
            List<Object> fresh = Arrays.asList(
                    (long) random.nextInt(keys),
                    seed % 3 == 0 && random.nextInt(9) == 0 ? null : note.toString(),
                    (long) random.nextInt(3));
            List<Object> earlier = row > 0 && random.nextInt(8) == 0 ? rows.get(random.nextInt(row)) : fresh;
            rows.add(Arrays.asList(earlier.get(0), earlier.get(1), fresh.get(2)));
        }
        return rows;
    }

    /** As vectors, as pages, and as some rows of pages. */
    private static List<Batch> inAnyForm(List<List<Object>> rows, Random random) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += 500) {
            List<List<Object>> some = rows.subList(from, from + 500);
            int form = random.nextInt(3);
            if (form == 0) {
                batches.add(Rows.batch(TYPES, some, random));
                continue;
            }
            List<List<Object>> padded = form == 1 ? some : Lists.join(rows.subList(0, 7), some);
            List<byte[]> pages = List.of(
                    Pages.encode(plain(padded.subList(0, 200), random)),
                    Pages.encode(plain(padded.subList(200, padded.size()), random)));
            Batch read =
                    Pages.decode(pages.iterator(), new int[] {0, 1, 2}, 1000).next();
            batches.add(Deferred.select(
                    read, IntStream.range(padded.size() - 500, padded.size()).toArray(), 500));
        }
        return batches;
    }

    private static Batch plain(List<List<Object>> rows, Random random) {
        Batch any = Rows.batch(TYPES, rows, random);
        return new Batch(any.rows(), List.of(any.vector(0), Vectors.plain(any.vector(1), any.rows()), any.vector(2)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSortBreaksItsTiesByTextsThatItOnlyCarries(int seed) {
        var random = new Random(seed);
        List<List<Object>> rows = rows(seed, random);
        var window = new Window(new Rel.Window(
                INPUT,
                List.of(),
                List.of(SortKey.ascending(KEY)),
                List.of(NOTE, SIZE),
                List.of(WindowCall.of(RESULT, "row_number"))));
        inAnyForm(rows, random).forEach(window::add);
        List<List<Object>> expected = new ArrayList<>();
        rows.stream()
                .sorted(Comparator.<List<Object>, Long>comparing(row -> (Long) row.get(0))
                        .thenComparing(row -> (String) row.get(1), Comparator.nullsLast(Comparator.naturalOrder()))
                        .thenComparing(row -> (Long) row.get(2)))
                .forEach(row -> expected.add(Arrays.asList(row.get(0), row.get(1), row.get(2), expected.size() + 1L)));
        assertThat(Rows.of(window.finish())).isEqualTo(expected);
    }

    @Test
    void aSortNeedsLittleMoreThanTheTextsThatItCarries() {
        var random = new Random(1);
        Batch batch = plain(rows(1, random), random);
        var window = new Window(new Rel.Window(
                INPUT, List.of(KEY), List.of(), List.of(NOTE), List.of(WindowCall.of(RESULT, "row_number"))));
        window.add(batch);
        assertThat(window.neededBytes()).isBetween(Batches.sizeInBytes(batch), Batches.sizeInBytes(batch) + 41L * 5000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRouterSendsAndDigestsThemAsAnyOthers(int seed) {
        var random = new Random(seed);
        List<List<Object>> rows = rows(seed, random);
        int partitions = 1 + seed % 7;
        var ports = new RecordingPorts(partitions);
        var edge = new Edge(0, 0, COLUMNS, new Edge.Routing.Hash(List.of(KEY)), partitions, Edge.Mode.KEEP, 0, 0);
        var router = new Router(edge, 0, ports, 200_000);
        inAnyForm(rows, random).forEach(router::add);
        assertThat(router.finish().digest()).isEqualTo(Hashes.digest(plain(rows, random)));
        BatchStream sent = Pages.decode(ports.pages().iterator(), new int[] {0, 1, 2}, 1000);
        assertThat(Rows.counted(Rows.of(sent))).isEqualTo(Rows.counted(rows));
    }

    @Test
    void rangesOfTextsThatAllBeginAlike() {
        List<String> cuts = List.of("INV-2027-0", "INV-2027-00000001a", "INV-2027-00000001b", "INV-2027-5");
        List<String> texts = Lists.join(
                cuts,
                List.of(
                        "",
                        "A",
                        "INV",
                        "INV-2027-",
                        "INV-2027-00000001",
                        "INV-2027-00000001aa",
                        "INV-2027-6",
                        "INV-2028",
                        "Z"));
        for (boolean descending : new boolean[] {false, true}) {
            Rel input = new Rel.Receive(0, List.of(NOTE));
            var ranges = new AssignRange(
                    new Rel.AssignRange(input, List.of(new SortKey(NOTE, descending, false)), input, RESULT),
                    Batches.stream(List.of(new Batch(cuts.size(), List.of(Vectors.strings(cuts))))));
            Batch ranged = ranges.apply(new Batch(texts.size(), List.of(Vectors.strings(texts))));
            assertThat(((Vector.Longs) ranged.vector(1)).values())
                    .isEqualTo(texts.stream()
                            .mapToLong(text -> cuts.stream()
                                    .filter(cut -> descending ? cut.compareTo(text) >= 0 : cut.compareTo(text) <= 0)
                                    .count())
                            .toArray());
        }
    }
}

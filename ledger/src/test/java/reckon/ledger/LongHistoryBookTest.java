package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Retention;
import reckon.plan.Type;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

/** A book carries its answers from one run to the next. Its twin is read from a snapshot, and works them all out anew. */
class LongHistoryBookTest {
    private static final List<String> INDEXES = List.of("a", "b");

    private final Book book = new Book();
    private final Map<String, Run> byKey = new LinkedHashMap<>();
    private final Random random = new Random();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void answersAreThoseOfABookWithoutAMemory(int seed) {
        random.setSeed(seed);
        for (int step = 0; step < 1000; step++) {
            Book copy = book.copy();
            List<Run> before = book.runs();
            book.store(change(step));
            assertThat(copy.runs()).isEqualTo(before);
            assertThat(book.runs()).isEqualTo(List.copyOf(byKey.values()));
            Book twin = new Book(book.stored());
            assertThat(answersOf(book, book.published()))
                    .as("step %d", step)
                    .isEqualTo(answersOf(twin, twin.published()));
            List<Run> shown = Lists.filter(
                    book.published().all(),
                    run -> run.state() == Run.State.COMMITTED && run.key().hashCode() % 2 == 0);
            assertThat(answersOf(book, book.visible("").plus(shown, book.published())))
                    .as("step %d", step)
                    .isEqualTo(answersOf(
                            twin,
                            twin.published().only(run -> run.state() == Run.State.PUBLISHED || shown.contains(run))));
        }
        assertThat(book.published().all()).hasSizeGreaterThan(200);
    }

    private Change change(int step) {
        List<Run> runs = book.runs();
        String anyKey = "night-" + random.nextInt(runs.size() + 2);
        if (random.nextInt(25) == 0) {
            String key = random.nextBoolean() ? anyKey : "night-" + runs.size();
            String index = INDEXES.get(random.nextInt(2));
            List<Amendment> kinds = List.of(
                    new Amendment.Adopted(key, claims(index, step)),
                    new Amendment.Skipped(key, index),
                    new Amendment.Forgotten(key, index));
            return new Change.Amended(new Amendment.Batch(1, step, List.of(kinds.get(random.nextInt(3)))));
        }
        List<Run> open = random.nextInt(20) == 0
                ? runs
                : Lists.filter(runs, run -> run.state() == Run.State.RUNNING || run.state() == Run.State.COMMITTED);
        Run run = open.isEmpty() || random.nextInt(15) == 0
                ? admitted("night-" + runs.size(), step, random.nextInt(15) == 0 ? anyKey : null)
                : advanced(open.get(random.nextInt(open.size())), step);
        byKey.put(run.key(), run);
        return new Change.Recorded(run);
    }

    private Run admitted(String key, int step, String replaces) {
        byKey.remove(key);
        List<Claims> claims =
                Lists.map(Lists.filter(INDEXES, _ -> random.nextInt(4) > 0), index -> claims(index, step));
        var use = new IndexUse(claims, List.of(), List.of(), List.of(), Waivers.NONE);
        var profile = new RunProfile(true, List.of("t" + random.nextInt(2)), List.of(), replaces, null, use);
        var result = new Run.Result(
                new TreeMap<>(Map.of("S" + random.nextInt(2), new Receipt.Numbers(step, step, false))), "", "");
        return new Run(
                "id" + step,
                key,
                "",
                true,
                step,
                0,
                Run.State.RUNNING,
                0,
                0,
                result,
                profile,
                Retention.KEPT,
                Terms.NORMAL);
    }

    private Run advanced(Run run, int step) {
        boolean goesWell = random.nextInt(15) > 0;
        return switch (run.state()) {
            case QUEUED, RUNNING -> run.in(goesWell ? Run.State.COMMITTED : Run.State.FAILED, run.result());
            case COMMITTED -> run.in(goesWell ? Run.State.PUBLISHED : Run.State.VOID, run.result());
            case PUBLISHED ->
                new Run(
                        run.id(),
                        run.key(),
                        "",
                        true,
                        step,
                        0,
                        run.state(),
                        0,
                        0,
                        run.result(),
                        run.profile(),
                        Retention.RETIRED,
                        run.terms());
            case FAILED, VOID, TRIED -> admitted(run.key(), step, null);
        };
    }

    private Claims claims(String index, int step) {
        Type type = random.nextInt(20) == 0 ? Type.INTEGER : Type.BIGINT;
        return new Claims(index, List.of(new KeyColumn("id", type)), null, index + step, 1);
    }

    private static List<Object> answersOf(Book book, PublishedRuns published) {
        Indexes indexes = published.indexes();
        var use = new IndexUse(List.of(), INDEXES, List.of(), List.of(), Waivers.NONE);
        var reader = new RunProfile(true, List.of(), List.of("night-*/t0/*.parquet"), null, null, use);
        List<Run> drawing = published.drawingFrom(List.of("S0"), null);
        List<Object> answers = new ArrayList<>(List.of(
                book.failed(),
                published.all(),
                published.lastTurn(),
                published.seenBy(reader),
                drawing,
                indexes.oneOfEachKind(drawing),
                Lists.map(
                        book.runs(),
                        run -> List.of(
                                book.run(run.key()), published.find(run.key()), indexes.declaredBy(run.key())))));
        for (String index : INDEXES) {
            answers.addAll(List.of(
                    indexes.history(index, null, null),
                    indexes.history(index, null, "night-3"),
                    indexes.entriesOf(index),
                    indexes.neverClaiming(index, published.all()),
                    indexes.columnsOf(index),
                    indexes.beside(index),
                    Set.copyOf(indexes.foldersOf(index, List.of("night-3", "night-99")))));
        }
        return answers;
    }
}

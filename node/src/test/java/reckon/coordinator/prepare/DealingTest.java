package reckon.coordinator.prepare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.coordinator.prepare.SourceFiles.State;
import reckon.input.stored.StoredFiles;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.task.Preparation;
import reckon.work.Shelf;

class DealingTest {
    private static final int FILES = 200;
    private static final long FILE_BYTES = 20_000_000;
    private static final long ANY_BYTES = Long.MAX_VALUE;

    private final Source source = new Source(
            new SourceSpec.Files(Format.PARQUET, List.of("*"), new TreeMap<>()),
            List.of(),
            IntStream.range(0, FILES)
                    .mapToObj(file -> new Source.PinnedFile("f" + file, FILE_BYTES, "", 1000, 1, List.of()))
                    .toList(),
            new Pinning.Delivered(
                    new Pinning.Index(
                            List.of(), "0".repeat(13 * FILES), null, false, false, new Pinning.Copies("", "")),
                    List.of(),
                    false));
    private final SourceFiles files = new SourceFiles(source, StoredFiles.find(Shelf.none(), "/", source), Set.of());
    private final List<Source.PinnedFile> read = new CopyOnWriteArrayList<>();

    @Test
    void whatADeadOrBusyWorkerGivesBackIsPreparedOnceByAnother() {
        deal(
                List.of(
                        _ -> Optional.empty(),
                        _ -> refuse(),
                        _ -> Optional.of(List.of()),
                        batch -> store(batch, 1),
                        batch -> store(batch, FILES)),
                ANY_BYTES,
                () -> false);
        assertThat(read).containsExactlyInAnyOrderElementsOf(source.files());
        assertThat(files.states()).containsOnly(State.STORED);
    }

    @Test
    void atTheEndOfItsTimeTheRestStaysPending() {
        AtomicBoolean isOver = new AtomicBoolean();
        deal(
                List.of(batch -> {
                    isOver.set(true);
                    return store(batch, 3);
                }),
                ANY_BYTES,
                isOver::get);
        assertThat(files.filesIn(State.STORED)).containsExactly(0, 1, 2);
        assertThat(files.filesIn(State.PENDING)).hasSize(FILES - 3);
    }

    @Test
    void aSourceThatDoesNotShrinkIsNotReadToItsEnd() {
        deal(List.of(batch -> answer(batch, FILES, Preparation.State.TOO_LARGE)), ANY_BYTES, () -> false);
        assertThat(read).hasSizeLessThan(FILES / 3);
        assertThat(files.states()).containsOnly(State.LARGE, State.UNTRIED);
    }

    @Test
    void aNightThatOutgrowsItsRoomIsPreparedUpToItAndNothingStaysPending() {
        deal(
                IntStream.range(0, 8)
                        .<Dealing.Slot>mapToObj(slot -> batch -> store(batch, FILES + slot))
                        .toList(),
                30 * FILE_BYTES,
                () -> false);
        assertThat(read).hasSize(60);
        assertThat(files.filesIn(State.WITHOUT_ROOM)).hasSize(FILES - 60);
    }

    @Test
    void aFailureOfEveryWorkerIsThePasses() {
        assertThatThrownBy(() -> deal(List.of(_ -> refuse(), _ -> refuse()), ANY_BYTES, () -> false))
                .hasMessage("the shelf is full");
    }

    @Test
    void aWorkerThatJoinsDuringAPassGetsFiles() {
        CompletableFuture<Boolean> helped = new CompletableFuture<>();
        Dealing.Slot first = batch -> store(batch, helped.join() ? FILES : 0);
        Dealing.Slot second = batch -> {
            helped.complete(true);
            return store(batch, FILES);
        };
        AtomicBoolean hasLooked = new AtomicBoolean();
        Dealing.deal(
                files,
                Dealing.Begun.nothing(),
                () -> hasLooked.getAndSet(true) ? List.of(first, second) : List.of(first),
                ANY_BYTES,
                () -> false);
        assertThat(read).containsExactlyInAnyOrderElementsOf(source.files());
    }

    @Test
    void theOthersDoNotWaitForAHeadStartAndOnlyWhatItLeavesIsReadAgain() {
        CompletableFuture<Map<Integer, Preparation.Outcome>> outcomes = new CompletableFuture<>();
        Dealing.Slot slot = batch -> {
            if (batch.files().contains(source.files().getLast())) {
                outcomes.complete(
                        Map.of(1, new Preparation.Outcome(0, Preparation.State.STORED, 1, 7, 1, "", null, null)));
            }
            return store(batch, FILES);
        };
        Dealing.deal(files, new Dealing.Begun(Set.of(0, 1), outcomes), () -> List.of(slot), ANY_BYTES, () -> false);
        assertThat(read)
                .hasSize(FILES - 1)
                .endsWith(source.files().getFirst())
                .doesNotContain(source.files().get(1));
        assertThat(files.states()).containsOnly(State.STORED);
        assertThat(files.storedBytes()).isEqualTo((FILES - 1) * FILE_BYTES / 2 + 7);
    }

    private void deal(List<Dealing.Slot> slots, long roomBytes, BooleanSupplier isOver) {
        Dealing.deal(files, Dealing.Begun.nothing(), () -> slots, roomBytes, isOver);
    }

    private Optional<List<Preparation.Outcome>> store(Source batch, int most) {
        return answer(batch, most, Preparation.State.STORED);
    }

    private Optional<List<Preparation.Outcome>> answer(Source batch, int most, Preparation.State state) {
        List<Integer> done =
                IntStream.range(0, Math.min(most, batch.files().size())).boxed().toList();
        read.addAll(Lists.map(done, batch.files()::get));
        return Optional.of(
                Lists.map(done, file -> new Preparation.Outcome(file, state, 1, FILE_BYTES / 2, 1, "", null, null)));
    }

    private static Optional<List<Preparation.Outcome>> refuse() {
        throw new ReckonException(ReckonException.Kind.TRANSIENT, "the shelf is full");
    }
}

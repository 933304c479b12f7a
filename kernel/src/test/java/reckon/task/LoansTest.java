package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Eight slots of 100 bytes. */
class LoansTest {
    private final Loans loans = Loans.of(new MemorySplit(1L << 32, 0, 0, 100, 0), 8);
    private final List<MemoryBudget> budgets = Stream.generate(() -> new MemoryBudget(100, _ -> {}, loans))
            .limit(8)
            .toList();
    private final List<MemoryBudget.Share> tasks =
            budgets.stream().map(MemoryBudget::share).toList();

    @Test
    void aHotTaskBorrowsAQuarterOfAllAndTheOthersKeepTheirOwn() {
        assertThat(tasks.getFirst().resize(300)).isTrue();
        assertThat(tasks.getFirst().resize(301)).isFalse();
        assertThat(tasks.getFirst().availableBytes()).isEqualTo(300);
        assertThat(tasks.get(1).resize(101)).isFalse();
        assertThat(tasks.subList(1, 8)).allMatch(task -> task.resize(100));
    }

    @Test
    void nothingIsLentWhereEveryTaskIsLarge() {
        tasks.forEach(task -> task.resize(60));
        assertThat(tasks.getFirst().resize(101)).isFalse();
    }

    @Test
    void aLoanComesBackWhenItsTaskShrinksOrEnds() {
        tasks.get(0).resize(300);
        tasks.get(0).resize(50);
        assertThat(tasks.get(1).resize(300)).isTrue();
        budgets.get(1).close();
        assertThat(tasks.get(2).resize(300)).isTrue();
    }

    @Test
    void aSmallHeapLendsNothing() {
        Loans none = Loans.of(new MemorySplit(1L << 30, 0, 0, 100, 0), 8);
        assertThat(new MemoryBudget(100, _ -> {}, none).share().resize(101)).isFalse();
    }
}

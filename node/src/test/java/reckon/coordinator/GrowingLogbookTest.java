package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Lists;
import reckon.warehouse.Logbook;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * An old cluster or a restore may still be writing the logbook. A recovery surveys it with its second listing, and takes it over
 * as the fourth shows it.
 */
class GrowingLogbookTest {
    @TempDir
    Path root;

    @BeforeEach
    void billTwoNights() throws Exception {
        try (Keeper old = Keeper.founding(root.resolve("old"), shelf())) {
            old.bill("monday");
            old.bill("tuesday");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void anEntryThatOneListingMissesIsNotGivenUp(int missing) throws Exception {
        try (Keeper rebuilt = Keeper.founding(root.resolve("new"), new Gappy(shelf(), listing -> listing == missing))) {
            assertThat(rebuilt.recover(false)).isEqualTo(2);
        }

        assertThat(holes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aGapThatStaysNeedsTheOperatorsWordHoweverLateItShows(int first) throws Exception {
        try (Keeper rebuilt = Keeper.founding(root.resolve("new"), new Gappy(shelf(), listing -> listing >= first))) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("lacks entry 3", "--accept-loss");
            assertThat(holes()).isEmpty();

            assertThat(rebuilt.recover(true)).isEqualTo(2);
            assertThat(holes()).containsExactly(3L);
        }
    }

    private Shelf shelf() {
        return new Shelf.Folder(root.resolve("warehouse"));
    }

    private List<Long> holes() {
        return new Logbook(shelf().open())
                .read(null).entries().stream()
                        .flatMap(entry -> entry.holes().stream())
                        .toList();
    }

    /** @param lacksEntry3 is asked about each listing of the logbook, by its number */
    private record Gappy(Shelf real, IntPredicate lacksEntry3) implements Shelf {
        @Override
        public Warehouse open() {
            AtomicInteger listings = new AtomicInteger();
            UnaryOperator<Object> listed = names -> names.toString().contains("log-")
                            && lacksEntry3.test(listings.incrementAndGet())
                    ? Lists.filter((List<?>) names, name -> !name.toString().endsWith("0003.json"))
                    : names;
            return altering(
                    Warehouse.class,
                    real.open(),
                    "records",
                    records -> altering(Records.class, (Records) records, "names", listed));
        }

        private static <T> T altering(Class<T> type, T target, String name, UnaryOperator<Object> change) {
            return type.cast(Proxy.newProxyInstance(
                    type.getClassLoader(), new Class<?>[] {type}, (_, method, given) -> {
                        try {
                            Object answer = method.invoke(target, given);
                            return method.getName().equals(name) ? change.apply(answer) : answer;
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    }));
        }

        @Override
        public String address() {
            return real.address();
        }

        @Override
        public void write(String location, String text) throws IOException {
            real.write(location, text);
        }

        @Override
        public void delete(String location) throws IOException {
            real.delete(location);
        }
    }
}

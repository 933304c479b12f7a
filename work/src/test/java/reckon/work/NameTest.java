package reckon.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.plan.Column;
import reckon.plan.Type;

class NameTest {
    private static final Scope SCOPE = new Scope("", "build", "UTC");

    private record Parts(Object value) {}

    @Test
    void valuesThatLookAlikeHaveNamesOfTheirOwn() {
        assertThat(Stream.of(
                                List.of("ab", "c"),
                                List.of("a", "bc"),
                                List.of(List.of("a"), "bc"),
                                "\ud800",
                                "\ud801",
                                "?",
                                "\u0100",
                                "x".repeat(600),
                                "x".repeat(599) + "y",
                                "1",
                                1,
                                1L,
                                new long[] {1},
                                new Parts(1))
                        .map(NameTest::nameOf))
                .doesNotHaveDuplicates();
    }

    @Test
    void columnsCountByTheirFirstUseAndNotByTheirIds() {
        assertThat(nameOf(List.of(column(7), column(3), column(7))))
                .isEqualTo(nameOf(List.of(column(1), column(2), column(1))))
                .isNotEqualTo(nameOf(List.of(column(7), column(3), column(3))));
    }

    @Test
    void eachPartOfTheScopeCounts() {
        assertThat(Stream.of(
                                SCOPE,
                                new Scope("p", "build", "UTC"),
                                new Scope("", "other", "UTC"),
                                new Scope("", "build", "CET"))
                        .map(scope -> Name.of(scope, new Parts(1))))
                .doesNotHaveDuplicates();
    }

    @Test
    void aValueWithoutAnOrderIsRefused() {
        assertThatThrownBy(() -> nameOf(Set.of(1, 2))).isInstanceOf(IllegalArgumentException.class);
    }

    private static Column column(int id) {
        return new Column(id, "x", Type.BIGINT);
    }

    private static Name nameOf(Object value) {
        return Name.of(SCOPE, new Parts(value));
    }
}

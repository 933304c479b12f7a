package reckon.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpanTest {
    private static final Span DOTLESS = new Span("sıra", false, "5", "9");
    private static final Span DOTTED = new Span("sira", false, "1", "2");

    @Test
    void aColumnNeverGetsTheBoundsOfOneThatLooksLikeIt() {
        assertThat(Span.of("SIRA", List.of(DOTTED))).contains(DOTTED);
        assertThat(Span.of("sira", List.of(DOTLESS))).isEmpty();
        assertThat(Span.of("sira", List.of(DOTLESS, DOTTED))).isEmpty();
        assertThat(Span.ofAll(List.of(List.of(DOTTED), List.of(DOTLESS)))).isEmpty();
    }
}

package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedToFailTest {
    @Test
    void aBrokenPromisePasses() {
        assertThatCode(() -> ExpectedToFail.because("sums", () -> assertThat(2).isEqualTo(3)))
                .doesNotThrowAnyException();
    }

    @Test
    void aKeptPromiseFails() {
        assertThatThrownBy(() -> ExpectedToFail.because("sums", () -> {})).hasMessageContaining("no longer shows");
    }

    @Test
    void anErrorThatIsNoAssertionFails() {
        assertThatThrownBy(() -> ExpectedToFail.because("sums", () -> {
                    throw new IOException("no such file");
                }))
                .hasMessageContaining("in another way")
                .hasCauseInstanceOf(IOException.class);
    }
}

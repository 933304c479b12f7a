package reckon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShownTest {
    @Test
    void controlCharactersAreSpeltOutAndOtherTextStays() {
        assertThat(Shown.line("Müller\t$1 \\ 😀\033[2J\u009b\r")).isEqualTo("Müller\t$1 \\ 😀\\u001b[2J\\u009b\\u000d");
    }

    @Test
    void aMessageKeepsItsLinesButAKeyInAListCannotAddOne() {
        assertThat(Shown.lines("a\r\n  b\033")).isEqualTo("a\n  b\\u001b");
        assertThat(Shown.eachOnALine(List.of("night\nSeries", "b"))).isEqualTo("night\\nSeries\nb");
    }

    @Test
    void anEventOfALogIsOneLineAlsoInAStackTrace() {
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        PrintStream log = Shown.asLog(written);
        log.println("Run a\nINFO forged");
        new IllegalStateException("b\nINFO forged").printStackTrace(log);
        assertThat(written.toString(UTF_8).lines())
                .startsWith("Run a\\nINFO forged", "java.lang.IllegalStateException: b\\nINFO forged");
    }
}

package reckon.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.ReckonException;

/** Gives each test an empty input folder. */
public abstract class InputFixture {
    public Input input;

    @BeforeEach
    void open(@TempDir Path folder) throws Exception {
        input = new Input(folder.resolve("input"));
    }

    @AfterEach
    void close() throws Exception {
        input.close();
    }

    public static void assertFails(ReckonException.Kind kind, ThrowingCallable call, String... parts) {
        assertThatThrownBy(call)
                .hasMessageContainingAll(parts)
                .extracting("kind")
                .isEqualTo(kind);
    }

    byte[] fixture(String name) throws Exception {
        try (InputStream stream = InputFixture.class.getResourceAsStream(name + ".parquet")) {
            byte[] bytes = stream.readAllBytes();
            input.write("a.parquet", bytes);
            return bytes;
        }
    }
}

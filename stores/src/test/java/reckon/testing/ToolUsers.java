package reckon.testing;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Lists the tests that require a {@link Tool} in target/tool-users.txt, so that CI can run them again without any. */
public final class ToolUsers implements BeforeAllCallback, BeforeEachCallback {
    private static final ThreadLocal<String> CURRENT = new ThreadLocal<>();

    @Override
    public void beforeAll(ExtensionContext context) {
        CURRENT.set(context.getRequiredTestClass().getSimpleName());
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        CURRENT.set(context.getRequiredTestClass().getSimpleName() + "#"
                + context.getRequiredTestMethod().getName());
    }

    static void note() {
        Path list = Path.of(System.getProperty("reckon.home"), "target", "tool-users.txt");
        if (CURRENT.get() != null) {
            Uncheck.run(() -> Files.writeString(list, CURRENT.get() + "\n", CREATE, APPEND));
        }
    }
}

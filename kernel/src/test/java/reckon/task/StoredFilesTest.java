package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.ReckonException;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.Type;

class StoredFilesTest {
    @TempDir
    Path folder;

    /** Java writes the one type, and DuckDB the other. */
    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "HUGEINT"})
    void aFileThatChangesBeforeItIsStoredFailsOnlyTheAttempt(Type.Kind kind) throws IOException {
        Plans plans = new Plans();
        StagePlan plan = plans.stage(1, plans.write("t", plans.generate(1000, "hash(i) >> 2", Type.of(kind))));
        String warehouse = folder.resolve("warehouse").toString();
        RunSettings run = new RunSettings("run", folder.toString(), warehouse, "UTC", new TreeMap<>(), 0);
        try (Kernel kernel = new Kernel(folder.resolve("scratch"), 1, MemorySplit.of(600 << 20, 1))) {
            Computed computed = kernel.run(plan, run, 0, 0, "a", new MemoryExchange(plan, 1).ports(0, () -> false));
            Path file = computed.files().getFirst().file().path();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);

            assertThatThrownBy(computed::store)
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.TRANSIENT));
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFullDiskBehindThePipeIsReportedAndHoldsUpNoWriter() {
        Path pipe = folder.resolve("pipe");
        OutputStream full = new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                throw new IOException("No space left on device");
            }
        };

        assertThatThrownBy(() -> NamedPipe.through(pipe, full, () -> writeMuch(pipe)))
                .hasMessageContaining("No space left");
        assertThat(pipe).doesNotExist();
    }

    private static long writeMuch(Path pipe) {
        try {
            Files.write(pipe, new byte[4 << 20]);
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

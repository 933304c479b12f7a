package reckon.worker;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.protocol.Work;
import reckon.task.Folders;

/**
 * Holds the plans of all open runs, most of which may only wait for a slot. A decoded plan gives way when the heap is needed,
 * and packed ones beyond a budget go to disk. Only the core's thread adds and drops plans, and any may read one.
 */
final class RunPlans {
    private static final Logger LOG = LoggerFactory.getLogger(RunPlans.class);

    private final Path folder;
    private final Executor chores;
    private long freeBytes;
    private long lastFile;

    RunPlans(long memoryBytes, Path folder, Executor chores) {
        this.freeBytes = memoryBytes;
        this.folder = folder;
        this.chores = chores;
    }

    Plan add(byte[] packed, Function<byte[], Work> decoder) {
        boolean fits = packed.length <= freeBytes;
        var plan = new Plan(packed, decoder, folder.resolve("plan-" + ++lastFile), fits ? packed.length : 0);
        freeBytes -= plan.budgetBytes;
        chores.execute(fits ? plan::work : plan::spill);
        return plan;
    }

    void drop(Plan plan) {
        freeBytes += plan.budgetBytes;
        if (plan.budgetBytes == 0) {
            chores.execute(plan::delete);
        }
    }

    static final class Plan {
        private final Function<byte[], Work> decoder;
        private final Path file;
        private final long budgetBytes;
        private byte @Nullable [] packed;
        private SoftReference<Work> decoded = new SoftReference<>(null);
        private boolean isDropped;

        private Plan(byte[] packed, Function<byte[], Work> decoder, Path file, long budgetBytes) {
            this.packed = packed;
            this.decoder = decoder;
            this.file = file;
            this.budgetBytes = budgetBytes;
        }

        /** It blocks. */
        synchronized Work work() {
            Work work = decoded.get();
            if (work == null) {
                try {
                    work = decoder.apply(packed != null ? packed : Files.readAllBytes(file));
                } catch (IOException e) {
                    throw ReckonException.of("read the run's plan", e);
                }
                decoded = new SoftReference<>(work);
            }
            return work;
        }

        private synchronized void spill() {
            if (packed != null && !isDropped) {
                try {
                    Files.write(file, packed);
                    packed = null;
                } catch (IOException e) {
                    LOG.warn("A plan stays in memory, since {} cannot be written: {}", file, e.toString());
                }
            }
        }

        private synchronized void delete() {
            isDropped = true;
            Folders.deleteIfPossible(file);
        }
    }
}

package reckon.worker;

import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.input.scan.Vouchers;
import reckon.input.site.InputRoots;
import reckon.plan.Fold;
import reckon.plan.ReckonException;
import reckon.plan.Stage;
import reckon.plan.TaskPorts;
import reckon.protocol.Work;
import reckon.task.Computed;
import reckon.task.Kernel;
import reckon.task.MemorySplit;

/** Executes tasks in the kernel, which it warms up in the background until the first one arrives. */
final class KernelRunner implements TaskRunner {
    private final Kernel kernel;
    private final InputRoots roots;
    private final Map<String, InputRoots> rootsByWarehouse = new ConcurrentHashMap<>();
    private final PlayedRuns played;
    private final IdleWarmUp warmUp;
    private final AtomicInteger running = new AtomicInteger();
    private volatile long endedNanos = System.nanoTime();
    /** Such a worker joins only after the first seconds of its warm-up, which would take the cores from a run. */
    private final boolean isLarge;

    KernelRunner(
            Kernel kernel,
            PlayedRuns played,
            Consumer<BooleanSupplier> traffic,
            Consumer<BooleanSupplier> store,
            InputRoots roots,
            MemorySplit memory) {
        this.isLarge = memory.heapBytes() >= IdleWarmUp.LEAST_HEAP_FOR_TRIALS;
        this.played = played;
        this.roots = roots;
        this.kernel = kernel;
        this.warmUp = IdleWarmUp.start(kernel, played, traffic, store);
    }

    @Override
    public boolean isReady(boolean isRunWaiting) {
        return !isLarge || warmUp.hasStarted(isRunWaiting);
    }

    @Override
    public void onOtherWork() {
        warmUp.onWork();
    }

    @Override
    public Computed run(Work work, int stage, int task, String attempt, TaskPorts ports) {
        warmUp.onWork();
        try {
            checkInput(work, work.plan().stages().get(stage), task);
        } catch (ReckonException closedHere) {
            throw new ReckonException(ReckonException.Kind.UNREADABLE, closedHere.getMessage(), closedHere);
        }
        // A small run keeps few blocks and tables, so it fits beside what a preparation holds.
        if (ports.mayPass()) {
            return kernel.run(work.plan(), work.settings(), stage, task, attempt, ports);
        }
        running.incrementAndGet();
        try {
            return kernel.run(work.plan(), work.settings(), stage, task, attempt, ports);
        } finally {
            endedNanos = System.nanoTime();
            running.decrementAndGet();
        }
    }

    @Override
    public boolean hasBeenIdleFor(Duration time) {
        return running.get() == 0 && System.nanoTime() - endedNanos >= time.toNanos();
    }

    @Override
    public Optional<OwnCopies> copiesFor(Work work) {
        return Optional.of(
                new OwnCopies(work, new Vouchers(rootsFor(work), work.settings().input())));
    }

    private InputRoots rootsFor(Work work) {
        return rootsByWarehouse.computeIfAbsent(work.settings().warehouse(), roots::withoutStagingOf);
    }

    /** The coordinator's roots and links are not this machine's, nor are these another worker's. */
    private void checkInput(Work work, Stage stage, int task) {
        InputRoots open = rootsFor(work);
        stage.source().stream()
                .mapToObj(work.plan().sources()::get)
                .filter(source -> !source.spec().published())
                .forEach(source -> open.check(
                        work.settings().input(),
                        stage.splits().get(task).stream()
                                .map(split -> source.files().get(split.file()).path())
                                .toList()));
    }

    @Override
    public Fold.Outcome fold(Fold fold, Fold.@Nullable State state, IntFunction<Iterator<byte[]>> pages, boolean last) {
        warmUp.onWork();
        return kernel.fold(fold, state, pages, last);
    }

    @Override
    public void forget(String runId) {
        kernel.forget(runId);
    }

    @Override
    public void close() {
        warmUp.close();
        played.close();
        kernel.close();
    }
}

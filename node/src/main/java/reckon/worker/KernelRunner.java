package reckon.worker;

import java.util.concurrent.CompletableFuture;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Work;
import reckon.task.Kernel;

/** Executes tasks in the kernel, which it warms up in the background. */
final class KernelRunner implements TaskRunner {
    private final Kernel kernel;
    private final CompletableFuture<Void> warmUp;

    KernelRunner(Kernel kernel) {
        this.kernel = kernel;
        warmUp = CompletableFuture.runAsync(
                kernel::warmUp,
                action -> Thread.ofPlatform()
                        .name("warm-up")
                        .stackSize(Kernel.STACK_BYTES)
                        .daemon()
                        .start(action));
    }

    @Override
    public TaskReport run(Work work, int stage, int task, String attempt, TaskPorts ports) {
        awaitWarmUp();
        return kernel.run(work.plan(), work.settings(), stage, task, attempt, ports);
    }

    @Override
    public void forget(String runId) {
        kernel.forget(runId);
    }

    @Override
    public void close() {
        awaitWarmUp();
        kernel.close();
    }

    /** It uses the kernel's slots. If it fails, so will the first task, which is where that gets reported. */
    private void awaitWarmUp() {
        warmUp.exceptionally(_ -> null).join();
    }
}

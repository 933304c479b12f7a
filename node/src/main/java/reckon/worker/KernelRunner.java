package reckon.worker;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Work;
import reckon.task.Kernel;

/** Executes tasks in the kernel, which it warms up in the background until the first one arrives. */
final class KernelRunner implements TaskRunner {
    private static final Logger LOG = LoggerFactory.getLogger(KernelRunner.class);

    private final Kernel kernel;

    KernelRunner(Kernel kernel) {
        this.kernel = kernel;
        Thread.ofPlatform()
                .name("warm-up")
                .stackSize(Kernel.STACK_BYTES)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> LOG.warn("The warm-up failed", failure))
                .start(kernel::warmUp);
    }

    @Override
    public TaskReport run(Work work, int stage, int task, String attempt, TaskPorts ports) {
        return kernel.run(work.plan(), work.settings(), stage, task, attempt, ports);
    }

    @Override
    public void forget(String runId) {
        kernel.forget(runId);
    }

    @Override
    public void close() {
        kernel.close();
    }
}

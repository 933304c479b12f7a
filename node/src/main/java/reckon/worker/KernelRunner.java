package reckon.worker;

import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Work;
import reckon.task.Kernel;

/** Executes tasks in the kernel, which it warms up in the background. */
final class KernelRunner implements TaskRunner {
    private final Kernel kernel;

    KernelRunner(Kernel kernel) {
        this.kernel = kernel;
        Thread.ofPlatform().name("warm-up").daemon().start(kernel::warmUp);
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

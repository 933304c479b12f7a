package reckon.acceptance.stored;

import java.util.Iterator;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import reckon.plan.ReckonException;
import reckon.plan.Stage;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.task.LocalExecution;

/** Has most scans begin before they have a slot, as a worker does with those of a bucket. Some never get it, and begin again. */
final class EarlyTasks {
    private static final int ONE_WAIT_IN = 8;

    private final Random random;
    private final AtomicInteger fetching = new AtomicInteger();
    private final AtomicInteger dropped = new AtomicInteger();

    EarlyTasks(Random random) {
        this.random = random;
    }

    /** @param meanwhile happens to some tasks, between their requests and their turn */
    LocalExecution.Shortcut whileWaiting(Runnable meanwhile) {
        return (stage, _, ports, compute) -> run(stage, ports, compute, meanwhile);
    }

    private TaskReport run(Stage stage, TaskPorts ports, Function<TaskPorts, TaskReport> compute, Runnable meanwhile) {
        if (stage.source().isEmpty() || random.nextInt(4) == 0) {
            return compute.apply(ports);
        }
        if (random.nextInt(3) == 0) {
            try {
                var _ = compute.apply(new Waiting(ports, () -> {
                    throw new ReckonException(ReckonException.Kind.TRANSIENT, "The attempt was cancelled");
                }));
            } catch (ReckonException unheard) {
                dropped.incrementAndGet();
            }
        }
        return compute.apply(new Waiting(ports, random.nextInt(ONE_WAIT_IN) == 0 ? meanwhile : () -> {}));
    }

    /** How many attempts have got as far as their scan's requests before they had to wait. */
    int fetching() {
        return fetching.get();
    }

    int dropped() {
        return dropped.get();
    }

    private static boolean isInScan() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals("reckon.task.TaskScan")
                        && frame.getMethodName().equals("begin")));
    }

    private final class Waiting implements TaskPorts {
        private final TaskPorts ports;
        private final Runnable wait;
        private boolean hasTurn;

        Waiting(TaskPorts ports, Runnable wait) {
            this.ports = ports;
            this.wait = wait;
        }

        @Override
        public boolean isEarly() {
            return !hasTurn;
        }

        @Override
        public void awaitTurn() {
            if (!hasTurn) {
                fetching.addAndGet(isInScan() ? 1 : 0);
                wait.run();
                hasTurn = true;
            }
        }

        @Override
        public Iterator<byte[]> receive(int edge) {
            awaitTurn();
            return ports.receive(edge);
        }

        @Override
        public void send(int edge, int partition, byte[] page, int rows) {
            awaitTurn();
            ports.send(edge, partition, page, rows);
        }

        @Override
        public boolean isCancelled() {
            return false;
        }
    }
}

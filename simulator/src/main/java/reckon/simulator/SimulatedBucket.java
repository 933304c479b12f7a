package reckon.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Job;

/** What workers read from a store, or write to it. It moves in ranges, which share a link and a processor with the exchange. */
final class SimulatedBucket {
    private static final long RANGE_BYTES = 4 << 20;
    private static final int RANGES_AT_ONCE = 3;
    private static final double LATENCY_SECONDS = 0.06;

    // For scenarios to set.
    ToLongFunction<Job> bytesOf = _ -> 0;
    final Machine.Line line = new Machine.Line(Double.POSITIVE_INFINITY);

    private final Overheads overheads;
    private final Map<Job, Transfer> reads = new HashMap<>();

    SimulatedBucket(Overheads overheads) {
        this.overheads = overheads;
    }

    /** Does nothing for a job that has begun to read. */
    void begin(SimulatedWorker worker, Job job) {
        long bytes = bytesOf.applyAsLong(job);
        if (bytes > 0 && !reads.containsKey(job)) {
            var read = new Transfer(worker, worker.machine.in, bytes, job::isCancelled);
            reads.put(job, read);
            read.askOn();
        }
    }

    /** Goes on once the job has all of its bytes, or is cancelled. */
    void await(SimulatedWorker worker, Job job, Runnable then) {
        begin(worker, job);
        Transfer read = reads.remove(job);
        if (read == null || read.ranges == 0) {
            then.run();
        } else {
            read.then = then;
        }
    }

    void move(SimulatedWorker worker, Machine.Line link, long bytes, Runnable then) {
        var transfer = new Transfer(worker, link, bytes, () -> false);
        transfer.then = then;
        transfer.askOn();
    }

    private final class Transfer {
        private final SimulatedWorker worker;
        private final Machine.Line link;
        private final BooleanSupplier isCancelled;
        private long unaskedBytes;
        private int ranges;
        private @Nullable Runnable then;

        Transfer(SimulatedWorker worker, Machine.Line link, long bytes, BooleanSupplier isCancelled) {
            this.worker = worker;
            this.link = link;
            this.unaskedBytes = bytes;
            this.isCancelled = isCancelled;
        }

        void askOn() {
            while (ranges < RANGES_AT_ONCE && unaskedBytes > 0 && !isCancelled.getAsBoolean()) {
                long bytes = Math.min(RANGE_BYTES, unaskedBytes);
                unaskedBytes -= bytes;
                ranges++;
                worker.after(LATENCY_SECONDS, () -> carry(bytes));
            }
            if (ranges == 0 && then != null) {
                then.run();
            }
        }

        private void carry(long bytes) {
            Events events = worker.events;
            long throughMicros = Math.max(line.pass(bytes, events.micros()), link.pass(bytes, events.micros()));
            double seconds = overheads.exchangeSeconds(0, bytes);
            events.at(
                    throughMicros,
                    () -> events.at(
                            worker.machine.processor.handle(seconds, events.micros()),
                            () -> worker.handle(this::arrived)));
        }

        private void arrived() {
            ranges--;
            askOn();
        }
    }
}

package reckon.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Job;

/** What tasks read from a store. It comes in ranges, which share their machine's link and processor with the exchange. */
final class SimulatedBucket {
    private static final long RANGE_BYTES = 4 << 20;
    private static final int RANGES_AT_ONCE = 3;
    private static final double LATENCY_SECONDS = 0.06;

    private static final class Read {
        long unaskedBytes;
        int ranges;

        @Nullable
        Runnable then;
    }

    // For scenarios to set.
    ToLongFunction<Job> bytesOf = _ -> 0;
    final Machine.Line line = new Machine.Line(Double.POSITIVE_INFINITY);

    private final Overheads overheads;
    private final Map<Job, Read> reads = new HashMap<>();

    SimulatedBucket(Overheads overheads) {
        this.overheads = overheads;
    }

    /** Does nothing for a job that has begun to read. */
    void begin(SimulatedWorker worker, Job job) {
        long bytes = bytesOf.applyAsLong(job);
        if (bytes > 0 && !reads.containsKey(job)) {
            var read = new Read();
            read.unaskedBytes = bytes;
            reads.put(job, read);
            askOn(worker, job, read);
        }
    }

    /** Goes on once the job has all of its bytes, or is cancelled. */
    void await(SimulatedWorker worker, Job job, Runnable then) {
        begin(worker, job);
        Read read = reads.remove(job);
        if (read == null || read.ranges == 0) {
            then.run();
        } else {
            read.then = then;
        }
    }

    private void askOn(SimulatedWorker worker, Job job, Read read) {
        while (read.ranges < RANGES_AT_ONCE && read.unaskedBytes > 0 && !job.isCancelled()) {
            long bytes = Math.min(RANGE_BYTES, read.unaskedBytes);
            read.unaskedBytes -= bytes;
            read.ranges++;
            worker.after(
                    LATENCY_SECONDS,
                    () -> carry(worker, bytes, () -> {
                        read.ranges--;
                        askOn(worker, job, read);
                    }));
        }
        if (read.ranges == 0 && read.then != null) {
            read.then.run();
        }
    }

    private void carry(SimulatedWorker worker, long bytes, Runnable arrived) {
        Events events = worker.events;
        long throughMicros =
                Math.max(line.pass(bytes, events.micros()), worker.machine.in.pass(bytes, events.micros()));
        events.at(
                throughMicros,
                () -> events.at(
                        worker.machine.processor.handle(overheads.exchangeSeconds(0, bytes), events.micros()),
                        () -> worker.handle(arrived)));
    }
}

package reckon.sql.apart;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** A process that runs {@link BindingMain}, as its parent sees it. One thread speaks to it, and any may end it. */
final class BindingProcess {
    /** It does not give back what a large pipeline has taken. */
    private static final long MOST_IDLE_BYTES = 512L << 20;

    /** One that computes nothing for so long, while it is waited for, has been paused. */
    private static final int MOST_STILL_SECONDS = 15;

    private static final List<String> FLAGS = Lists.join(
            List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-Xms48m",
                    "-Xmn32m",
                    "-Xmx4g",
                    "-XX:+ExitOnOutOfMemoryError",
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:-AOTReplayTraining",
                    "-XX:ArchiveRelocationMode=0"),
            // The launcher's cache for fast starts, which holds only with the same exports.
            Lists.filter(
                    ManagementFactory.getRuntimeMXBean().getInputArguments(),
                    flag -> flag.startsWith("-XX:AOTCache=") || flag.startsWith("--add-exports=")));

    private final Process process;
    private final DataInputStream in;
    private final DataOutputStream out;

    /** Stands for the read or write that is under way. */
    private volatile @Nullable Object exchange;

    BindingProcess() {
        try {
            // No JVM starts in a folder that has been deleted, as the parent's may be by now.
            process = ChildJvm.of(BindingMain.class, FLAGS)
                    .directory(new File("/"))
                    .start();
        } catch (IOException e) {
            throw ReckonException.of("start the process that binds pipelines", e);
        }
        in = new DataInputStream(process.getInputStream());
        out = new DataOutputStream(process.getOutputStream());
        Thread.ofPlatform().name("binder-watch").daemon().start(this::killOnceStill);
    }

    void say(Word word) throws IOException {
        byte[] bytes = word.encode();
        exchange = new Object();
        ChildJvm.send(bytes, out);
        exchange = null;
    }

    Word listen() throws IOException {
        exchange = new Object();
        Word word = IncomingWord.from(in, () -> exchange = new Object());
        exchange = null;
        return word;
    }

    /** It counts its looks and reads no clock, since this process may have been paused along with that one. */
    private void killOnceStill() {
        record Progress(@Nullable Object exchange, Optional<Duration> computed) {}
        Progress last = null;
        int stillSeconds = 0;
        try {
            while (stillSeconds < MOST_STILL_SECONDS && !process.waitFor(1, TimeUnit.SECONDS)) {
                Object awaited = exchange;
                Progress now = new Progress(
                        awaited,
                        awaited == null ? Optional.empty() : process.info().totalCpuDuration());
                stillSeconds = now.computed().isPresent() && now.equals(last) ? stillSeconds + 1 : 0;
                last = now;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        kill();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean isSwollen() {
        return Watchdog.residentBytes(process.toHandle()) > MOST_IDLE_BYTES;
    }

    /** The pipes are closed once it has ended, and not under a thread that uses them. */
    void kill() {
        if (process.isAlive()) {
            process.toHandle().destroyForcibly();
        }
    }

    /** Returns its status, which is its own if it was ending anyway. {@link Process#onExit} would need the common pool. */
    int end() {
        kill();
        try {
            return process.waitFor();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("planning was interrupted");
        }
    }
}

package reckon.sql.apart;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CancellationException;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** A process that runs {@link BindingMain}, as its parent sees it. One thread speaks to it, and any may end it. */
final class BindingProcess {
    /** It does not give back what a large pipeline has taken. */
    private static final long MOST_IDLE_BYTES = 512L << 20;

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
    }

    void say(Word word) throws IOException {
        ChildJvm.send(word.encode(), out);
    }

    Word listen() throws IOException {
        return Word.decode(ChildJvm.receive(in));
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean isSwollen() {
        return Watchdog.residentBytes(process.toHandle()) > MOST_IDLE_BYTES;
    }

    void kill() {
        process.destroyForcibly();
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

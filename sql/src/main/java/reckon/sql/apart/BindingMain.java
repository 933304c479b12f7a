package reckon.sql.apart;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.bind.NamedSources;

/** The program of a {@link BindingProcess}. It does one job after another, and ends with its parent. */
final class BindingMain {
    private final BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
    private final DataOutputStream out = new DataOutputStream(System.out);
    private final Watchdog watchdog = new Watchdog();

    /** The parent's failures in this job, with its numbers for them. */
    private final IdentityHashMap<Throwable, Integer> relayed = new IdentityHashMap<>();

    private BindingMain() {}

    static void main() {
        // A thread that is gone would leave the parent waiting.
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            System.err.println(traceOf(failure));
            Watchdog.exit(1);
        });
        BindingMain main = new BindingMain();
        PlanningThread.start(main::serve);
        try (DataInputStream in = new DataInputStream(System.in)) {
            while (true) {
                main.heard.add(ChildJvm.receive(in));
            }
        } catch (IOException parentIsGone) {
            Watchdog.exit(0);
        }
    }

    private void serve() {
        while (true) {
            Word.Job job = (Word.Job) listen();
            watchdog.begin(job.allowance());
            byte[] outcome = outcomeOf(job);
            watchdog.end();
            relayed.clear();
            say(outcome);
        }
    }

    private byte[] outcomeOf(Word.Job job) {
        try {
            Capped bytes = new Capped(job.allowance().resultBytes());
            Json.BINARY.writeValue(bytes, bind(job));
            return bytes.toByteArray();
        } catch (ReckonException e) {
            int cause = relayed.getOrDefault(e, relayed.getOrDefault(e.getCause(), -1));
            return new Word.Failed(e.kind(), e.getMessage(), cause).encode();
        } catch (RuntimeException e) {
            return new Word.Crashed(traceOf(e)).encode();
        }
    }

    private Word bind(Word.Job job) {
        Map<String, IndexHistory> recalled = new HashMap<>();
        Histories histories = new Histories(
                index -> recalled.computeIfAbsent(index, this::recall),
                job.waivers(),
                job.buildsClaims(),
                job.isRepeat());
        BindSettings settings = new BindSettings(job.variables(), job.admitted(), job.timeZone(), histories);
        if (job.wanted() == Word.Wanted.SOURCES) {
            return new Word.Named(NamedSources.in(job.name(), job.sql(), settings, this::reach));
        }
        if (job.wanted() == Word.Wanted.INDEX) {
            return new Word.BoundIndex(
                    Binder.indexOfVariables(job.sql(), job.name(), settings).orElse(null));
        }
        List<Source> pinned = new ArrayList<>();
        Pipeline bound = Binder.bind(
                job.name(),
                job.sql(),
                settings,
                specs -> ask(new Word.Foresee(specs)),
                spec -> {
                    pinned.add(((Word.Pinned) ask(new Word.Pin(spec))).source());
                    return pinned.getLast();
                },
                this::reach);
        return new Word.Bound(bound.withSources(List.of()), Lists.map(bound.sources(), pinned::indexOf));
    }

    private void reach(int line) {
        watchdog.beginStatement();
        say(new Word.Reached(line).encode());
    }

    private IndexHistory recall(String index) {
        return ((Word.Recalled) ask(new Word.Recall(index))).history();
    }

    private Word ask(Word question) {
        say(question.encode());
        Word answer = listen();
        if (answer instanceof Word.Failed failed) {
            ReckonException failure = new ReckonException(failed.kind(), failed.message());
            relayed.put(failure, failed.cause());
            throw failure;
        }
        return answer;
    }

    private void say(byte[] word) {
        try {
            ChildJvm.send(word, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Word listen() {
        try {
            return Word.decode(heard.take());
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String traceOf(Throwable failure) {
        StringWriter trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        return trace.toString();
    }

    /** A part that is shared in memory is written once for each use, so a result is not written out before it is weighed. */
    private static final class Capped extends ByteArrayOutputStream {
        private final long most;

        Capped(long most) {
            this.most = most;
        }

        @Override
        public synchronized void write(byte[] bytes, int start, int length) {
            if ((long) size() + length > most) {
                Watchdog.exit(Watchdog.RESULT_TOO_LARGE);
            }
            super.write(bytes, start, length);
        }
    }
}

package reckon.duck;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Pages;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.apart.ChildJvm;
import reckon.sql.database.Databases;

/**
 * Runs one query in a process of its own, which DuckDB may end without harm to the worker. The process asks for its
 * inputs a batch at a time, so neither side holds them. One thread reads it, and any may close it.
 */
public final class QueryProcess implements BatchStream {
    /** What the process says. Each is followed by a number and some bytes. */
    private enum Word {
        /** Starts the next scan, of the input with this number. */
        SCAN,
        /** Asks for a page of the scan with this number. An empty one is the end. */
        NEXT,
        ROWS,
        END,
        /** With the failure's kind and message. */
        FAILED
    }

    record Table(List<String> names, List<Type> types) {}

    record Job(Databases.Settings settings, String sql, List<Type> resultTypes, List<Table> tables) {}

    private static final byte[] NOTHING = {};
    private final Process process;
    private final Line line;
    private final List<Input> inputs;
    private final List<BatchStream> scans = new ArrayList<>();
    private @Nullable Job unsent;

    public QueryProcess(Databases.Settings settings, String sql, List<Type> resultTypes, List<Input> inputs) {
        this.inputs = inputs;
        unsent = new Job(
                settings, sql, resultTypes, Lists.map(inputs, input -> new Table(input.names(), input.types())));
        try {
            List<String> flags = List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-Xms16m",
                    "-Xmx" + Runtime.getRuntime().maxMemory(),
                    "-Xss64m");
            process = ChildJvm.of(QueryProcess.class, flags).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        line = new Line(new DataInputStream(process.getInputStream()), new DataOutputStream(process.getOutputStream()));
    }

    @Override
    public @Nullable Batch next() {
        if (unsent != null) {
            answer(Json.BINARY.writeValueAsBytes(unsent));
            unsent = null;
        }
        while (true) {
            Said said = listen();
            switch (said.word()) {
                case SCAN -> scans.add(inputs.get(said.number()).rows().get());
                case NEXT -> {
                    Batch batch = scans.get(said.number()).next();
                    answer(batch == null ? NOTHING : Pages.encode(batch));
                }
                case ROWS -> {
                    return Pages.decode(said.bytes());
                }
                case END -> {
                    return null;
                }
                case FAILED ->
                    throw new ReckonException(
                            ReckonException.Kind.values()[said.number()],
                            new String(said.bytes(), StandardCharsets.UTF_8));
            }
        }
    }

    private Said listen() {
        try {
            return line.listen();
        } catch (IOException e) {
            throw ended(e);
        }
    }

    private void answer(byte[] bytes) {
        try {
            line.send(bytes);
        } catch (IOException e) {
            throw ended(e);
        }
    }

    private ReckonException ended(IOException cause) {
        int status = process.onExit().join().exitValue();
        return status > ChildJvm.SIGNALLED
                ? new ReckonException(ReckonException.Kind.MEMORY, "Out of Memory: DuckDB ended its process", cause)
                : new ReckonException(
                        ReckonException.Kind.TRANSIENT, "The process of a query ended with status " + status, cause);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    static void main() throws IOException {
        ProcessHandle.current()
                .parent()
                .ifPresent(worker -> Thread.ofPlatform().daemon().start(() -> {
                    worker.onExit().join();
                    Runtime.getRuntime().halt(1);
                }));
        Line line = new Line(new DataInputStream(System.in), new DataOutputStream(System.out));
        Job job = Json.BINARY.readValue(line.receive(), Job.class);
        AtomicInteger scans = new AtomicInteger();
        List<Input> inputs = new ArrayList<>();
        for (Table table : job.tables()) {
            int position = inputs.size();
            inputs.add(new Input(table.names(), table.types(), () -> line.scan(position, scans.getAndIncrement())));
        }
        try (Database database = Database.open(job.settings())) {
            Query query = database.prepare(job.sql(), job.resultTypes(), inputs);
            for (Batch batch = query.next(); batch != null; batch = query.next()) {
                line.say(Word.ROWS, 0, Pages.encode(batch));
            }
        } catch (ReckonException e) {
            line.say(Word.FAILED, e.kind().ordinal(), e.getMessage().getBytes(StandardCharsets.UTF_8));
            return;
        }
        line.say(Word.END, 0, NOTHING);
    }

    private record Said(Word word, int number, byte[] bytes) {}

    private record Line(DataInputStream in, DataOutputStream out) {
        void send(byte[] bytes) throws IOException {
            ChildJvm.send(bytes, out);
        }

        byte[] receive() throws IOException {
            return ChildJvm.receive(in);
        }

        void say(Word word, int number, byte[] bytes) {
            try {
                out.writeUTF(word.name());
                out.writeInt(number);
                send(bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        Said listen() throws IOException {
            return new Said(Word.valueOf(in.readUTF()), in.readInt(), receive());
        }

        BatchStream scan(int input, int number) {
            say(Word.SCAN, input, NOTHING);
            return () -> {
                say(Word.NEXT, number, NOTHING);
                try {
                    byte[] page = receive();
                    return page.length == 0 ? null : Pages.decode(page);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
        }
    }
}

package reckon.exchange;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order.Source;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Spread;

/** The output that a worker holds, which it serves to whoever asks. */
final class Outputs {
    private final RunContext run;
    private final Inbox inbox;
    private final Routes routes;

    private final Map<Long, Output> byAttempt = new LinkedHashMap<>();

    Outputs(RunContext run, Inbox inbox, Routes routes) {
        this.run = run;
        this.inbox = inbox;
        this.routes = routes;
    }

    void add(long attempt, Output output) {
        byAttempt.put(attempt, output);
    }

    /** The output of an attempt, which is empty if none of it is here yet. */
    Output of(long attempt) {
        return byAttempt.computeIfAbsent(attempt, _ -> new Output(run.shape()));
    }

    @Nullable
    Output find(long attempt) {
        return byAttempt.get(attempt);
    }

    /** Puts an attempt's forward blocks into the inbox, where they can be folded. */
    void forward(int stage, Output output) {
        for (int id : run.shape().stages().get(stage).outputs()) {
            if (run.edge(id).spread() == Spread.FORWARD && !run.edge(id).choice()) {
                output.blocks(id).forEach(inbox::offer);
            }
        }
    }

    /** Sends what it has of the wanted blocks, and returns the rest. */
    Source serve(String reader, int edge, int partition, Source wanted, boolean byRelay) {
        var absent = new BitSet();
        for (int index = 0; index < wanted.producers().length; index++) {
            Block block = blockOf(edge, partition, wanted, index);
            if (block == null || block.isDamaged()) {
                absent.set(wanted.producers()[index]);
            } else {
                routes.answer(reader, block, byRelay, () -> {});
            }
        }
        return wanted.only(absent::get);
    }

    private @Nullable Block blockOf(int edge, int partition, Source wanted, int index) {
        Slot slot = inbox.find(edge, partition);
        Block received = slot == null ? null : slot.get(wanted.producers()[index]);
        if (wanted.attempts().length == 0) {
            return received;
        }
        Output output = byAttempt.get(wanted.attempts()[index]);
        Block made = output == null ? null : output.get(edge, partition);
        return made != null ? made : received;
    }

    List<Result> results() {
        return byAttempt.values().stream()
                .filter(output -> output.counts)
                .flatMap(output -> Stream.ofNullable(output.result))
                .toList();
    }

    void drop(long attempt) {
        Output output = byAttempt.remove(attempt);
        if (output != null) {
            output.close();
        }
    }

    void release(int edge) {
        byAttempt.values().forEach(output -> output.release(edge));
    }

    void close() {
        byAttempt.values().forEach(Output::close);
        byAttempt.clear();
    }
}

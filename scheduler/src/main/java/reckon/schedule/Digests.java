package reckon.schedule;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Spread;

/**
 * Shows that the accepted attempts fit together: each read what its producers' accepted attempts made, whichever
 * attempts its blocks really came from. That is what lets retries and copies go without a vote.
 */
final class Digests {
    private Digests() {}

    /** Of all that a complete stage sent. */
    static long of(StageState stage) {
        long digest = 0;
        for (int output = 0; output < stage.shape.outputs().size(); output++) {
            digest += Result.term(output, sum(stage, output));
        }
        return digest;
    }

    /** For a run whose stages are all complete. */
    static Optional<String> mismatch(Run run) {
        for (StageState stage : run.stages) {
            if (stage.item != null && stage.item.digest() != of(stage)) {
                return Optional.of("The output of " + stage + " is not the one that was agreed");
            }
            for (Task task : stage.tasks) {
                if (!Arrays.equals(
                        resultOf(task).made(),
                        Objects.requireNonNull(task.finished).made())) {
                    return Optional.of(
                            "Two attempts of " + task + " gave different rows; one wrote the files and one the blocks");
                }
            }
            for (int input = 0; input < stage.shape.inputs().size(); input++) {
                int edge = stage.shape.inputs().get(input);
                StageState producers = run.producerOf(edge);
                int output = producers.shape.outputs().indexOf(edge);
                boolean forward = run.edge(edge).spread() == Spread.FORWARD;
                long sum = sum(producers, output);
                for (Task task : stage.tasks) {
                    long expected = forward ? term(producers.tasks.get(task.index), output) : sum;
                    if (resultOf(task).seen()[input] != expected
                            || Objects.requireNonNull(task.finished).seen()[input] != expected) {
                        return Optional.of("Two attempts of a task of " + producers + " gave different rows, and "
                                + task + " read the one that was not accepted");
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static long sum(StageState stage, int output) {
        return stage.tasks.stream().mapToLong(task -> term(task, output)).sum();
    }

    private static long term(Task producer, int output) {
        return Result.term(producer.index, resultOf(producer).made()[output]);
    }

    static Result resultOf(Task task) {
        return Objects.requireNonNull(task.result);
    }
}

package reckon.task;

import java.io.UncheckedIOException;
import java.util.Objects;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.index.Violation;

/** Gives whatever ended an attempt a kind, and says where it happened. */
final class Failures {
    private Failures() {}

    static ReckonException explain(Throwable failure, String step) {
        String place = "In " + step + ": ";
        return switch (failure) {
            case ReckonException known when known.kind() == Kind.FINDINGS -> known;
            case ReckonException known ->
                new ReckonException(
                        known.kind(), Violation.raisedIn(known.getMessage()).orElse(place + known.getMessage()), known);
            case UncheckedIOException io ->
                explain(ReckonException.of("use a task's file", Objects.requireNonNull(io.getCause())), step);
            case OutOfMemoryError error ->
                new ReckonException(Kind.MEMORY, place + "the worker ran out of memory: " + error.getMessage(), error);
            case StackOverflowError error ->
                new ReckonException(Kind.DATA, place + "the query is nested too deeply", error);
            // A fault of ours, which may depend on this worker's state. The number of attempts is bounded.
            default -> new ReckonException(Kind.TRANSIENT, place + "internal error: " + failure, failure);
        };
    }

    /** For what cannot be made smaller, so that only the user can help. */
    static ReckonException shortage(String cause, String wayOn) {
        return new ReckonException(
                Kind.MEMORY, "Out of Memory: " + cause + ". Give workers more memory, or " + wayOn + ".");
    }

    static ReckonException ifShortage(ReckonException failure, String cause, String wayOn) {
        return failure.kind() == Kind.MEMORY ? shortage(cause, wayOn) : failure;
    }
}

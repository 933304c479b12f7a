package reckon.commit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of steps that wait for the host. Unlike a future it belongs to one thread and cannot be waited for: what
 * follows it runs, in the order of its arrival, inside the call that brings the answer. What a step throws is its result.
 */
public final class Later<T> {
    /** The result of steps that have none. */
    public enum Done {
        DONE
    }

    private final List<Runnable> following = new ArrayList<>();
    private @Nullable T value;
    private @Nullable RuntimeException failure;

    Later() {}

    static <T> Later<T> of(T value) {
        Later<T> later = new Later<>();
        later.complete(value);
        return later;
    }

    static Later<Done> done() {
        return of(Done.DONE);
    }

    static <T> Later<T> failed(RuntimeException failure) {
        Later<T> later = new Later<>();
        later.fail(failure);
        return later;
    }

    static <T> Later<T> start(Supplier<Later<T>> steps) {
        try {
            return steps.get();
        } catch (RuntimeException e) {
            return failed(e);
        }
    }

    static Later<Done> onlyIf(boolean wanted, Supplier<Later<?>> steps) {
        return wanted ? done().then(_ -> steps.get().ignored()) : done();
    }

    /** Repeats the steps until they give a value. Neither the stack nor the heap grows with the tries. */
    static <T> Later<T> until(Supplier<Later<Optional<T>>> steps) {
        Later<T> result = new Later<>();
        result.repeat(steps);
        return result;
    }

    /** Takes the items one after another, and stops at the first that gives false. */
    static <T> Later<Boolean> allMatch(List<T> items, Function<T, Later<Boolean>> steps) {
        Iterator<T> rest = items.iterator();
        return until(() -> rest.hasNext()
                ? steps.apply(rest.next()).map(holds -> holds ? Optional.empty() : Optional.of(false))
                : of(Optional.of(true)));
    }

    static <T> Later<Done> each(List<T> items, Function<T, Later<?>> steps) {
        return allMatch(items, item -> steps.apply(item).map(_ -> true)).ignored();
    }

    private void repeat(Supplier<Later<Optional<T>>> steps) {
        Later<Optional<T>> tried = start(steps);
        while (Optional.empty().equals(tried.value)) {
            tried = start(steps);
        }
        tried.whenDone(found -> found.ifPresentOrElse(this::complete, () -> repeat(steps)), this::fail);
    }

    <U> Later<U> then(Function<T, Later<U>> next) {
        return follow(next, Later::failed);
    }

    <U> Later<U> map(Function<T, U> next) {
        return then(result -> of(next.apply(result)));
    }

    Later<Done> run(Consumer<T> next) {
        return map(result -> {
            next.accept(result);
            return Done.DONE;
        });
    }

    Later<Done> ignored() {
        return map(_ -> Done.DONE);
    }

    <E extends RuntimeException> Later<T> recover(Class<E> kind, Function<E, Later<T>> next) {
        return follow(Later::of, e -> kind.isInstance(e) ? next.apply(kind.cast(e)) : failed(e));
    }

    private <U> Later<U> follow(Function<T, Later<U>> onValue, Function<RuntimeException, Later<U>> onFailure) {
        Later<U> result = new Later<>();
        whenDone(
                own -> start(() -> onValue.apply(own)).passTo(result),
                e -> start(() -> onFailure.apply(e)).passTo(result));
        return result;
    }

    void passTo(Later<T> other) {
        whenDone(other::complete, other::fail);
    }

    void atEnd(Runnable next) {
        whenDone(_ -> next.run(), _ -> next.run());
    }

    /** Neither may throw, or call the {@link Committer}. */
    public void whenDone(Consumer<T> onValue, Consumer<RuntimeException> onFailure) {
        if (failure != null) {
            onFailure.accept(failure);
        } else if (value != null) {
            onValue.accept(value);
        } else {
            following.add(() -> whenDone(onValue, onFailure));
        }
    }

    boolean isDone() {
        return value != null || failure != null;
    }

    void complete(T result) {
        value = Objects.requireNonNull(result);
        goOn();
    }

    void fail(RuntimeException cause) {
        failure = cause;
        goOn();
    }

    private void goOn() {
        List<Runnable> due = List.copyOf(following);
        following.clear();
        due.forEach(Runnable::run);
    }
}

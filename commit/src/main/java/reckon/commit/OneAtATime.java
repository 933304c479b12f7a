package reckon.commit;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Runs series of steps one after another, in the order of their arrival. A series must not wait for a later one. */
final class OneAtATime {
    private final Queue<Supplier<Later<?>>> waiting = new ArrayDeque<>();
    private boolean isBusy;

    <T> Later<T> run(Supplier<Later<T>> steps) {
        Later<T> result = new Later<>();
        waiting.add(() -> {
            Later<T> own = Later.start(steps);
            own.passTo(result);
            return own;
        });
        if (!isBusy) {
            isBusy = true;
            goOn();
        }
        return result;
    }

    private void goOn() {
        while (!waiting.isEmpty()) {
            Later<?> current = waiting.remove().get();
            if (!current.isDone()) {
                current.atEnd(this::goOn);
                return;
            }
        }
        isBusy = false;
    }
}

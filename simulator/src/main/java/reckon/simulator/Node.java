package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import reckon.protocol.Message;

/** One life of a process. Whatever happens to it goes through {@link #handle}, which knows of pauses and death. */
abstract class Node {
    final String address;
    final Machine machine;
    final Events events;
    /** Its number in the network. */
    int index;

    private final List<Runnable> held = new ArrayList<>();
    private boolean alive = true;
    private int pauses;

    Node(String address, Machine machine, Events events) {
        this.address = address;
        this.machine = machine;
        this.events = events;
    }

    abstract void receive(Message message, List<SimulatedPage.Content> payloads);

    abstract void disconnected(String peer);

    final void handle(Runnable action) {
        if (alive && pauses > 0) {
            held.add(action);
        } else if (alive) {
            action.run();
        }
    }

    final void after(double seconds, Runnable action) {
        events.after(seconds, () -> handle(action));
    }

    final void every(int millis, double firstSeconds, Runnable action) {
        after(firstSeconds, () -> {
            action.run();
            every(millis, millis / 1000.0, action);
        });
    }

    final void pause() {
        pauses++;
    }

    final void wake() {
        if (--pauses == 0) {
            List<Runnable> due = List.copyOf(held);
            held.clear();
            due.forEach(this::handle);
        }
    }

    final void die() {
        alive = false;
        held.clear();
    }

    final boolean isAlive() {
        return alive;
    }

    final boolean isAwake() {
        return alive && pauses == 0;
    }
}

package reckon.coordinator.planning;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import reckon.coordinator.member.Absence;
import reckon.plan.Priority;
import reckon.plan.ReckonException;

/**
 * Bounds the requests that are planned at once. The next is a high one, or else the oldest of the project with the fewest
 * turns. One more turn is kept for a high request, so that tonight is not planned after a whole backfill. A project
 * without a turn always gets one, since the others' input may not answer. Safe for any thread.
 */
final class PlanningTurns {
    final class Turn {
        private final String project;
        private final boolean isHigh;
        private final CountDownLatch given = new CountDownLatch(1);
        private boolean isExtra;

        private Turn(String project, boolean isHigh) {
            this.project = project;
            this.isHigh = isHigh;
        }

        void release() {
            leave(this);
        }
    }

    private final int most;
    private final Duration patience;
    private final List<Turn> waiting = new ArrayList<>();
    private final List<Turn> held = new ArrayList<>();

    PlanningTurns(int most, Duration patience) {
        this.most = most;
        this.patience = patience;
    }

    /** Blocks. */
    Turn take(String project, Priority priority) {
        Turn turn = ask(project, priority);
        try {
            if (turn.given.await(patience.toMillis(), TimeUnit.MILLISECONDS)) {
                return turn;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        leave(turn);
        throw new ReckonException(
                ReckonException.Kind.TRANSIENT,
                "other requests are still being planned; their input may not answer",
                new Absence());
    }

    synchronized Turn ask(String project, Priority priority) {
        var turn = new Turn(project, priority == Priority.HIGH);
        waiting.add(turn);
        handOut();
        return turn;
    }

    synchronized boolean isGiven(Turn turn) {
        return held.contains(turn);
    }

    private synchronized void leave(Turn turn) {
        waiting.remove(turn);
        held.remove(turn);
        handOut();
    }

    private void handOut() {
        List<String> projects = held.stream().map(turn -> turn.project).toList();
        waiting.stream()
                .filter(turn -> hasRoom() || hasExtraRoomFor(turn, projects))
                .min(Comparator.<Turn, Boolean>comparing(turn -> !turn.isHigh)
                        .thenComparingInt(turn -> Collections.frequency(projects, turn.project)))
                .ifPresent(next -> {
                    next.isExtra = !hasRoom();
                    waiting.remove(next);
                    held.add(next);
                    next.given.countDown();
                    handOut();
                });
    }

    private boolean hasRoom() {
        return held.stream().filter(turn -> !turn.isExtra).count() < most;
    }

    private boolean hasExtraRoomFor(Turn turn, List<String> projects) {
        return (turn.isHigh && held.stream().noneMatch(other -> other.isExtra && other.isHigh))
                || !projects.contains(turn.project);
    }
}

package reckon.coordinator.planning;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import reckon.coordinator.member.Absence;
import reckon.input.Parallel;
import reckon.plan.Priority;
import reckon.plan.ReckonException;

/**
 * The room in the leader's heap for the files of all requests that are being planned. Nobody knows a request's files
 * before they are listed, so each takes room as it goes. The one with the most files may always go on, up to the limit of
 * one request, so some request always ends. All others share the rest, of which a higher priority may take more. Safe for
 * any thread.
 */
final class FileRoom {
    /** What a file takes while it is listed, surveyed, pinned and planned. See journal/room-for-files.md. */
    private static final int FILE_BYTES = 2048;

    /** So many of a request's files never wait. The turns of planning bound their sum. */
    private static final int SMALL_PART = 64;

    /** The files of one request. */
    final class Share implements AutoCloseable {
        private final Priority priority;
        private long files;

        private Share(Priority priority) {
            this.priority = priority;
        }

        /** Blocks while other requests have the room, and refuses what can never fit. */
        void take(int more) {
            FileRoom.this.take(this, more);
        }

        /** For a request that has pinned its files and goes on to hold them, without their listing or a plan. */
        void keepHalf() {
            halve(this);
        }

        @Override
        public void close() {
            leave(this);
        }
    }

    private final long mostOfOne;
    private final long mostOfOthers;
    private final Duration patience;
    private final List<Share> shares = new ArrayList<>();

    FileRoom(long files, Duration patience) {
        mostOfOthers = files / 4;
        mostOfOne = files - mostOfOthers;
        this.patience = patience;
    }

    static FileRoom ofHeap(Duration patience) {
        return new FileRoom(Runtime.getRuntime().maxMemory() / 3 * 2 / FILE_BYTES, patience);
    }

    synchronized Share enter(Priority priority) {
        var share = new Share(priority);
        shares.add(share);
        return share;
    }

    private synchronized void take(Share share, int more) {
        long endNanos = System.nanoTime() + patience.toNanos();
        while (true) {
            if (share.files + more > mostOfOne) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        String.format(
                                Locale.ROOT,
                                "More than %,d files are read by this request, which is all that the coordinator has room for. "
                                        + "Read fewer nights or folders at once, or merge their files.",
                                mostOfOne));
            }
            long leftNanos = endNanos - System.nanoTime();
            if (shares.contains(share) && fits(share, more)) {
                share.files += more;
                return;
            } else if (!shares.contains(share) || leftNanos <= 0) {
                throw new ReckonException(
                        ReckonException.Kind.TRANSIENT,
                        "other requests with many files are still being planned",
                        new Absence());
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            } catch (InterruptedException e) {
                throw Parallel.interrupted(e);
            }
        }
    }

    private boolean fits(Share share, int more) {
        long all = more;
        long largest = 0;
        for (Share other : shares) {
            all += other.files;
            largest = Math.max(largest, other.files);
        }
        long own = share.files + more;
        long quarters = switch (share.priority) {
            case LOW -> 2;
            case NORMAL -> 3;
            case HIGH -> 4;
        };
        return share.files == largest
                || own <= mostOfOthers / SMALL_PART
                || all - Math.max(largest, own) <= mostOfOthers * quarters / 4;
    }

    private synchronized void halve(Share share) {
        share.files /= 2;
        notifyAll();
    }

    private synchronized void leave(Share share) {
        shares.remove(share);
        notifyAll();
    }
}

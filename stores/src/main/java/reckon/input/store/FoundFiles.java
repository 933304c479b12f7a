package reckon.input.store;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import reckon.plan.ReckonException;

/** Counts the files of one source as they are listed, over all of its globs and folders. Any thread may call it. */
public final class FoundFiles {
    /** Each takes a kilobyte or two of the leader's memory while a run is admitted. */
    private static final int MOST = 500_000;

    private final int most;
    private final IntConsumer room;
    private final Set<String> paths = ConcurrentHashMap.newKeySet();

    /** @param room is asked for each new file, and may wait or refuse */
    public FoundFiles(IntConsumer room) {
        this(MOST, room);
    }

    public FoundFiles(int most, IntConsumer room) {
        this.most = most;
        this.room = room;
    }

    void add(String path, Glob glob) {
        if (paths.add(path)) {
            room.accept(1);
        }
        if (paths.size() > most) {
            throw new ReckonException(
                    DATA,
                    "More than %d files match '%s' and any other paths of its source. Merge them, or split the run."
                            .formatted(most, glob));
        }
    }
}

package reckon.coordinator.prepare;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.input.stored.StoredFiles;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.task.Preparation;

/** How each file of one source stands in a pass. Safe for any thread. */
final class SourceFiles {
    /** A file of several sources has the last of its states. */
    enum State {
        KEPT,
        STORED,
        LARGE,
        /** Taken to be large. A later pass judges that anew. */
        UNTRIED,
        /** The rows of the others fill the bound on stored work. */
        WITHOUT_ROOM,
        ARRIVING,
        PENDING,
        FAILED;

        boolean isPrepared() {
            return this == KEPT || this == STORED;
        }
    }

    private static final long LEAST_TELLING_BYTES = 1 << 30;

    final Source source;
    private final List<State> states = new ArrayList<>();
    private final SortedMap<Integer, String> errors = new TreeMap<>();
    private final Map<Integer, Preparation.Outcome> outcomes = new HashMap<>();

    /** By file, on the shelf. */
    private final long[] bytesStored;

    private final long tellingBytes;
    private long largeBytes;
    private long preparedBytes;
    private long storedBytes;
    private long fetchedBytes;

    /** @param large those whose rows an earlier pass has found to save too little */
    SourceFiles(Source source, StoredFiles stored, Set<Source.PinnedFile> large) {
        this.source = source;
        bytesStored = new long[source.files().size()];
        tellingBytes = Math.max(
                LEAST_TELLING_BYTES,
                source.files().stream().mapToLong(Source.PinnedFile::bytes).sum() / 20);
        for (int file = 0; file < source.files().size(); file++) {
            Source.PinnedFile pinned = source.files().get(file);
            if (stored.isWhole(file) || pinned.pieces() == 0) {
                states.add(State.KEPT);
                bytesStored[file] = stored.bytesOf(file);
            } else {
                states.add(large.contains(pinned) ? State.LARGE : State.PENDING);
            }
            count(file, 1);
        }
    }

    StableScan stable() {
        return Objects.requireNonNull(source.stable());
    }

    /** It may have been on the shelf already, if the outcome is a head start's. */
    synchronized void note(int file, Preparation.Outcome outcome) {
        count(file, -1);
        outcomes.put(file, outcome);
        fetchedBytes += outcome.fetchedBytes();
        bytesStored[file] = outcome.bytes();
        states.set(
                file,
                switch (outcome.state()) {
                    case STORED -> State.STORED;
                    case TOO_YOUNG -> State.ARRIVING;
                    case TOO_LARGE -> State.LARGE;
                    case FAILED -> State.FAILED;
                });
        count(file, 1);
        if (outcome.state() == Preparation.State.FAILED) {
            errors.put(file, outcome.message());
        }
    }

    /** Whether so many files have saved too little, and so few have not, that the others need not be read to find that out. */
    synchronized boolean isHopeless() {
        return largeBytes >= tellingBytes && preparedBytes <= largeBytes / 10;
    }

    synchronized void giveUp(State why) {
        states.replaceAll(state -> state == State.PENDING ? why : state);
    }

    private void count(int file, int sign) {
        long bytes = sign * source.files().get(file).bytes();
        storedBytes += sign * bytesStored[file];
        largeBytes += states.get(file) == State.LARGE ? bytes : 0;
        preparedBytes += states.get(file).isPrepared() ? bytes : 0;
    }

    /** It has failed, or its stored rows are of no use, only because it is not complete. */
    synchronized void excuse(int file) {
        count(file, -1);
        bytesStored[file] = 0;
        states.set(file, State.ARRIVING);
        errors.remove(file);
    }

    synchronized Optional<Preparation.Outcome> outcomeOf(int file) {
        return Optional.ofNullable(outcomes.get(file));
    }

    synchronized List<State> states() {
        return List.copyOf(states);
    }

    synchronized List<Integer> filesIn(State state) {
        return IntStream.range(0, states.size())
                .filter(file -> states.get(file) == state)
                .boxed()
                .toList();
    }

    synchronized SortedMap<Integer, String> errors() {
        return new TreeMap<>(errors);
    }

    synchronized long storedBytes() {
        return storedBytes;
    }

    synchronized long fetchedBytes() {
        return fetchedBytes;
    }
}

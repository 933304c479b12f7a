package reckon.acceptance.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Clients that play one {@link Book} after another, through all episodes and beside the other nights. */
final class Bookkeepers {
    private static final int AT_ONCE = 2;
    /** So that a book is spread over several faults, and the cluster is sometimes idle. */
    private static final int LONGEST_REST_MILLIS = 4000;

    private final Trial trial;
    private final Random random;
    private final List<Book.Story> deck = new ArrayList<>();
    private final SortedMap<Book.Story, Integer> played = new TreeMap<>();
    private final List<CompletableFuture<?>> loops;
    private int books;
    private boolean closed;

    Bookkeepers(Trial trial, Random random) {
        this.trial = trial;
        this.random = random;
        loops = Stream.<CompletableFuture<?>>generate(() -> Wait.inBackground(this::work))
                .limit(AT_ONCE)
                .toList();
    }

    /** Lets the open books end, and returns how often each story was played. */
    SortedMap<Book.Story, Integer> finish() {
        synchronized (this) {
            closed = true;
        }
        loops.forEach(Wait::resultOf);
        return played;
    }

    private void work() {
        for (Optional<Runnable> book = next(); book.isPresent(); book = next()) {
            book.get().run();
        }
    }

    private synchronized Optional<Runnable> next() {
        if (closed) {
            return Optional.empty();
        }
        if (deck.isEmpty()) {
            deck.addAll(List.of(Book.Story.values()));
            Collections.shuffle(deck, random);
        }
        Book.Story story = deck.removeLast();
        played.merge(story, 1, Integer::sum);
        Book book = new Book(trial, books++, new Random(random.nextLong()));
        int restMillis = random.nextInt(LONGEST_REST_MILLIS);
        return Optional.of(() -> {
            Wait.millis(restMillis);
            book.play(story);
        });
    }
}

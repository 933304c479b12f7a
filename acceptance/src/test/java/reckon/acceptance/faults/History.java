package reckon.acceptance.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import reckon.api.ApiJson;

/** The events of one trial, also written as JSON lines. Safe for any thread. */
final class History implements AutoCloseable {
    private final long startNanos = System.nanoTime();
    private final List<Event> events = new ArrayList<>();
    private final Writer file;

    History(Path path) throws IOException {
        file = Files.newBufferedWriter(path);
        add(new Event.Fault(now(), "the history begins at " + Instant.now()));
    }

    long now() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    Event.Span since(long start) {
        return new Event.Span(start, now());
    }

    synchronized void add(Event event) {
        events.add(event);
        try {
            file.write(ApiJson.MAPPER.writeValueAsString(event) + "\n");
            file.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized List<Event> events() {
        return List.copyOf(events);
    }

    static <T extends Event> List<T> only(Class<T> kind, List<Event> events) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }
}

package reckon.sample;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.sql.script.Wording;

/**
 * Takes samples while the rest of a pipeline is still being bound. Which fields it reads is known only afterwards, so
 * this guesses that they are those that its text names. A wrong guess costs a second sample, and never changes the plan.
 */
public final class EarlySamples implements AutoCloseable {
    /** With many more, each source's sample gets a smaller share of the bytes. */
    private static final int MOST_SOURCES = 4;

    private record Guess(SourceSpec spec, List<Source.Field> fields) {}

    private final String sql;
    private final Function<Source, List<Path>> sample;
    private final Map<Guess, CompletableFuture<List<Path>>> started = new ConcurrentHashMap<>();
    private volatile int sources;

    public EarlySamples(String sql, Function<Source, List<Path>> sample) {
        this.sql = sql;
        this.sample = sample;
    }

    /** For each source once, as soon as it is pinned. Returns it at once. */
    public synchronized Source begin(Source source) {
        if (++sources <= MOST_SOURCES) {
            Set<String> words = Wording.tokens(sql).stream()
                    .map(token -> token.replace("\"", "").toLowerCase(Locale.ROOT))
                    .collect(toSet());
            List<Source.Field> named = Lists.filter(
                    source.fields(), field -> words.contains(field.name().toLowerCase(Locale.ROOT)));
            started.put(
                    new Guess(source.spec(), named),
                    Parallel.start(
                            "sample",
                            () -> sample.apply(new Source(source.spec(), named, source.files(), source.dialect()))));
        }
        return source;
    }

    /** @param read a source with the fields that are read */
    public List<Path> of(Source read) {
        CompletableFuture<List<Path>> early = started.get(new Guess(read.spec(), read.fields()));
        return early != null && sources <= MOST_SOURCES ? Parallel.await(early) : sample.apply(read);
    }

    /** Waits for all, so that none leaves its files behind. */
    @Override
    public void close() {
        started.values().forEach(early -> early.exceptionally(_ -> List.of()).join());
    }
}

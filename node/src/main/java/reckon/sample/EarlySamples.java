package reckon.sample;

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
public final class EarlySamples<T> implements AutoCloseable {
    /** With many more, each source's sample gets a smaller share of the bytes. */
    private static final int MOST_SOURCES = 8;

    private record Guess(SourceSpec spec, List<Source.Field> fields, int files) {}

    private final String sql;
    private final Function<Source, T> sample;
    private final Map<Guess, CompletableFuture<T>> started = new ConcurrentHashMap<>();
    private final Set<SourceSpec> sources = ConcurrentHashMap.newKeySet();

    public EarlySamples(String sql, Function<Source, T> sample) {
        this.sql = sql;
        this.sample = sample;
    }

    /** For each source, as soon as it is pinned. Returns it at once. */
    public synchronized Source begin(Source source) {
        sources.add(source.spec());
        if (sources.size() <= MOST_SOURCES) {
            Set<String> words = Wording.words(sql);
            List<Source.Field> named = Lists.filter(
                    source.fields(), field -> words.contains(field.name().toLowerCase(Locale.ROOT)));
            started.computeIfAbsent(
                    new Guess(source.spec(), named, source.files().size()),
                    _ -> Parallel.start(
                            "sample",
                            () -> sample.apply(new Source(source.spec(), named, source.files(), source.pinning()))));
        }
        return source;
    }

    /** @param read a source with the fields that are read */
    public T of(Source read) {
        CompletableFuture<T> early =
                started.get(new Guess(read.spec(), read.fields(), read.files().size()));
        return early != null && sources.size() <= MOST_SOURCES ? Parallel.await(early) : sample.apply(read);
    }

    /** Waits for all, so that none leaves anything behind. */
    @Override
    public void close() {
        started.values().forEach(early -> early.handle((_, _) -> true).join());
    }
}

package reckon.coordinator.planning;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reckon.input.pin.PublishedFile;
import reckon.input.published.ClaimSource;
import reckon.input.published.EarlierRuns;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TableOutline;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Held;

/** Adds the claims to what one request sees of earlier runs. It reads them as published sources. */
public final class StandingClaims implements EarlierRuns {
    private final PublishedView published;
    private final Map<String, IndexHistory> histories = new ConcurrentHashMap<>();

    public StandingClaims(PublishedView published) {
        this.published = published;
    }

    public IndexHistory history(String index) {
        return histories.computeIfAbsent(index, published::history);
    }

    @Override
    public List<PublishedFile> filesOf(SourceSpec spec, Predicate<TableOutline> wanted) {
        return published.filesOf(spec, wanted);
    }

    @Override
    public List<PublishedFile> examplesOf(SourceSpec spec) {
        return published.examplesOf(spec);
    }

    @Override
    public Optional<Source> claimsOf(SourceSpec spec) {
        for (IndexHistory history : histories.values()) {
            boolean isStanding = spec.globs().equals(List.of(history.standingPath()));
            if (isStanding || spec.globs().equals(List.of(history.replacedPath()))) {
                List<Held> runs = isStanding
                        ? history.standing()
                        : Stream.ofNullable(history.replaced()).toList();
                return Optional.of(ClaimSource.of(spec, runs, history.widest(history.columns())));
            }
        }
        return Optional.empty();
    }
}

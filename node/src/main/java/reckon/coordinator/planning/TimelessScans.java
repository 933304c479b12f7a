package reckon.coordinator.planning;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StableScan;
import reckon.planner.driver.Rewriter;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.lower.Clock;
import reckon.sql.text.Fragment;

/**
 * Keeps the clock out of stable filters. After binding it is a plain constant, and rows that were stored under a filter with
 * {@code now()} would serve no other run. So the pipeline is bound at a second instant, and only the terms of both are stable.
 * A term that is wrongly kept costs a miss, since stored rows are named by the run's own terms.
 */
final class TimelessScans {
    /** It changes every part of a date and of a time. */
    private static final Duration LATER = Duration.parse("P500DT13H31M31.501S");

    private TimelessScans() {}

    static Pipeline of(Pipeline bound, String file, String sql, BindSettings settings) {
        if (!Clock.isMentioned(Fragment.of(sql))) {
            return bound;
        }
        BindSettings later = new BindSettings(
                settings.variables(), settings.admitted().plus(LATER), settings.timeZone(), settings.histories());
        List<Source> others;
        try {
            others = Rewriter.withStableScans(
                            Binders.SHARED.bind(file, sql, later, _ -> {}, spec -> pinned(bound, spec)))
                    .sources();
        } catch (ReckonException e) {
            // The run must not get other filters than its preparation only because a binder was away.
            if (e.kind().isTransient()) {
                throw e;
            }
            return bound;
        }
        List<Source> sources = new ArrayList<>();
        for (Source source : Rewriter.withStableScans(bound).sources()) {
            StableScan own = source.stable();
            StableScan other = FolderBindings.find(others, source.spec())
                    .map(Source::stable)
                    .orElse(null);
            sources.add(own == null || other == null ? source : source.withStable(own.sharedWith(other)));
        }
        return bound.withSources(List.copyOf(sources));
    }

    private static Source pinned(Pipeline bound, SourceSpec spec) {
        return FolderBindings.find(bound.sources(), spec)
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "The clock chooses the files."));
    }
}

package reckon.coordinator.planning;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.published.RunProfile;

/**
 * Keeps a correction in the place of the run that it corrects, however their keys are spelt. A wildcard that matches the
 * correction's key and not that run's would count it a second time, as in the next month.
 */
public record StrayCorrections(PublishedRuns runs) {
    /**
     * @param reader the paths of one source
     * @param replaces the key that the reader is replacing
     */
    public void requireNoneUnder(List<PublishedPath> reader, @Nullable String replaces) {
        for (Run run : runs.corrections()) {
            requireListedKeyStands(run, reader);
            Optional<PublishedPath> path =
                    pathAstray(run.key(), run.profile(), reader).filter(found -> runs.shows(run, found, replaces));
            if (path.isPresent()) {
                throw new ReckonException(USAGE, """
                        Run '%1$s' corrects '%2$s', and %3$s matches only the correction, so it could be counted in two places. \
                        If it does not belong here, run it again under a key that starts with '%2$s', with --replaces '%1$s'. \
                        If it does, list its exact key in the same reader, or retire it, forget its claims, and submit the \
                        night without --replaces.""".formatted(
                        run.key(), runs.firstKeyOf(run.key(), run.profile().replaces()), path.get()));
            }
        }
    }

    /** An exact key beside a wildcard would go on counting a correction that has been replaced in turn. */
    private void requireListedKeyStands(Run run, List<PublishedPath> reader) {
        String key = run.key();
        String first = runs.firstKeyOf(key, run.profile().replaces());
        if (!runs.stands(run)
                && reader.stream().anyMatch(path -> path.names(key))
                && reader.stream()
                        .anyMatch(path -> !path.names(key) && path.matchesKey(key) && !path.matchesKey(first))) {
            throw new ReckonException(
                    USAGE,
                    "A reader lists '%s' beside its wildcard, but that run is replaced. List '%s' in its place."
                            .formatted(key, runs.standingFor(run).key()));
        }
    }

    /** Refuses a new correction for which one of these readers would be refused. */
    public void requireInPlace(String key, RunProfile correction, List<List<PublishedPath>> readers) {
        for (List<PublishedPath> reader : readers) {
            Optional<PublishedPath> path = pathAstray(key, correction, reader);
            if (path.isPresent()) {
                throw new ReckonException(
                        USAGE, """
                        %3$s is in use, and matches '%1$s' but not '%2$s', which it corrects, so it could be counted in two \
                        places. Give it a key that this does not match. If '%2$s' was the wrong key, retire that run, forget \
                        its claims, and submit the night without --replaces.""".formatted(key, runs.firstKeyOf(key, correction.replaces()), path.get()));
            }
        }
    }

    private Optional<PublishedPath> pathAstray(String key, RunProfile correction, List<PublishedPath> reader) {
        String first = runs.firstKeyOf(key, correction.replaces());
        for (String table : correction.tables()) {
            List<PublishedPath> showing = Lists.filter(
                    reader,
                    path -> runs.keysOf(key, correction.replaces(), path).stream()
                            .anyMatch(shownAs -> path.matches(shownAs, table)));
            if (!showing.isEmpty()
                    && showing.stream().noneMatch(path -> path.singlesOut(key) || path.matches(first, table))) {
                return Optional.of(showing.getFirst());
            }
        }
        return Optional.empty();
    }
}

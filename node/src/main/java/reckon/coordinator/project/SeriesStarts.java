package reckon.coordinator.project;

import java.util.List;
import reckon.api.Caller;
import reckon.coordinator.member.Majority;
import reckon.ledger.ContinuedSeries;
import reckon.plan.ReckonException;
import reckon.plan.index.AdoptAdvice;

/** Who may set where a project's series begins, if that ties it to another of its name. Its methods block. */
public record SeriesStarts(Majority majority) {
    /** Otherwise a tenant could hold up the nights outside, and learn from their refusal where those stand. */
    public void requireRightToMove(Caller caller, String series, long last) {
        if (caller.isConfined()
                && majority.readFresh(view -> new ContinuedSeries(view).wouldJoinTheOutside(series, last))) {
            throw caller.refusal("""
                    '%s' would continue the series of that name outside. If it is meant to, an operator without a project \
                    repeats this command. If the two are separate, say so first with `reckon series separate %s`.""".formatted(series, AdoptAdvice.words(List.of(series))));
        }
    }

    /** Two projects' runs never meet, so nothing else would keep their numbers apart. A tenant must not learn of another. */
    public void requireNoMoveBetweenProjects(Caller caller, String series, long last) {
        if (caller.isConfined()) {
            return;
        }
        majority.readFresh(view -> new ContinuedSeries(view).leftBehindBy(series, last))
                .ifPresent(left -> {
                    throw new ReckonException(ReckonException.Kind.USAGE, """
                            The series '%s' stands at %d, and would give out the same numbers as '%s' if it drew again, as for \
                            a correction. If you are moving it, first send it far ahead, to numbers that the new one will never reach:
                                reckon series advance %s
                            If the two are separate, say so first with `reckon series separate %s`.""".formatted(
                                    left,
                                    last,
                                    series,
                                    AdoptAdvice.words(List.of(left)) + " NUMBER",
                                    AdoptAdvice.words(List.of(series))));
                });
    }
}

package reckon.ledger;

import java.util.Optional;
import java.util.Set;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.NewSeries;
import reckon.plan.Project;

/** The rules by which an operator sets where a series stands. */
record SeriesMoves(Book book) {
    Reply start(String name, long last) {
        Long standing = book.series().get(name);
        return standing != null && standing != last
                ? new Refused(Reason.SERIES_EXISTS, "Series '%s' already exists, at %d".formatted(name, standing))
                : advance(name, last);
    }

    Reply advance(String name, long last) {
        long standing = book.series().getOrDefault(name, -1L);
        if (last < 0) {
            return new Refused(Reason.INVALID, "A series cannot start below 0");
        }
        // Its client may not have heard the answer.
        if (standing == last) {
            return new Reply.Done();
        }
        if (standing > last) {
            return new Refused(
                    Reason.INVALID, "Series '%s' stands at %d, and never moves back".formatted(name, standing));
        }
        if (standing < 0) {
            String project = book.ownerOf(name);
            Optional<String> tooLong = NewSeries.unlessShort(
                    name.substring(Project.prefixOf(project).length()));
            if (tooLong.isPresent()) {
                return new Refused(Reason.INVALID, tooLong.get());
            }
            Set<String> existing = book.committedSeriesIn(project).keySet();
            if (!existing.contains(name) && existing.size() >= NewSeries.mostIn(project)) {
                return new Refused(Reason.INVALID, NewSeries.LIMITS + ", and there is no room for another");
            }
        }
        Optional<Run> numbering = book.runs().stream()
                .filter(run -> run.profile().project().equals(book.ownerOf(name)) && isNumbering(run, name))
                .findFirst();
        if (numbering.isPresent()) {
            return new Refused(
                    Reason.SERIES_BUSY,
                    "Run '%s' is numbering. Try again when it has ended."
                            .formatted(numbering.get().key()));
        }
        book.advanceSeries(name, last);
        return new Reply.Done();
    }

    private static boolean isNumbering(Run run, String series) {
        return run.state().isUndecided()
                ? run.drawsNumbers() && !run.isTrial() && run.profile().use().mayDrawFrom(series)
                : run.state() == Run.State.COMMITTED && run.result().drawn().containsKey(series);
    }
}

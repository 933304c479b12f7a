package reckon.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import reckon.ledger.FormerLog.Entry;
import reckon.plan.ReckonException;
import reckon.plan.night.Night;
import reckon.plan.published.Receipt.Numbers;

/**
 * Whether a commit in a log of stored format 2 was refused as a second bill. Releases 0.3.0 and 0.4.0 judged that
 * differently, so it is read from what followed, and judged again only where nothing shows it. It is frozen.
 */
record FormerVerdicts(Book book, FormerRuns runs, FormerTwins twins, Witness witness) {
    private static final Verdict COMMITTED = new Verdict.Committed();
    private static final Verdict REFUSED = new Verdict.Refused(
            "This night is already billed, as the release before the upgrade judged. Submit it again to see by which run.");

    sealed interface Verdict {
        record Committed() implements Verdict {}

        record Refused(String error) implements Verdict {}
    }

    /** @param run with the night that it was to be committed with */
    Verdict on(Run run, SortedMap<String, Numbers> drawn, Entry commit, List<Entry> later) {
        Night night = run.profile().night();
        if (night == null
                || night.mayOverlap()
                || reachedWarehouse(run, later)
                || runs.rivalsOf(run.profile()).noneMatch(rival -> couldRefuse(run, night, drawn.keySet(), rival))) {
            return COMMITTED;
        }
        return refusalOf(run, later)
                .or(() -> byNextNumbers(run, drawn, later))
                .or(() -> commandsOf(run, later)
                        .filter(FormerCommand.MakeAgain.class::isInstance)
                        .findFirst()
                        .map(_ -> COMMITTED))
                .or(() -> byWarehouse(run, night, later))
                .or(() -> twins.wasRefused(run, drawn.keySet(), commit).map(refused -> refused ? REFUSED : COMMITTED))
                .orElseThrow(() -> unknown(run));
    }

    static boolean reachedWarehouse(Run run, List<Entry> later) {
        return commandsOf(run, later).anyMatch(command -> !(command instanceof FormerCommand.Step));
    }

    /** What both releases required of a twin, whatever its samples were. */
    private static boolean couldRefuse(Run run, Night night, Set<String> series, Run rival) {
        Night earlier = rival.profile().night();
        if (rival.digest().equals(night.formerDigest())) {
            return true;
        }
        if (earlier == null || !rival.state().isCommitted()) {
            return false;
        }
        boolean related = !Collections.disjoint(series, rival.result().drawn().keySet())
                || (!run.drawsNumbers() && !earlier.leavesOut().isEmpty());
        boolean haveRows = !night.sources().isEmpty() && !earlier.sources().isEmpty();
        boolean sameValues = night.variables().entrySet().stream()
                .allMatch(own -> own.getValue().equals(earlier.variables().getOrDefault(own.getKey(), own.getValue())));
        boolean sameRuns = night.covers().isEmpty() ? haveRows : night.covers().equals(earlier.covers());
        return related
                && ((sameValues && sameRuns) || (haveRows && !night.leavesOut().isEmpty()));
    }

    /** A leader logged the refusal that it got, or else what a repeat of the commit was told. */
    private static Optional<Verdict> refusalOf(Run run, List<Entry> later) {
        return commandsOf(run, later)
                .<Verdict>mapMulti((command, verdicts) -> {
                    if (command instanceof FormerCommand.Fail fail) {
                        if (fail.error().matches("(?s)(This night is|Rows of .* are) already billed.*")) {
                            verdicts.accept(new Verdict.Refused(fail.error()));
                        } else if (fail.error().equals("Run '" + run.key() + "' is FAILED")) {
                            verdicts.accept(REFUSED);
                        }
                    }
                })
                .findFirst();
    }

    /** Runs numbered one after another, and each commit holds where every series stood at the run's start. */
    private Optional<Verdict> byNextNumbers(Run run, SortedMap<String, Numbers> drawn, List<Entry> later) {
        if (drawn.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, Numbers> own = drawn.firstEntry();
        for (Entry entry : later) {
            if (movesSeries(entry.command(), own.getKey())) {
                break;
            }
            if (entry.command() instanceof FormerCommand.Publish next
                    && !next.drawn().isEmpty()
                    && !next.runId().equals(run.id())
                    && next.term() == entry.term()
                    && book.runById(next.runId())
                            .filter(other -> !other.state().isUndecided())
                            .isEmpty()) {
                long seen = next.seriesSeen().getOrDefault(own.getKey(), 0L);
                return Optional.of(seen >= own.getValue().last() ? COMMITTED : REFUSED);
            }
        }
        return Optional.empty();
    }

    private static boolean movesSeries(FormerCommand command, String name) {
        return command instanceof FormerCommand.Bind
                || command instanceof FormerCommand.CatchUp
                || (command instanceof FormerCommand.StartSeries start
                        && start.name().equals(name));
    }

    private Optional<Verdict> byWarehouse(Run run, Night night, List<Entry> later) {
        boolean isOwnRecord = book.runs().stream()
                        .map(other -> other.profile().night())
                        .noneMatch(other -> other != null && other.input().equals(night.input()))
                && later.stream().noneMatch(entry -> mayHaveWritten(entry.command(), run, night));
        return switch (witness.traceOf(book.warehouse().orElse(null), run, night.input())) {
            case RUN -> Optional.of(COMMITTED);
            case INPUT -> Optional.of(COMMITTED).filter(_ -> isOwnRecord);
            case NONE -> Optional.of(REFUSED).filter(_ -> !night.input().isEmpty());
            case UNKNOWN -> Optional.empty();
        };
    }

    /** Whether it is of another run with the same record. A plain second submission wrote none, since it was refused. */
    private static boolean mayHaveWritten(FormerCommand command, Run run, Night night) {
        if (command instanceof FormerCommand.Publish publish) {
            Night other = publish.night();
            return !publish.runId().equals(run.id())
                    && other != null
                    && other.input().equals(night.input());
        }
        return command instanceof FormerCommand.Admit admit
                && admit.digest().equals(run.digest())
                && (admit.again()
                        || !Objects.requireNonNullElse(admit.profile().replaces(), run.key())
                                .equals(run.key()));
    }

    /** Someone may have seen its numbers, and it may be a second bill. Only its own release's rules can tell. */
    private static ReckonException unknown(Run run) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                ("Nothing shows whether the earlier release committed run '%s' or refused it as a second bill. The ledger is"
                                + " unchanged. Start that release again, and upgrade once it has published this run or a"
                                + " later one that draws numbers.")
                        .formatted(run.key()));
    }

    private static Stream<FormerCommand> commandsOf(Run run, List<Entry> later) {
        return later.stream()
                .map(Entry::command)
                .filter(command -> command instanceof FormerCommand.OfRun own
                        && own.runId().equals(run.id()));
    }
}

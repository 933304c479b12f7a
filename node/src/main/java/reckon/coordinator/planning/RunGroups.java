package reckon.coordinator.planning;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Span;
import reckon.plan.TableOutline;

/** Sums up the outlines of neighbouring runs, so that a filter rules out two months at a time. Safe for any thread. */
final class RunGroups {
    private static final int RUNS = 64;
    private static final int MOST_KNOWN = 4096;

    /** By the id of the first run. All groups but the last are the same as the night before. */
    private static final Map<String, Group> KNOWN = new ConcurrentHashMap<>();

    /** @param tables one for each name and schema, with rows and without */
    record Group(List<Run> runs, List<TableOutline> tables, boolean lacksAnOutline) {
        boolean mayHave(Predicate<TableOutline> wanted) {
            return lacksAnOutline || tables.stream().anyMatch(wanted);
        }
    }

    private RunGroups() {}

    static List<Group> of(List<Run> runs) {
        if (KNOWN.size() > MOST_KNOWN) {
            KNOWN.clear();
        }
        return IntStream.range(0, Math.ceilDiv(runs.size(), RUNS))
                .mapToObj(group -> runs.subList(group * RUNS, Math.min(runs.size(), (group + 1) * RUNS)))
                .map(own -> KNOWN.compute(
                        own.getFirst().id(),
                        (_, known) -> known != null && known.runs.equals(own) ? known : sumUp(own)))
                .toList();
    }

    static boolean lacksAnOutline(Run run) {
        return run.profile().contents().size()
                < Math.max(1, run.profile().tables().size());
    }

    private static Group sumUp(List<Run> runs) {
        List<TableOutline> all =
                runs.stream().flatMap(run -> run.profile().contents().stream()).toList();
        List<TableOutline> tables = Lists.map(
                Lists.grouped(all, TableOutline::kind),
                alike -> new TableOutline(
                        alike.getFirst().table(),
                        alike.stream().mapToLong(TableOutline::rows).sum(),
                        alike.getFirst().schema(),
                        Span.ofAll(Lists.map(alike, TableOutline::spans))));
        return new Group(List.copyOf(runs), tables, runs.stream().anyMatch(RunGroups::lacksAnOutline));
    }
}

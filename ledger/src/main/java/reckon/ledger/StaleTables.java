package reckon.ledger;

import static reckon.ledger.Lineage.comesBefore;
import static reckon.ledger.Lineage.outlineOf;
import static reckon.ledger.Lineage.provenanceOf;
import static reckon.ledger.Lineage.turnOf;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Provenance;
import reckon.plan.Reading;
import reckon.plan.Retention;
import reckon.plan.TableOutline;

/**
 * The tables whose rows may differ if their runs ran again. Nothing stores that: it follows from the runs' {@link
 * Provenance}s, and never changes.
 *
 * <ol>
 *   <li>A table is stale once a table that its run was shown is replaced or goes stale, or a night that it should have had
 *       {@linkplain LateNights comes late}.
 *   <li>Only the run's filter spares it, if that rules out the old rows and the new ones; a stale table's new rows are not
 *       known yet.
 *   <li>Where runs read each other in a circle, the first is repaired first, and what comes round to it again outdates it
 *       only if that is news.
 * </ol>
 */
public final class StaleTables {
    /**
     * @param since the turn of the latest commit that has outdated a table
     * @param cause that of the latest correction or late night behind it, which repairs only pass on; 0 if it is not known
     * @param cameRound whether all of it has come round a circle by way of a repair, and so takes a second round of repairs
     */
    private record Fault(long since, long cause, boolean cameRound) {
        static final Fault NONE = new Fault(0, 0, true);

        Fault and(Fault other) {
            return new Fault(Math.max(since, other.since), Math.max(cause, other.cause), cameRound && other.cameRound);
        }
    }

    /**
     * A table that was replaced or has gone stale.
     *
     * @param place the first run of its line
     * @param until the turn in which its run was replaced
     * @param standing what stands in its run's place now
     * @param corrected whether one of the replacements since was more than a repair
     */
    private record Outdated(
            Run run, String table, Run place, Fault fault, long until, Run standing, boolean corrected) {
        boolean isReplaced() {
            return until != Long.MAX_VALUE;
        }
    }

    private record Table(String key, String name) {}

    /** A run, or the repair that is yet to come of one. */
    private final class Reader {
        private final Run run;
        private final Run place;
        private final @Nullable Run replaced;
        private final long seen;
        private @Nullable Set<String> circleOfRows;
        private @Nullable Set<String> circleOfPaths;

        Reader(Run run, @Nullable Run replaced, long seen) {
            this.run = run;
            this.place = Lineage.placeOf(run, runs);
            this.replaced = replaced;
            this.seen = seen;
        }

        /** Whether it must not start before a stale table is repaired. No two repairs wait for each other. */
        boolean waitsFor(Outdated table) {
            // A new run is not shown a retired one, but a replacement would lack what its predecessor had of it.
            return (replaced != null || table.run.retention() == Retention.KEPT)
                    && !(table.fault.cameRound && isOfFirstRound())
                    && provenanceOf(run).readings().stream()
                            .anyMatch(reading -> isShown(reading, table)
                                    && (mayHaveRows(reading, table) ? !comesRound(table) : !trustsBounds(table)));
        }

        private boolean isOfFirstRound() {
            return replaced != null
                    && stale.getOrDefault(replaced.key(), List.of()).stream().anyMatch(own -> !own.fault.cameRound);
        }

        /** What has happened to a table since the reader started. What was so before was judged then. */
        Fault faultOf(Reading reading, Outdated table) {
            if (table.fault.since <= seen
                    || turnOf(table.run) > seen
                    || seen >= table.until
                    || !isShown(reading, table)) {
                return Fault.NONE;
            }
            if (mayHaveRows(reading, table)) {
                Fault fault = table.fault;
                return !comesRound(table)
                        ? fault
                        : isNews(table)
                                ? new Fault(fault.since, fault.cause, table.isReplaced() && !table.corrected)
                                : Fault.NONE;
            }
            Table now = new Table(table.standing.key(), table.table);
            Fault doubt = doubts.get(now);
            if (doubt == null) {
                trusted.add(now);
            }
            return doubt == null || trustsBounds(table) ? Fault.NONE : doubt;
        }

        private boolean isShown(Reading reading, Outdated table) {
            return !table.place.key().equals(place.key()) && lineage.shows(reading, table.run, table.table);
        }

        /** Whether it is of a later run that builds on the one which the reader replaces. It may take a search. */
        private boolean comesRound(Outdated table) {
            if (replaced == null || !comesBefore(place, table.place)) {
                return false;
            }
            if (circleOfRows == null) {
                circleOfRows = lineage.laterOnesBuiltOn(place, seen);
            }
            return circleOfRows.contains(table.place.key());
        }

        /**
         * The later nights of a carried table are all repaired after it, so only their corrections count. Another table of the
         * circle counts once for each correction, but not for the reader's own.
         */
        private boolean isNews(Outdated table) {
            long cause = table.fault.cause;
            return run.profile().tables().contains(table.table)
                    ? table.corrected
                    : cause > (table.isReplaced() ? provenanceOf(table.run).seen() : seen)
                            && cause != turnOf(table.run)
                            && runs.lineFrom(runs.standingFor(place).key()).stream()
                                    .noneMatch(own -> turnOf(own) == cause);
        }

        /** Of a stale table whose repair may wait for the reader. If that proves them wrong, it outdates the reader. */
        private boolean trustsBounds(Outdated table) {
            if (replaced == null) {
                return late.comesBefore(run, table.run);
            }
            if (circleOfPaths == null) {
                circleOfPaths = lineage.leadingTo(place, seen);
            }
            return circleOfPaths.contains(table.place.key());
        }
    }

    private final PublishedRuns runs;
    private final Lineage lineage;
    private final LateNights late;

    /** By the table's name. */
    private final Map<String, List<Outdated>> outdated = new HashMap<>();

    /** Of the runs that stand, retired ones too, by key, in the order in which to replace them. */
    private final SequencedMap<String, List<Outdated>> stale = new LinkedHashMap<>();

    /** The same tables. Their bounds rule nothing out. */
    private final Map<Table, Fault> doubts = new HashMap<>();

    /** The tables whose bounds have spared a reader. */
    private final Set<Table> trusted = new HashSet<>();

    StaleTables(PublishedRuns runs) {
        this.runs = runs;
        lineage = new Lineage(runs);
        late = new LateNights(runs, lineage);
        if (late.isEmpty()
                && runs.corrections().stream().allMatch(run -> run.profile().provenance() == null)) {
            return;
        }
        Map<Table, Long> accepted = new HashMap<>();
        runs.all().stream()
                .map(Lineage::provenanceOf)
                .forEach(own -> own.accepted()
                        .forEach((key, tables) ->
                                tables.forEach(table -> accepted.merge(new Table(key, table), own.seen(), Math::max))));
        List<Reader> readers = runs.all().stream()
                .map(run -> readerOf(run, provenanceOf(run).seen()))
                .sorted(Comparator.<Reader>comparingLong(reader -> turnOf(reader.run))
                        .thenComparing(reader -> reader.place, PublishedRuns.IN_TURNS))
                .toList();
        // A reader is judged before the replacements of what it saw, and those can turn out stale.
        do {
            outdated.clear();
            stale.clear();
            trusted.clear();
            readers.forEach(reader -> judge(reader, accepted));
        } while (trusted.stream().anyMatch(doubts::containsKey));
        SequencedMap<String, List<Outdated>> waiting = new LinkedHashMap<>();
        stale.values().stream()
                .sorted(Comparator.comparing(tables -> tables.getFirst().place, PublishedRuns.IN_TURNS))
                .forEach(tables -> waiting.put(tables.getFirst().run.key(), tables));
        while (!waiting.isEmpty()) {
            putInOrder(waiting.pollFirstEntry().getValue(), waiting);
        }
    }

    /** A run is repaired after all that its repair would be refused for, and otherwise in the order of places. */
    private void putInOrder(List<Outdated> tables, SequencedMap<String, List<Outdated>> waiting) {
        Run run = tables.getFirst().run;
        Reader repair = repairOf(run);
        for (List<Outdated> other : List.copyOf(waiting.values())) {
            if (other.stream().anyMatch(repair::waitsFor)
                    && waiting.remove(other.getFirst().run.key()) != null) {
                putInOrder(other, waiting);
            }
        }
        stale.putLast(run.key(), tables);
    }

    /** The run's stale tables, sorted. None once it is replaced or retired. */
    public List<String> of(Run run) {
        return run.retention() == Retention.KEPT
                ? Lists.map(stale.getOrDefault(run.key(), List.of()), Outdated::table)
                : List.of();
    }

    /** The keys of the runs with a table that is stale because of this one, in the order in which to replace them. */
    public List<String> madeStaleBy(Run correction) {
        return stale.values().stream()
                .flatMap(List::stream)
                .filter(table -> table.fault.since == turnOf(correction))
                .map(table -> table.run.key())
                .distinct()
                .toList();
    }

    /** The night on which a replacement would carry its table on, if that is retired. */
    Optional<Run> retiredNightBefore(Run run) {
        return replacedBy(run)
                .flatMap(replaced -> late.nightBefore(run, replaced))
                .filter(night -> night.retention() != Retention.KEPT);
    }

    /** The turn in which a stale table of a run was last outdated. */
    long since(String key, String table) {
        return doubts.getOrDefault(new Table(key, table), Fault.NONE).since;
    }

    /** As in {@link Provenance#repairs}, for a run that would start now. */
    @Nullable
    Long repairedBy(Run run) {
        return replacedBy(run)
                .map(replaced -> stale.getOrDefault(replaced.key(), List.of()).stream()
                        .filter(_ -> repeats(run, replaced))
                        .mapToLong(table -> table.fault.cause)
                        .max()
                        .orElse(Provenance.OWN_CHANGE))
                .orElse(null);
    }

    /** A repair that reads by exact keys must be given new ones, so its request is never the same. */
    private static boolean repeats(Run run, Run replaced) {
        return run.digest().equals(replaced.digest())
                || !run.profile().reads().equals(replaced.profile().reads());
    }

    /**
     * By their runs' keys, the stale tables that a run would read if it started now, and those that keep these from being
     * replaced. They are in the order in which to replace them.
     */
    Map<String, List<String>> inTheWayOf(Run run) {
        SequencedMap<String, List<String>> found = new LinkedHashMap<>();
        List<Reader> readers = new ArrayList<>(List.of(readerOf(run, Long.MAX_VALUE)));
        for (List<Outdated> tables : List.copyOf(stale.values()).reversed()) {
            List<Outdated> read = Lists.filter(tables, table -> readers.stream().anyMatch(own -> own.waitsFor(table)));
            if (!read.isEmpty()) {
                found.put(read.getFirst().run.key(), Lists.map(read, Outdated::table));
                readers.add(1, repairOf(read.getFirst().run));
            }
        }
        return found.reversed();
    }

    /** Whether a commit has outdated anything that a run reads since that run started. */
    synchronized boolean hasOvertaken(Run running) {
        Provenance own = provenanceOf(running);
        Reader reader = readerOf(running, own.seen());
        return own.readings().stream().anyMatch(reading -> faultOf(reader, reading).since > 0);
    }

    private void judge(Reader reader, Map<Table, Long> accepted) {
        Run run = reader.run;
        SortedMap<String, Fault> faults = new TreeMap<>();
        for (Reading reading : provenanceOf(run).readings()) {
            Fault fault = late.missedBy(run, reading, reader.seen)
                    .map(this::lackOf)
                    .reduce(faultOf(reader, reading), Fault::and);
            if (fault.since > 0) {
                reading.tables().forEach(table -> faults.merge(table, fault, Fault::and));
            }
        }
        Run standing = runs.standingFor(run);
        List<Run> replacements = runs.lineFrom(standing.key()).stream()
                .takeWhile(link -> !link.key().equals(run.key()))
                .toList();
        if (!replacements.isEmpty() && standing.profile().provenance() != null) {
            long cause = replacements.stream().mapToLong(StaleTables::causeOf).reduce(0, Math::max);
            // A reader has also missed a table that only the correction has.
            Lists.join(run.profile().tables(), standing.profile().tables())
                    .forEach(table -> faults.merge(table, new Fault(turnOf(standing), cause, false), Fault::and));
        }
        long until = replacements.isEmpty() ? Long.MAX_VALUE : turnOf(replacements.getLast());
        boolean corrected = replacements.stream().anyMatch(link -> causeOf(link) == turnOf(link));
        faults.forEach((name, fault) -> {
            Outdated table = new Outdated(run, name, reader.place, fault, until, standing, corrected);
            outdated.computeIfAbsent(name, _ -> new ArrayList<>()).add(table);
            if (replacements.isEmpty() && accepted.getOrDefault(new Table(run.key(), name), 0L) < fault.since) {
                doubts.put(new Table(run.key(), name), fault);
                stale.computeIfAbsent(run.key(), _ -> new ArrayList<>()).add(table);
            }
        });
    }

    /** The repair of a late night is no new cause, or that of a night which reads its roll-up would never end. */
    private Fault lackOf(Run night) {
        return new Fault(turnOf(night), Math.max(turnOf(Lineage.placeOf(night, runs)), causeOf(night)), false);
    }

    private static long causeOf(Run replacement) {
        long repairs = Objects.requireNonNullElse(provenanceOf(replacement).repairs(), 0L);
        return repairs == Provenance.OWN_CHANGE ? turnOf(replacement) : repairs;
    }

    private Fault faultOf(Reader reader, Reading reading) {
        Fault all = Fault.NONE;
        for (Map.Entry<String, List<Outdated>> named : outdated.entrySet()) {
            if (lineage.pathOf(reading).mayMatchTable(named.getKey())) {
                for (Outdated table : named.getValue().reversed()) {
                    // A replaced table that is in doubt has the fault of the one that stands for it.
                    if (table.isReplaced() || !all.and(table.fault).equals(all)) {
                        all = all.and(reader.faultOf(reading, table));
                    }
                }
            }
        }
        return all;
    }

    /** Whether the reader may have had rows of the table, or would have rows of what stands for it now. */
    private static boolean mayHaveRows(Reading reading, Outdated table) {
        Optional<TableOutline> former = outlineOf(table.run, table.table);
        return former.isEmpty()
                || reading.mayHaveRead(former.get())
                || (table.isReplaced()
                        && table.standing.profile().tables().contains(table.table)
                        && outlineOf(table.standing, table.table)
                                .filter(now -> reading.rulesOutAsWell(former.get(), now))
                                .isEmpty());
    }

    private Reader readerOf(Run run, long seen) {
        return new Reader(run, replacedBy(run).orElse(null), seen);
    }

    private Optional<Run> replacedBy(Run run) {
        return runs.lineFrom(run.profile().replaces()).stream().findFirst();
    }

    private Reader repairOf(Run run) {
        return new Reader(run, run, Long.MAX_VALUE);
    }
}

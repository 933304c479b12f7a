package reckon.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Provenance;
import reckon.plan.PublishedPath;
import reckon.plan.Reading;
import reckon.plan.Retention;
import reckon.plan.TableOutline;

/**
 * The tables that were computed from a table which has since been replaced, or is stale itself. Nothing stores that: it
 * follows from the runs' {@link Provenance}s, in one pass, and never changes.
 *
 * <p>A correction has the place of the run that it corrects. Once a later place has read that run, the later places that
 * build on it do not outdate the correction. Otherwise the repair of one night would outdate the repair of the night
 * before, which saw it through its wildcard.
 */
public final class StaleTables {
    /**
     * A table that was replaced or has gone stale.
     *
     * @param place the first run of its line
     * @param since the turn of the latest correction that has outdated it
     * @param until the turn in which its run was replaced
     * @param standing what stands in its run's place now
     */
    private record Outdated(Run run, String table, Run place, long since, long until, Run standing) {}

    private record Table(String key, String name) {}

    /** A run, or the correction that is yet to come of one. */
    private final class Reader {
        private final Run run;
        private final Run place;
        private final @Nullable Run replaced;
        private final long seen;
        private @Nullable Set<String> spared;

        Reader(Run run, @Nullable Run replaced, long seen) {
            this.run = run;
            this.place = placeOf(run);
            this.replaced = replaced;
            this.seen = seen;
        }

        /** It may take a search, so ask last. */
        boolean heeds(Outdated table) {
            if (!comesBefore(place, table.place)) {
                return comesBefore(table.place, place);
            }
            if (spared == null) {
                spared = replaced != null && isRead(replaced) ? descent().builtOn(place, seen) : Set.of();
            }
            return !spared.contains(table.place.key());
        }

        private boolean isRead(Run former) {
            return runs.all().stream()
                    .filter(later -> turnOf(later) <= seen && comesBefore(place, later))
                    .filter(later -> comesBefore(place, placeOf(later)))
                    .flatMap(later -> provenanceOf(later).readings().stream())
                    .anyMatch(reading -> runs.wouldShow(former, pathOf(reading)));
        }
    }

    private final PublishedRuns runs;
    private final Map<String, PublishedPath> paths = new HashMap<>();

    /** By the table's name. */
    private final Map<String, List<Outdated>> outdated = new HashMap<>();

    /** Of the runs that stand and have their files, by key, in the order in which to replace them. */
    private final SequencedMap<String, List<Outdated>> stale = new LinkedHashMap<>();

    private @Nullable Descent descent;

    StaleTables(PublishedRuns runs) {
        this.runs = runs;
        if (runs.corrections().stream().allMatch(run -> run.profile().provenance() == null)) {
            return;
        }
        Map<Table, Long> accepted = new HashMap<>();
        runs.all().stream()
                .map(StaleTables::provenanceOf)
                .forEach(own -> own.accepted()
                        .forEach((key, tables) ->
                                tables.forEach(table -> accepted.merge(new Table(key, table), own.seen(), Math::max))));
        List<Reader> readers = runs.all().stream()
                .map(run -> readerOf(run, provenanceOf(run).seen()))
                .sorted(Comparator.<Reader>comparingLong(reader -> turnOf(reader.run))
                        .thenComparing(reader -> reader.place, PublishedRuns.IN_TURNS))
                .toList();
        readers.forEach(reader -> judge(reader, accepted));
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
        Reader repair = new Reader(run, run, Long.MAX_VALUE);
        List<Reading> readings = provenanceOf(run).readings();
        for (List<Outdated> other : List.copyOf(waiting.values())) {
            if (other.stream()
                            .anyMatch(table ->
                                    readings.stream().anyMatch(reading -> reads(reading, table)) && repair.heeds(table))
                    && waiting.remove(other.getFirst().run.key()) != null) {
                putInOrder(other, waiting);
            }
        }
        stale.putLast(run.key(), tables);
    }

    /** The run's stale tables, sorted. None once it is replaced or retired. */
    public List<String> of(Run run) {
        return Lists.map(stale.getOrDefault(run.key(), List.of()), Outdated::table);
    }

    /** The keys of the runs with a table that is stale because of this correction, in the order in which to replace them. */
    public List<String> madeStaleBy(Run correction) {
        return stale.values().stream()
                .flatMap(List::stream)
                .filter(table -> table.since == turnOf(correction))
                .map(table -> table.run.key())
                .distinct()
                .toList();
    }

    /**
     * By their runs' keys, the stale tables that a run would read if it started now, and those that keep these from being
     * replaced. They are in the order in which to replace them.
     */
    Map<String, List<String>> inTheWayOf(Run run) {
        SequencedMap<String, List<String>> found = new LinkedHashMap<>();
        Reader reader = readerOf(run, Long.MAX_VALUE);
        List<Reading> own = provenanceOf(run).readings();
        List<Reading> ofRepairs = new ArrayList<>();
        for (List<Outdated> tables : List.copyOf(stale.values()).reversed()) {
            List<Outdated> read = Lists.filter(
                    tables,
                    table -> own.stream().anyMatch(reading -> minds(reader, reading, table))
                            || ofRepairs.reversed().stream().anyMatch(reading -> reads(reading, table)));
            if (!read.isEmpty()) {
                found.put(read.getFirst().run.key(), Lists.map(read, Outdated::table));
                ofRepairs.addAll(provenanceOf(read.getFirst().run).readings());
            }
        }
        return found.reversed();
    }

    /** A correction cannot keep the later nights out of its wildcard. */
    private boolean minds(Reader reader, Reading reading, Outdated table) {
        return reads(reading, table)
                && (reader.heeds(table)
                        || (!table.place.equals(reader.place) && pathOf(reading).singlesOut(table.run.key())));
    }

    /** Whether a correction has outdated anything that a run reads since that run started. */
    boolean hasOvertaken(Run running) {
        Provenance own = provenanceOf(running);
        Reader reader = readerOf(running, own.seen());
        return own.readings().stream().anyMatch(reading -> outdatedSince(reader, reading, own.seen()) > 0);
    }

    private void judge(Reader reader, Map<Table, Long> accepted) {
        Run run = reader.run;
        Provenance own = provenanceOf(run);
        SortedMap<String, Long> since = new TreeMap<>();
        for (Reading reading : own.readings()) {
            long turn = outdatedSince(reader, reading, own.seen());
            if (turn > 0) {
                reading.tables().forEach(table -> since.merge(table, turn, Math::max));
            }
        }
        Run standing = runs.standingFor(run);
        Optional<Run> replacement = runs.replacementOf(run.key()).flatMap(runs::find);
        if (replacement.isPresent() && standing.profile().provenance() != null) {
            // A reader has also missed a table that only the correction has.
            Lists.join(run.profile().tables(), standing.profile().tables())
                    .forEach(table -> since.merge(table, turnOf(standing), Math::max));
        }
        long until = replacement.map(StaleTables::turnOf).orElse(Long.MAX_VALUE);
        since.forEach((name, turn) -> {
            Outdated table = new Outdated(run, name, reader.place, turn, until, standing);
            outdated.computeIfAbsent(name, _ -> new ArrayList<>()).add(table);
            if (replacement.isEmpty()
                    && run.retention() == Retention.KEPT
                    && accepted.getOrDefault(new Table(run.key(), name), 0L) < turn) {
                stale.computeIfAbsent(run.key(), _ -> new ArrayList<>()).add(table);
            }
        });
    }

    /** The turn of the latest correction that has outdated a table which was read, or 0. What was so before was meant. */
    private long outdatedSince(Reader reader, Reading reading, long seen) {
        long latest = seen;
        for (Map.Entry<String, List<Outdated>> named : outdated.entrySet()) {
            if (pathOf(reading).mayMatchTable(named.getKey())) {
                for (Outdated table : named.getValue()) {
                    if (table.since > latest
                            && turnOf(table.run) <= seen
                            && seen < table.until
                            && reads(reading, table)
                            && reader.heeds(table)) {
                        latest = table.since;
                    }
                }
            }
        }
        return latest > seen ? latest : 0;
    }

    /** Whether the reader may have had rows of the table, or would have rows of its correction. */
    private boolean reads(Reading reading, Outdated table) {
        PublishedPath path = pathOf(reading);
        Run run = table.run;
        if (runs.keysOf(run.key(), run.profile().replaces(), path).stream()
                .noneMatch(key -> path.matches(key, table.table))) {
            return false;
        }
        Optional<TableOutline> former = outlineOf(run, table.table);
        return former.isEmpty()
                || reading.mayHaveRead(former.get())
                || (table.standing.profile().tables().contains(table.table)
                        && outlineOf(table.standing, table.table)
                                .filter(now -> reading.rulesOutAsWell(former.get(), now))
                                .isEmpty());
    }

    private static Optional<TableOutline> outlineOf(Run run, String table) {
        return run.profile().contents().stream()
                .filter(outline -> outline.table().equals(table))
                .findFirst();
    }

    /** Up to stored format 7, any table of a run may have been computed from any of its paths. */
    private static Provenance provenanceOf(Run run) {
        return Optional.ofNullable(run.profile().provenance())
                .orElseGet(() -> new Provenance(
                        Lists.map(
                                run.profile().reads(),
                                path -> Reading.ofAll(path, run.profile().ownTables())),
                        Math.max(0, turnOf(run) - 1),
                        new TreeMap<>()));
    }

    /** One parsing costs more than many matches. */
    private synchronized PublishedPath pathOf(Reading reading) {
        return paths.computeIfAbsent(reading.path(), runs::pathOf);
    }

    private Reader readerOf(Run run, long seen) {
        return new Reader(
                run,
                runs.lineFrom(run.profile().replaces()).stream().findFirst().orElse(null),
                seen);
    }

    private synchronized Descent descent() {
        if (descent == null) {
            descent = new Descent(
                    runs, this::placeOf, run -> Lists.map(provenanceOf(run).readings(), this::pathOf));
        }
        return descent;
    }

    private Run placeOf(Run run) {
        return Stream.concat(runs.lineFrom(run.profile().replaces()).reversed().stream(), Stream.of(run))
                .findFirst()
                .orElseThrow();
    }

    private static boolean comesBefore(Run one, Run other) {
        return PublishedRuns.IN_TURNS.compare(one, other) < 0;
    }

    static long turnOf(Run run) {
        return run.profile().use().turn();
    }
}

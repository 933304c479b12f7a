package reckon.transfer.deliver;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;

/**
 * What one delivery must change in a database or a lake. It compares the target's records with the run's versions by their ids,
 * and with the rows that are there. Where these disagree it refuses, and nothing is changed.
 */
public final class Changes<T extends Holder> {
    /** An earlier version's rows in one table. */
    public record Deletion<T extends Holder>(T table, Delivery record) {
        public String note() {
            return "Deleted %s of run '%s' from %s.".formatted(Plural.of(record.rows(), "row"), record.key(), table);
        }

        /** Refuses unless the rows that were found are as many as were delivered. */
        public void require(Holder.Found found) {
            if (found.rows() != record.rows()) {
                throw refusal(
                        "Run '%s' brought %s to %s, but %d certainly have its key in a column run_key. %s"
                                + " Put them back as they were, or delete what is left of them yourself. Then say --old-rows keep, or %s.",
                        record.key(),
                        Plural.of(record.rows(), "row"),
                        table,
                        found.rows(),
                        table.lossOf(record)
                                .or(() -> Optional.ofNullable(found.doubt()))
                                .orElse("The others are gone or changed."),
                        table.howToForget(record));
            }
        }
    }

    /** The chosen tables that the target does not have yet, in their order. */
    public final SequencedMap<String, T> lacking = new LinkedHashMap<>();

    /** First from the tables that the run no longer has, then from the chosen ones, last first, for the sake of foreign keys. */
    public final List<Deletion<T>> deletions = new ArrayList<>();

    public final List<String> notes = new ArrayList<>();

    private final Parcel parcel;
    private final PublishedRun run;
    private final @Nullable OldRows oldRows;

    /**
     * @param named the target's table for each name that the run or an earlier version has. Only the chosen ones must be there.
     * @param recorded all others in which the target has found records
     */
    public Changes(Parcel parcel, @Nullable OldRows oldRows, Map<String, T> named, List<T> recorded)
            throws IOException {
        this.parcel = parcel;
        this.oldRows = oldRows;
        run = parcel.run;
        SequencedSet<T> all = new LinkedHashSet<>(Lists.join(List.copyOf(named.values()), recorded));
        all.forEach(table -> table.records().forEach(record -> requireOwn(table, record)));
        for (String name : parcel.tables) {
            T table = Objects.requireNonNull(named.get(name));
            if (!has(table, name)) {
                lacking.put(name, table);
            }
        }
        if (oldRows == OldRows.DELETE) {
            SequencedSet<T> emptied = new LinkedHashSet<>(
                    parcel.tables.isEmpty() && !parcel.former.isEmpty() ? among(named, parcel.former) : all);
            among(named, List.copyOf(run.tables())).forEach(emptied::remove);
            emptied.addAll(among(named, parcel.tables).reversed());
            emptied.forEach(table -> run.earlier().reversed().forEach(version -> planDeletion(table, version.key())));
        }
    }

    private static <T> List<T> among(Map<String, T> named, List<String> names) {
        return names.stream().filter(named::containsKey).map(named::get).toList();
    }

    public Target.Receipt receipt() {
        return new Target.Receipt(
                parcel.rows(),
                lacking.isEmpty() && deletions.isEmpty(),
                Lists.join(notes, Lists.map(deletions, Deletion::note)));
    }

    private void requireOwn(T table, Delivery record) {
        if (record.isNamesakeOf(run)) {
            throw refusal(
                    "%s has another run under the key '%s', perhaps from another cluster. Deliver to another schema or namespace.",
                    table, record.key());
        }
        if (record.replaces().contains(run.key())) {
            throw refusal("%s has run '%s', which replaces '%s'.", table, record.key(), run.key());
        }
        if (!run.keys().contains(record.key())) {
            throw refusal(
                    "%s has run '%s', which corrects '%s' too, but is no earlier version of '%s'. It may be from another cluster, or"
                            + " from before a restore. If it is of the same night, delete or credit its rows yourself, and %s.",
                    table,
                    record.key(),
                    Lists.filter(record.replaces(), run.keys()::contains).getFirst(),
                    run.key(),
                    table.howToForget(record));
        }
    }

    private boolean has(T table, String name) throws IOException {
        Holder.Found found = table.rowsOf(run.key());
        Delivery record = table.recordOf(run.key()).orElse(null);
        if (record == null) {
            requireNone(table, run.key(), found);
            return false;
        }
        if (!run.earlier().isEmpty() && !record.oldRows().equals(OldRows.textOf(oldRows))) {
            throw refusal("%s has run '%s' already, with --old-rows %s.", table, run.key(), record.oldRows());
        }
        if (found.rows() < record.rows()) {
            // A pipeline's own column of that name may hold anything.
            boolean isCertain = found.doubt() == null
                    && parcel.columnsOf(name).stream()
                            .noneMatch(column -> Spelling.same(column.name(), Delivery.RUN_KEY));
            Optional<String> loss = table.lossOf(record);
            if (found.rows() == 0 && (isCertain || loss.isPresent())) {
                throw refusal(
                        "Run '%s' brought %s to %s, but they are not there. %s If they were taken on purpose, nothing is left to"
                                + " do. To deliver them again, %s.",
                        run.key(),
                        Plural.of(record.rows(), "row"),
                        table,
                        loss.orElse("No row has its key in the column run_key."),
                        table.howToForget(record));
            }
            if (isCertain) {
                notes.add("%s has only %d of the %s that were delivered."
                        .formatted(table, found.rows(), Plural.of(record.rows(), "row")));
            }
        }
        return true;
    }

    /** Rows that were deleted once may be back, as after a rollback. */
    private void planDeletion(T table, String key) {
        Holder.Found found = table.rowsOf(key);
        Delivery record = table.recordOf(key).orElse(null);
        if (record == null) {
            requireNone(table, key, found);
        } else if (!record.deleted() || found.rows() > 0) {
            Deletion<T> deletion = new Deletion<>(table, record);
            deletion.require(found);
            deletions.add(deletion);
        }
    }

    private static void requireNone(Holder table, String key, Holder.Found found) {
        if (found.rows() > 0) {
            throw refusal(
                    "%s has %s with the run_key '%s', but no record of their delivery. If the table was moved or copied, bring its"
                            + " records along. Otherwise delete these rows, or deliver elsewhere.",
                    table, Plural.of(found.rows(), "row"), key);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static ReckonException refusal(String format, Object... values) {
        return new ReckonException(USAGE, format.formatted(values) + " Nothing was changed.");
    }
}

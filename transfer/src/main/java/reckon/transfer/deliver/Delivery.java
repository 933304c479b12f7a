package reckon.transfer.deliver;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

/**
 * A target's record that it has taken one table of one run.
 *
 * @param oldRows as in {@link OldRows#textOf}
 * @param deleted whether a replacement has taken these rows out again
 */
public record Delivery(String key, String runId, String table, long rows, String oldRows, boolean deleted) {
    /** A target's column that is given the run's key, by which a replacement finds the old rows. */
    public static final String RUN_KEY = "run_key";

    /** Whether the target still has these rows, and the run corrects them. */
    public boolean standsBefore(PublishedRun run) {
        return !deleted && run.replaces().contains(key);
    }

    public void requireDeleted(long found, String from) {
        if (found != rows) {
            throw new ReckonException(
                    USAGE,
                    ("Run '%s' brought %s to %s, but %d have its key in a column run_key. Give them that, or delete them"
                                    + " yourself and say --old-rows keep. Nothing was changed.")
                            .formatted(key, Plural.of(rows, "row"), from, found));
        }
    }

    public String noteOfDeletion(String from) {
        return "Deleted %s of run '%s' from %s.".formatted(Plural.of(rows, "row"), key, from);
    }

    /**
     * Whether the target has this table of the run. It refuses a run that the records contradict.
     *
     * @param known of the run, of those that it replaces, and of those that replace it
     */
    public static boolean isAmong(
            List<Delivery> known, PublishedRun run, String table, @Nullable OldRows oldRows, Target target) {
        boolean found = false;
        for (Delivery entry : known) {
            if (run.replaces().contains(entry.key)) {
                continue;
            }
            if (!entry.key.equals(run.key())) {
                throw new ReckonException(
                        USAGE, "%s has run '%s', which replaces '%s'.".formatted(target, entry.key, run.key()));
            }
            if (!entry.runId.equals(run.id())) {
                throw new ReckonException(
                        USAGE,
                        "%s has another run under the key '%s', perhaps from another cluster. Nothing was delivered."
                                .formatted(target, run.key()));
            }
            if (entry.table.equalsIgnoreCase(table)) {
                if (!run.replaces().isEmpty() && !entry.oldRows.equals(OldRows.textOf(oldRows))) {
                    throw new ReckonException(
                            USAGE,
                            "%s has run '%s' already, with --old-rows %s. Nothing was changed."
                                    .formatted(target, run.key(), entry.oldRows));
                }
                found = true;
            }
        }
        return found;
    }
}

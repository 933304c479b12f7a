package reckon.transfer.deliver;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** What a replacement does to the rows that the target has of the runs which it corrects. */
public enum OldRows {
    KEEP,
    DELETE;

    public static void require(@Nullable OldRows declared, Parcel parcel) {
        PublishedRun run = parcel.run;
        if (declared != DELETE) {
            parcel.requireOwnTables();
        }
        if (declared == null && !run.replaces().isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    ("Run '%s' replaces '%s'. Say --old-rows keep if that run's rows are to stay in the target, as invoices"
                                    + " that are credited do, or --old-rows delete.")
                            .formatted(run.key(), run.replaces().getFirst()));
        }
    }

    /** As a target records it. */
    public static String textOf(@Nullable OldRows declared) {
        return declared == null ? "" : declared.name().toLowerCase(Locale.ROOT);
    }
}

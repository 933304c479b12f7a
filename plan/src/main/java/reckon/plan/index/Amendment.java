package reckon.plan.index;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Comparator;
import java.util.List;

/** A change to an index that no run's commit makes. Runs go by their keys. It is a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Amendment {
    String index();

    /** Claims that were built after the run. They take the place of any that it had. */
    record Adopted(String run, Claims claims) implements Amendment {
        /** How the key of a run that builds claims starts. */
        public static final String KEY_PREFIX = "adopt-";

        /** How the names of its tables of keys start. */
        public static final String TABLE_PREFIX = "adopted_keys_";

        /** The table in which a run that builds claims lists the keys that were billed twice or are NULL. */
        public static final String DUPLICATES = "adopted_duplicates";

        @Override
        public String index() {
            return claims.index();
        }
    }

    /** The run needs no claims, so its rows can be billed again. */
    record Skipped(String run, String index) implements Amendment {}

    /** The run's claims no longer count. */
    record Forgotten(String run, String index) implements Amendment {}

    /**
     * Runs that declare exactly these indexes need not declare this one, to share a series with runs that do.
     *
     * @param declared sorted
     */
    record Exempted(List<String> declared, String index) implements Amendment {}

    /** Those that were made together, by the logbook's entry of this epoch and number. */
    record Batch(long epoch, long entry, List<Amendment> amendments) {
        public static final Comparator<Batch> OLDEST_FIRST =
                Comparator.comparingLong(Batch::epoch).thenComparingLong(Batch::entry);
    }
}

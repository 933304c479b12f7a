package reckon.plan.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.plan.Project;

/** A change to an index or a project that no run's commit makes. Runs go by their keys. It is a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Amendment {
    /** Empty if it concerns none. */
    String index();

    /**
     * Keys that an adoption found to be billed more than once, or NULL.
     *
     * @param listedBy the key of the run whose table lists them, for all runs that it has adopted; null for constant keys
     */
    record Duplicates(long keys, @Nullable String listedBy) {}

    /**
     * Claims that were built after the run. They take the place of any that it had.
     *
     * @param duplicates null if there were none, and up to stored format 5
     */
    record Adopted(String run, Claims claims, @Nullable Duplicates duplicates) implements Amendment {
        /** How the key of a run that builds claims starts. */
        public static final String KEY_PREFIX = "adopt-";

        /** How the names of its tables of keys start. */
        public static final String TABLE_PREFIX = "adopted_keys_";

        /** The table in which a run that builds claims lists the keys that were billed twice or are NULL. */
        public static final String DUPLICATES = "adopted_duplicates";

        public Adopted(String run, Claims claims) {
            this(run, claims, null);
        }

        @Override
        public String index() {
            return claims.index();
        }
    }

    /**
     * The run needs no claims, so its rows can be billed again.
     *
     * @param scope null up to stored format 6
     */
    record Skipped(
            String run,
            String index,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Scope scope) implements Amendment {
        public Skipped(String run, String index) {
            this(run, index, null);
        }
    }

    /**
     * The pipeline for which a run was skipped, as far as its text tells.
     *
     * @param pattern by which the operator named the run; null if it was by its key
     * @param indexes sorted
     * @param forKeys patterns of the keys for which the skip holds; empty if the operator gave none, and up to stored format 9
     */
    record Scope(
            @Nullable String pattern,
            List<String> tables,
            List<String> series,
            List<String> seriesPrefixes,
            List<String> indexes,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> forKeys) {
        public Scope {
            forKeys = Objects.requireNonNullElse(forKeys, List.of());
        }

        public Scope(
                @Nullable String pattern,
                List<String> tables,
                List<String> series,
                List<String> seriesPrefixes,
                List<String> indexes) {
            this(pattern, tables, series, seriesPrefixes, indexes, List.of());
        }
    }

    /** The run's claims no longer count. */
    record Forgotten(String run, String index) implements Amendment {}

    /**
     * Runs that declare exactly these indexes need not declare this one, to share a series with runs that do.
     *
     * @param declared sorted
     */
    record Exempted(
            List<String> declared,
            String index,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String project) implements Amendment {
        public Exempted {
            project = Objects.requireNonNullElse(project, Project.NONE);
        }

        public Exempted(List<String> declared, String index) {
            this(declared, index, Project.NONE);
        }
    }

    /** The index is meant to begin without claims here, although its name is in use on the other side of a project's border. */
    record Opened(String project, String index) implements Amendment {}

    /** Carries a project through the logbook, so that a recovery learns it. */
    record Founded(Project project) implements Amendment {
        @Override
        public String index() {
            return "";
        }
    }

    /** The series continues no other, although one across a project's border has its name and some of its numbers. */
    record Separated(String series) implements Amendment {
        @Override
        public String index() {
            return "";
        }
    }

    /** Those that were made together, by the logbook's entry of this epoch and number. */
    record Batch(long epoch, long entry, List<Amendment> amendments) {
        public static final Comparator<Batch> OLDEST_FIRST =
                Comparator.comparingLong(Batch::epoch).thenComparingLong(Batch::entry);
    }
}

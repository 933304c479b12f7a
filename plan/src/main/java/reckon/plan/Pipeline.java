package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * A bound pipeline. A step reads only earlier steps.
 *
 * @param sources indexed by {@link Rel.Scan#source}
 * @param nextColumnId above every column id in use
 * @param indexes those that it declares
 * @param claimed the names of the indexes that it reads through {@code claimed}, sorted
 */
public record Pipeline(
        List<Source> sources, List<Step> steps, int nextColumnId, List<UniqueIndex> indexes, List<String> claimed) {
    /** Begins the name of the step that has what a check has found. If there are any, the last step fails with them all. */
    public static final String FINDINGS = "findings of check ";

    /** The column in such a step that has each of the check's rows as a text. */
    public static final String FOUND_ROW = "found row";

    public Pipeline(List<Source> sources, List<Step> steps, int nextColumnId) {
        this(sources, steps, nextColumnId, List.of(), List.of());
    }

    /** Whether it draws numbers or has a unique index. */
    public boolean bills() {
        return !indexes.isEmpty()
                || steps.stream().flatMap(step -> step.body().operators()).anyMatch(Rel.Numbering.class::isInstance);
    }

    public Pipeline withSources(List<Source> newSources) {
        return new Pipeline(newSources, steps, nextColumnId, indexes, claimed);
    }

    /**
     * One statement, or a part of one that is read twice. The names of an output's columns are those of its body.
     *
     * @param line where its statement starts, from 1
     * @param partitionedBy the names of an output's columns of which each file holds one value
     */
    public record Step(
            String name,
            Role role,
            Rel body,
            int line,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> partitionedBy) {
        public Step {
            partitionedBy = Objects.requireNonNullElse(partitionedBy, List.of());
        }

        public Step(String name, Role role, Rel body, int line) {
            this(name, role, body, line, List.of());
        }

        public Step withBody(Rel newBody) {
            return new Step(name, role, newBody, line, partitionedBy);
        }
    }

    public enum Role {
        /** Computed only if something reads it. */
        VIEW,
        /** Published under its name. */
        OUTPUT,
        /** Every column is computed for the errors it may raise, and then dropped. */
        CHECK
    }
}

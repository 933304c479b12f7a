package reckon.plan;

import java.util.List;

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
     */
    public record Step(String name, Role role, Rel body, int line) {
        public Step withBody(Rel newBody) {
            return new Step(name, role, newBody, line);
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

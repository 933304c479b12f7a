package reckon.plan;

import java.util.List;

/**
 * A bound pipeline. A step reads only earlier steps.
 *
 * @param sources indexed by {@link Rel.Scan#source}
 * @param nextColumnId above every column id in use
 */
public record Pipeline(List<Source> sources, List<Step> steps, int nextColumnId) {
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

package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Pipeline;

/** A pipeline that is ready to be cut into stages, and what was done to it. */
public record Rewritten(Pipeline pipeline, List<Note> notes) {
    /**
     * One thing that a rule did, or could not do, in an analyst's words.
     *
     * @param rule the label of a rule, or the name of a pass that always runs
     * @param step the statement that it concerns
     * @param applied false when the note says why something was left as written
     */
    public record Note(String rule, String step, boolean applied, String text) {}
}

package reckon.plan.revise;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * The stages of one execution whose finished tasks count in the next. Such a stage computes the same from the same rows,
 * so the next execution's result is the one that its plan would give from the input.
 *
 * @param stages for each earlier stage its id in the next plan, or {@link #NONE}
 * @param edges the same for the edges that those stages make
 */
public record Inheritance(List<Integer> stages, List<Integer> edges) {
    public static final int NONE = -1;

    /** Of a plan that stays as it is. */
    public static Inheritance within(StagePlan plan, IntPredicate isKept) {
        return new Inheritance(
                Lists.map(plan.stages(), stage -> isKept.test(stage.id()) ? stage.id() : NONE),
                Lists.map(plan.edges(), edge -> isKept.test(edge.producer()) ? edge.id() : NONE));
    }

    /** Between two plans over the same sources. A choice is drawn anew, so neither it nor what has read it is kept. */
    public static Inheritance between(StagePlan earlier, StagePlan next) {
        List<Integer> stages =
                new ArrayList<>(Collections.nCopies(earlier.stages().size(), NONE));
        List<Integer> edges =
                new ArrayList<>(Collections.nCopies(earlier.edges().size(), NONE));
        for (Stage stage : Lists.filter(earlier.stages(), each -> !earlier.makesChoice(each.id()))) {
            for (Stage heir : next.stages()) {
                var likeness = new Likeness(earlier, next, edges);
                if (!stages.contains(heir.id()) && !next.makesChoice(heir.id()) && likeness.holds(stage, heir)) {
                    stages.set(stage.id(), heir.id());
                    likeness.outputs().forEach(edges::set);
                    break;
                }
            }
        }
        return new Inheritance(List.copyOf(stages), List.copyOf(edges));
    }

    public boolean keeps(int earlierStage) {
        return stages.get(earlierStage) != NONE;
    }
}

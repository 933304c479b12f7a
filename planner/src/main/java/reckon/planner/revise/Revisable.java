package reckon.planner.revise;

import java.util.List;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.revise.Revision;
import reckon.planner.Counts;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.stage.Planned;

/**
 * What is kept beside a plan, so that any leader can revise it.
 *
 * @param basis empty if no other plan will be needed
 * @param isFixed whether the plan is to stay as it is
 * @param checks how many the pipeline has
 * @param cluster the one that it was made for
 * @param revisions those that led to it, oldest first
 */
public record Revisable(
        byte[] basis, boolean isFixed, int checks, PlanOptions.Cluster cluster, List<Revision> revisions) {
    /** Each costs a round and some work, so counts that contradict each other must not keep a run from ending. */
    private static final int MOST_REVISIONS = 8;

    public record Plan(Planned planned, Revisable revisable) {}

    /** What one half of planning knew that the pipeline and its sample do not say. */
    public record Knowledge(PlanOptions.Cluster cluster, Counts counts) {}

    /** With these, a later run gets the same stages for whatever it has of the same pipeline and input. */
    public record Notes(Knowledge rewriting, Knowledge placing) {}

    /** A run's first plan. */
    public static Plan plan(Pipeline pipeline, Statistics sample, PlanOptions options) {
        var nothing = new Knowledge(options.cluster(), Counts.NONE);
        return plan(pipeline, sample, options, new Notes(nothing, nothing));
    }

    /** The same, but by the steps that led to an earlier run's last plan. A revision asks the sample nothing. */
    public static Plan plan(Pipeline pipeline, Statistics sample, PlanOptions given, Notes notes) {
        return PlanningThread.call(() -> {
            PlanOptions options = given.withCluster(notes.rewriting().cluster());
            var premises = new Basis.Premises(options, Counts.NONE);
            var basis = new Basis(pipeline, Answers.none(), sample.error(), premises, premises);
            Planned planned =
                    Planner.plan(pipeline, basis.answers().asking(sample, Counts.NONE, basis.error()), options);
            if (!notes.placing().equals(new Knowledge(options.cluster(), Counts.NONE))) {
                basis = basis.with(
                        new Basis.Premises(options, notes.rewriting().counts()),
                        new Basis.Premises(
                                given.withCluster(notes.placing().cluster()),
                                notes.placing().counts()));
                planned = basis.place(basis.rewrite()).planned();
            }
            boolean isFixed = !options.enabled(Rule.REVISE_PLANS);
            int checks = ChecksAlone.findingsOf(pipeline).size();
            byte[] packed = isFixed && checks == 0 ? new byte[0] : basis.pack();
            return new Plan(
                    planned,
                    new Revisable(packed, isFixed, checks, notes.placing().cluster(), List.of()));
        });
    }

    public Notes notes() {
        if (basis.length == 0) {
            var nothing = new Knowledge(cluster, Counts.NONE);
            return new Notes(nothing, nothing);
        }
        Basis known = Basis.unpack(basis, List.of());
        return new Notes(knowledgeOf(known.rewriting()), knowledgeOf(known.placing()));
    }

    private static Knowledge knowledgeOf(Basis.Premises premises) {
        return new Knowledge(premises.options().cluster(), premises.counts());
    }

    public boolean mayChange() {
        return !isFixed && revisions.size() < MOST_REVISIONS;
    }

    Revisable after(Revision revision, Basis next, PlanOptions.Cluster newCluster) {
        return new Revisable(next.pack(), isFixed, checks, newCluster, Lists.join(revisions, List.of(revision)));
    }
}

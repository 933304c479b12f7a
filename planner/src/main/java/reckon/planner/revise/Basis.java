package reckon.planner.revise;

import java.util.List;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.StoredFormat;
import reckon.planner.Counts;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.driver.Rewriter;
import reckon.planner.rewrite.Rewritten;
import reckon.planner.stage.StagePlanner;

/**
 * All that a plan was made from, but for the sources, which the plan has.
 *
 * @param error see {@link Statistics#error}
 * @param rewriting a revision may keep the order of joins, so this can be older than {@code placing}
 */
record Basis(Pipeline pipeline, Answers answers, double error, Premises rewriting, Premises placing) {
    /** Only the build that wrote it reads it. */
    private static final StoredFormat FORMAT = new StoredFormat(1);

    record Premises(PlanOptions options, Counts counts) {}

    static Basis unpack(byte[] bytes, List<Source> sources) {
        return FORMAT.unpack(bytes, Basis.class, "The basis of the run's plan").over(sources);
    }

    byte[] pack() {
        return FORMAT.pack(over(List.of()));
    }

    Basis with(Premises newRewriting, Premises newPlacing) {
        return new Basis(pipeline, answers, error, newRewriting, newPlacing);
    }

    Statistics knowing(Counts counts) {
        return answers.asking(Statistics.NONE, counts, error);
    }

    Rewritten rewrite() {
        return Rewriter.rewrite(pipeline, knowing(rewriting.counts()), rewriting.options());
    }

    StagePlanner place(Rewritten rewritten) {
        return new StagePlanner(pipeline, rewritten, knowing(placing.counts()), placing.options());
    }

    private Basis over(List<Source> sources) {
        return new Basis(pipeline.withSources(sources), answers, error, rewriting, placing);
    }
}

package reckon.coordinator;

import java.util.SortedMap;
import reckon.api.PipelineRequest;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.StoredFormat;
import reckon.planner.Planned;
import reckon.planner.explain.Explanation;
import tools.jackson.core.JacksonException;

/** Every choice that admission makes. The ledger holds it while the run is undecided, for any later leader. */
record AdmittedPlan(
        String sql,
        SortedMap<String, String> variables,
        String input,
        String timeZone,
        StagePlan stages,
        Explanation explanation) {
    /** Raised whenever a plan's records or their meaning change, since only its own build can finish a run. */
    private static final StoredFormat FORMAT = new StoredFormat(1);

    static AdmittedPlan of(PipelineRequest request, Planned planned) {
        return new AdmittedPlan(
                request.sql(),
                request.variables(),
                request.input(),
                request.timeZone(),
                planned.plan(),
                Explanation.of(planned));
    }

    byte[] encode() {
        return FORMAT.pack(this);
    }

    static AdmittedPlan decode(byte[] bytes) {
        try {
            return FORMAT.unpack(bytes, AdmittedPlan.class, "It");
        } catch (ReckonException | JacksonException e) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the run's plan cannot be read by this release of Reckon; submit it again. " + e.getMessage(),
                    e);
        }
    }
}

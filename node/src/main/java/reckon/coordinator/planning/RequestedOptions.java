package reckon.coordinator.planning;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.plan.Edge;
import reckon.plan.ReckonException;
import reckon.plan.cost.Conditions;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** Checks the planning options of a request. */
public final class RequestedOptions {
    private RequestedOptions() {}

    public static PlanOptions of(PipelineRequest request, PlanOptions.Cluster cluster) {
        if (!List.of("auto", "naive").contains(request.plan())) {
            throw wrong("the plan is auto or naive, not '" + request.plan() + "'");
        }
        Double failureRate = request.failureRate();
        if (failureRate != null && (!Double.isFinite(failureRate) || failureRate < 0)) {
            throw wrong("the failure rate is a number from 0 up");
        }
        List<Rule> without = request.without().stream().map(Rule::named).toList();
        return new PlanOptions(
                request.plan().equals("naive"),
                without,
                mode(request.edges()),
                Conditions.ASSUMED.withRate(failureRate),
                request.allowGaps(),
                cluster,
                0);
    }

    private static Edge.@Nullable Mode mode(String edges) {
        return edges.equals("auto")
                ? null
                : Arrays.stream(Edge.Mode.values())
                        .filter(mode -> mode.name().toLowerCase(Locale.ROOT).equals(edges))
                        .findFirst()
                        .orElseThrow(() -> wrong("edges are auto, stream, keep or durable, not '" + edges + "'"));
    }

    private static ReckonException wrong(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }
}

package reckon.coordinator.admission;

import java.util.regex.Pattern;
import reckon.api.PipelineRequest;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Zones;
import reckon.planner.stage.Operands;
import reckon.sql.lower.Clock;
import reckon.sql.text.Fragment;

/** Whether a pipeline's rows can depend on the run's time zone. They do only through a value whose type has a zone. */
final class ZoneUse {
    /** What gives a constant a zone, besides the clock. Constants are folded, so only the text still shows it. */
    private static final Pattern ZONED_CONSTANT =
            Pattern.compile("(?i)time(stamp)?tz|zone\\b|%z|to_timestamp|uuid_extract_timestamp|\\bage\\b");

    private ZoneUse() {}

    /** The types within a statement that runs whole are unknown. */
    static boolean isPossibleIn(Pipeline pipeline, PipelineRequest request) {
        return Clock.isMentioned(Fragment.of(request.sql()))
                || ZONED_CONSTANT
                        .matcher(request.sql() + request.variables().values())
                        .find()
                || pipeline.steps().stream()
                        .flatMap(step -> step.body().operators())
                        .anyMatch(rel -> rel instanceof Rel.Opaque
                                || rel.columns().stream().anyMatch(column -> Zones.bearOn(column.type()))
                                || Operands.of(rel).anyMatch(Zones::bearOn));
    }
}

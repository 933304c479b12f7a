package reckon.site;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.plan.ReckonException;

/** The calls of an {@link InputSite}, and their answers under the same id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SiteMessage {
    long id();

    /** @param warehouse whose staging is no input */
    record AskSurvey(long id, String warehouse, List<InputSite.SurveyRequest> requests) implements SiteMessage {}

    record AskSample(long id, String warehouse, InputSite.SampleRequest request) implements SiteMessage {}

    record AskInspection(long id, String warehouse, Inspection inspection) implements SiteMessage {}

    record Inspected(long id, List<Inspection.Found> found) implements SiteMessage {}

    record Surveyed(long id, List<InputSite.Survey> surveys) implements SiteMessage {}

    record Sampled(long id, InputSite.Sample sample) implements SiteMessage {}

    record Failed(long id, ReckonException.Kind kind, String cause) implements SiteMessage {}
}

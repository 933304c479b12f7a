package reckon.site;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.PublishedFile;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.stored.Regrouping;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;
import reckon.task.Preparation;

/** The calls of an {@link InputSite}, and their answers under the same id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SiteMessage {
    long id();

    /** @param warehouse whose staging is no input */
    record AskSurvey(long id, String warehouse, List<InputSite.SurveyRequest> requests) implements SiteMessage {}

    record AskSample(long id, String warehouse, SampleRequest request) implements SiteMessage {}

    record AskInspection(long id, String warehouse, Inspection inspection) implements SiteMessage {}

    /** Asks for the checksums that published files have now. */
    record AskSums(long id, String warehouse, List<PublishedFile> files) implements SiteMessage {}

    /**
     * @param source with just the files whose rows are to be stored, in one bundle
     * @param algorithms by path, of the checksums that are wanted of them
     */
    record AskPreparation(
            long id,
            String warehouse,
            String root,
            String project,
            String timeZone,
            Source source,
            Map<String, String> algorithms)
            implements SiteMessage {}

    /** @param outcomes of the files that were finished before a run needed the worker */
    record Prepared(long id, List<Preparation.Outcome> outcomes) implements SiteMessage {}

    record AskRegrouping(long id, String warehouse, String root, String project, String timeZone, Regrouping.Lot lot)
            implements SiteMessage {}

    /** @param isStored false if a run has needed the worker */
    record Regrouped(long id, boolean isStored) implements SiteMessage {}

    record Summed(long id, List<OutputFile> files) implements SiteMessage {}

    record Inspected(long id, List<Inspection.Found> found) implements SiteMessage {}

    record Surveyed(long id, List<Survey> surveys) implements SiteMessage {}

    record Sampled(long id, Sample sample) implements SiteMessage {}

    /** The answer will come, since more files have been read. */
    record Advancing(long id) implements SiteMessage {}

    /** @param refused whether the store has turned the worker away */
    record Failed(long id, ReckonException.Kind kind, String cause, boolean refused) implements SiteMessage {}
}

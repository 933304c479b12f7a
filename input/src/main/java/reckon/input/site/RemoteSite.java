package reckon.input.site;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite.SurveyRequest;

/**
 * The {@link InputSite} of another machine. No question blocks, and every answer comes in bounded time: empty if the
 * machine stays silent, or as the failure that it reports.
 */
public interface RemoteSite {
    /** One survey for each request. */
    CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests);

    CompletableFuture<Optional<Sample>> sample(SampleRequest request);

    CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection);

    /** How many shares of a survey keep it busy. */
    default int mostAtOnce() {
        return 1;
    }

    /** Tells a machine that is slow to answer from one that is paused or cut off. It may block for a moment. */
    boolean sendsHeartbeats();
}

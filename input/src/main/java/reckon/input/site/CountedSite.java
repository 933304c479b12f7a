package reckon.input.site;

import java.util.List;
import java.util.function.IntConsumer;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.store.Store;
import reckon.plan.SourceSpec;

/** This process's own site, for one request whose files need room. */
public record CountedSite(LocalSite local, IntConsumer room) implements InputSite {
    @Override
    public Survey survey(SurveyRequest request) {
        return local.survey(request, () -> {}, room);
    }

    @Override
    public void makeRoom(int files) {
        room.accept(files);
    }

    @Override
    public Store.Level levelOf(String root, SourceSpec spec, String folder) {
        return local.levelOf(root, spec, folder);
    }

    @Override
    public Sample sample(SampleRequest request) {
        return local.sample(request);
    }

    @Override
    public List<Inspection.Found> inspect(Inspection inspection) {
        return local.inspect(inspection);
    }
}

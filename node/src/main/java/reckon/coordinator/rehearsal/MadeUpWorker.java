package reckon.coordinator.rehearsal;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import reckon.input.format.Pin;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.ListedFile;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.RemoteSite;
import reckon.input.store.Origin;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.sample.MadeUpJob;

/** The worker of a {@link MadeUpClose}. For each object of its bucket it answers from a small file in a folder. */
final class MadeUpWorker implements RemoteSite {
    private final InputSite local;
    private final String folder;
    private final Map<String, Survey> models = new ConcurrentHashMap<>();

    MadeUpWorker(InputSite local, String folder) {
        this.local = local;
        this.folder = folder;
    }

    private Survey modelOf(String path) {
        return models.computeIfAbsent(
                path.startsWith(MadeUpJob.LARGEST) ? MadeUpJob.LARGEST + ".parquet" : path,
                name -> local.survey(new SurveyRequest(
                        folder, new SourceSpec.Files(Format.PARQUET, List.of(name), new TreeMap<>()))));
    }

    @Override
    public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
        return CompletableFuture.completedFuture(
                Optional.of(Lists.map(requests, request -> claim(Objects.requireNonNull(request.listed())))));
    }

    private Survey claim(List<ListedFile> listed) {
        Survey model = modelOf(listed.getFirst().path());
        return new Survey(
                Lists.map(
                        listed,
                        file -> new SurveyedFile(
                                file.path(),
                                file.bytes(),
                                0,
                                file.version(),
                                model.files().getFirst().rows(),
                                1,
                                0,
                                file.origin().withGlimpse(Origin.hashOf(file.version())))),
                model.layouts());
    }

    @Override
    public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
        Pin asked = request.pin();
        SurveyedFile model = modelOf(asked.file().path()).files().getFirst();
        Pin pin = new Pin(
                asked.format(),
                new PinnedFile(model.path(), model.bytes(), model.fingerprint(), model.rows(), 1, List.of()),
                List.of(model.modifiedMillis()),
                asked.layout(),
                asked.constants(),
                asked.folderKeys(),
                false);
        return CompletableFuture.completedFuture(Optional.of(local.sample(
                new SampleRequest(folder, false, pin, request.fields(), 0, request.rows(), request.bytes()))));
    }

    @Override
    public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
        return CompletableFuture.completedFuture(Optional.of(List.of()));
    }

    @Override
    public boolean sendsHeartbeats() {
        return true;
    }
}

package reckon.coordinator.rehearsal;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import reckon.input.format.Pin;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.format.SurveyedFile;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.RemoteSite;
import reckon.plan.Format;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.sample.MadeUpJob;
import reckon.site.SiteMessage;

/** One machine of a {@link Rehearsal}'s cluster. It claims many large files of the largest source, for which one small file stands. */
record MadeUpSite(int number, InputSite local, Function<SurveyRequest, Survey> real) implements RemoteSite {
    static final int MACHINES = 256;
    static final int FILES = 16 * MACHINES;

    private static final int COPIES = 3;

    @Override
    public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
        byte[] sent = Json.BINARY.writeValueAsBytes(new SiteMessage.Surveyed(0, Lists.map(requests, this::claim)));
        var received = (SiteMessage.Surveyed) Json.BINARY.readValue(sent, SiteMessage.class);
        return CompletableFuture.completedFuture(Optional.of(received.surveys()));
    }

    private Survey claim(SurveyRequest request) {
        Survey found = real.apply(request);
        SurveyedFile model = found.files().getFirst();
        if (!model.path().startsWith(MadeUpJob.LARGEST)) {
            return number < COPIES ? found : new Survey(List.of(), List.of());
        }
        List<SurveyedFile> files = IntStream.range(0, FILES)
                .filter(file -> Math.floorMod((number - file) * (file / MACHINES * 2 + 1), MACHINES) < COPIES)
                .mapToObj(file -> new SurveyedFile(
                        MadeUpJob.LARGEST + file + ".parquet",
                        100_000_000,
                        model.modifiedMillis(),
                        "f" + file,
                        2_000_000,
                        16,
                        0))
                .toList();
        return new Survey(files, found.layouts());
    }

    @Override
    public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
        return CompletableFuture.completedFuture(Optional.of(local.sample(
                request.pin().file().path().startsWith(MadeUpJob.LARGEST) ? ofTheRealFile(request) : request)));
    }

    private SampleRequest ofTheRealFile(SampleRequest request) {
        SourceSpec spec =
                new SourceSpec.Files(Format.PARQUET, List.of(MadeUpJob.LARGEST + ".parquet"), new TreeMap<>());
        SurveyedFile model =
                real.apply(new SurveyRequest(request.root(), spec)).files().getFirst();
        PinnedFile file = new PinnedFile(model.path(), model.bytes(), model.fingerprint(), model.rows(), 1, List.of());
        Pin asked = request.pin();
        Pin pin = new Pin(
                asked.format(), file, asked.times(), asked.layout(), asked.constants(), asked.folderKeys(), false);
        return new SampleRequest(request.root(), false, pin, request.fields(), 0, request.rows(), request.bytes());
    }

    @Override
    public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
        return CompletableFuture.completedFuture(Optional.of(local.inspect(inspection)));
    }

    @Override
    public boolean sendsHeartbeats() {
        return true;
    }
}

package reckon.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reckon.input.InputSite;
import reckon.input.InputSite.Sample;
import reckon.input.InputSite.SampleRequest;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyRequest;
import reckon.input.InputSite.SurveyedFile;
import reckon.input.Inspection;
import reckon.input.Pin;
import reckon.input.RemoteSite;
import reckon.plan.Json;
import reckon.plan.Source.PinnedFile;
import reckon.site.SiteMessage;

/** One machine of a {@link Rehearsal}'s cluster. It claims many large files, and one small file stands for them all. */
record MadeUpSite(int number, InputSite local, Survey real) implements RemoteSite {
    static final int MACHINES = 256;
    static final int FILES = 16 * MACHINES;

    private static final int COPIES = 3;

    @Override
    public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
        SurveyedFile model = real.files().getFirst();
        List<SurveyedFile> files = IntStream.range(0, FILES)
                .filter(file -> Math.floorMod((number - file) * (file / MACHINES * 2 + 1), MACHINES) < COPIES)
                .mapToObj(file -> new SurveyedFile(
                        "rows-" + file, 100_000_000, model.modifiedMillis(), "f" + file, 2_000_000, 16, 0))
                .toList();
        byte[] sent =
                Json.BINARY.writeValueAsBytes(new SiteMessage.Surveyed(0, List.of(new Survey(files, real.layouts()))));
        var received = (SiteMessage.Surveyed) Json.BINARY.readValue(sent, SiteMessage.class);
        return CompletableFuture.completedFuture(Optional.of(received.surveys()));
    }

    @Override
    public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
        SurveyedFile model = real.files().getFirst();
        PinnedFile file = new PinnedFile(model.path(), model.bytes(), model.fingerprint(), model.rows(), 1, List.of());
        Pin asked = request.pin();
        Pin pin = new Pin(
                asked.format(),
                file,
                asked.modifiedMillis(),
                asked.layout(),
                asked.constants(),
                asked.folderKeys(),
                false);
        return CompletableFuture.completedFuture(Optional.of(local.sample(
                new SampleRequest(request.root(), false, pin, request.fields(), 0, request.rows(), request.bytes()))));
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

package reckon.input.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.store.BucketStore;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

class ListedChecksumsTest extends InputFixture {
    /** They differ where no fingerprint looks. */
    private static final String SENT = "kg\n" + "1\n".repeat(20_000) + "6\n" + "1\n".repeat(200_000);

    private static final String STALE = SENT.replace('6', '5');
    private static final List<ExpectedFile> LIST =
            List.of(new ExpectedFile("./a.csv", null, DigestUtils.sha256Hex(SENT)));

    private final SortedMap<String, RemoteSite> machines = new TreeMap<>();

    @Test
    void aStaleCopyIsRefusedAloneOrBesideTheRightOne() throws IOException {
        add("kiel", STALE, true);
        assertFails(DATA, this::admitted, "a.csv on kiel has the checksum " + DigestUtils.sha256Hex(STALE));
        add("bonn", SENT, true);
        assertFails(DATA, this::admitted, "a.csv on kiel");
        add("kiel", SENT, true);
        assertThat(admitted().holders()).containsExactly("bonn", "kiel");
    }

    @Test
    void aCopyWhoseMachineFallsSilentIsNeverRead() throws IOException {
        add("kiel", STALE, false);
        assertFails(TRANSIENT, this::admitted, "No machine with a.csv answers");
        add("bonn", SENT, true);
        assertThat(admitted().holders()).containsExactly("bonn");
    }

    @Test
    void objectsAndEmptyMarkersAreComparedByEachAlgorithm() throws IOException {
        S3Store s3 = LocalS3.shared().store();
        S3Address night = LocalS3.shared().newBucket().resolve("night");
        String text = SENT + "1\n".repeat(5 << 20);
        s3.upload(input.write("a.csv", text), night.resolve("a.csv"));
        s3.put(night.resolve("_DONE"), new byte[0]);
        try (LocalSite site = new LocalSite((address, _) -> new BucketStore(s3, address, false));
                Catalog catalog = Catalog.shared(site, night.toString(), "")) {
            InputFiles files = new InputFiles(night.toString(), site, machines);
            List<Source> sources = List.of(catalog.pin(Input.spec("a.csv")));
            for (String sum :
                    List.of(DigestUtils.md5Hex(text), DigestUtils.sha1Hex(text), DigestUtils.sha512Hex(text))) {
                Delivery delivery = new Delivery(
                        files,
                        List.of(
                                new ExpectedFile("a.csv", null, sum),
                                new ExpectedFile("_DONE", 0L, DigestUtils.md5Hex(""))));
                delivery.foresee(List.of(Input.spec("a.csv")));
                delivery.requireAsListed(sources, Map.of());
            }
            assertFails(
                    DATA, () -> new Delivery(files, LIST).requireAsListed(sources, Map.of()), "a.csv has the checksum");
        }
    }

    @Test
    void workersShareTheReadingAndTheAskerDoesNone() throws IOException {
        add("bonn", "as the worker sees it", true);
        add("kiel", "", false);
        input.write("a.csv", "a");
        input.write("b.csv", "as the asker sees it");
        input.write("bonn/b.csv", "b");
        var large = new Inspection.Digest("MD5", 1 << 30);
        var wanted = Lists.map(
                List.of("a.csv", "b.csv"), path -> new Inspection.Wanted(path, List.of(), "", List.of(), false, large));
        assertThat(new SpreadSite(input.site, machines).inspect(new Inspection(input.root.toString(), wanted, true)))
                .extracting(Inspection.Found::checksum)
                .containsExactly(DigestUtils.md5Hex("as the worker sees it"), DigestUtils.md5Hex("b"));
    }

    private Source.PinnedFile admitted() {
        try (Catalog catalog = Catalog.onMachines(machines, 1, input.site, "/night", "")) {
            Pipeline pipeline = new Pipeline(List.of(catalog.pin(Input.spec("a.csv"))), List.of(), 0);
            Delivery delivery = new Delivery(new InputFiles("/night", input.site, machines), LIST);
            delivery.requireAsListed(pipeline.sources(), Map.of());
            return delivery.withComparedCopies(pipeline)
                    .sources()
                    .getFirst()
                    .files()
                    .getFirst();
        }
    }

    private void add(String name, String content, boolean lasts) throws IOException {
        input.write(name + "/a.csv", content);
        machines.put(name, new Machine(input.site, input.root.resolve(name).toString(), lasts));
    }

    /** @param lasts whether it still answers after the survey */
    private record Machine(LocalSite site, String root, boolean lasts) implements RemoteSite {
        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return CompletableFuture.completedFuture(Optional.of(List.of(
                    site.survey(new SurveyRequest(root, requests.getFirst().spec())))));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            return CompletableFuture.completedFuture(
                    Optional.of(site.inspect(new Inspection(root, inspection.files(), true)))
                            .filter(_ -> lasts));
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }
    }
}

package reckon.input.pin;

import java.util.List;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.Footer;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec.Format;
import reckon.s3.S3Address;

/** Release 0.1.0 knew a Parquet file in a folder by its footer alone, however small it was. */
public final class FirstFingerprints {
    private FirstFingerprints() {}

    /** The files of a source of input as that release pinned them, as far as this machine has them. It blocks. */
    public static List<PinnedFile> of(String root, Source source) {
        if (source.spec().format() != Format.PARQUET || S3Address.matches(root)) {
            return source.files();
        }
        Store store = Store.at(root, false);
        return Parallel.map(
                source.files(),
                store.parallelism(),
                file -> file.bytes() > Fingerprint.WHOLE_BYTES
                                || !file.holders().isEmpty()
                        ? file
                        : Failures.reading(file.path(), () -> byFooter(store, file)));
    }

    private static PinnedFile byFooter(Store store, PinnedFile pinned) {
        return store.find(pinned.path())
                .map(entry -> {
                    try (OpenFile file = store.open(entry)) {
                        String fingerprint =
                                Fingerprint.ofFooter(Footer.bytesOf(file)).text();
                        return new PinnedFile(
                                pinned.path(),
                                pinned.bytes(),
                                fingerprint,
                                pinned.rows(),
                                pinned.pieces(),
                                pinned.holders());
                    }
                })
                .orElse(pinned);
    }
}

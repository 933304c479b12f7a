package reckon.input.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.input.site.Inspection.Digest;
import reckon.input.site.Inspection.Wanted;
import reckon.input.store.Fingerprint;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.s3.S3Address;

/** Release 0.1.0 knew a Parquet file in a folder by its footer alone, however small it was. */
public final class FirstFingerprints {
    private FirstFingerprints() {}

    /** The files of a source as that release pinned them, as far as every worker can read them. It blocks. */
    public static List<PinnedFile> of(InputFiles input, Source source) {
        if (source.spec().format() != Format.PARQUET || S3Address.matches(input.root())) {
            return source.files();
        }
        List<Wanted> small = source.files().stream()
                .filter(file -> file.bytes() <= Fingerprint.WHOLE_BYTES
                        && file.holders().isEmpty())
                .map(file -> new Wanted(
                        file.path(), List.of(), "", List.of(), false, new Digest(Digest.FOOTER, file.bytes())))
                .toList();
        Map<String, String> byFooter = new HashMap<>();
        input.askEach(
                small, _ -> List.of(), true, (_, found) -> byFooter.put(found.path(), found.checksum()), () -> false);
        return Lists.map(
                source.files(),
                file -> new PinnedFile(
                        file.path(),
                        file.bytes(),
                        byFooter.getOrDefault(file.path(), file.fingerprint()),
                        file.rows(),
                        file.pieces(),
                        file.holders()));
    }
}

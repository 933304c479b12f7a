package reckon.coordinator.admission;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.api.PipelineRequest;
import reckon.input.delivery.FirstFingerprints;
import reckon.input.delivery.InputFiles;
import reckon.plan.Json;
import reckon.plan.Source.PinnedFile;

/** The digest of SQL, variables and files in every run's record. It is all that a run of stored format 1 kept of them. */
public final class RunDigest {
    private RunDigest() {}

    public static String of(PipelineRequest request, Collection<PinnedFile> files) {
        List<String> versions = files.stream()
                .map(file -> file.path() + " " + file.bytes() + " " + file.fingerprint())
                .sorted()
                .toList();
        return DigestUtils.sha256Hex(
                Json.TEXT.writeValueAsBytes(List.of(request.sql(), request.variables(), versions)));
    }

    /** With the fingerprints that release 0.1.0 took. It blocks. */
    public static String ofFirstRelease(Billing billing, InputFiles input) {
        SortedMap<String, PinnedFile> pinned = new TreeMap<>();
        billing.stages().sources().stream()
                .filter(source -> !source.spec().published())
                .flatMap(source -> FirstFingerprints.of(input, source).stream())
                .forEach(file -> pinned.putIfAbsent(file.path(), file));
        return of(billing.request(), pinned.values());
    }
}

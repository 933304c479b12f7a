package reckon.plan.night;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.Json;

/**
 * What a run was asked to do, as far as a repeat of its key must match it. It is a stored format, and so are the recipes
 * of its hashes. The components from {@code identity} on only replay the logs of releases 0.3.0 and 0.4.0.
 *
 * @param request a hash of its SQL, its variables, and the input's paths and sizes
 * @param formerDigest in the repeat of a run of release 0.1.0, the digest by that release's recipe; else empty
 * @param variables a hash of the text of each one that the pipeline reads
 * @param values of those variables, the ones that are days or months; releases 0.5.0 to 0.8.0 added hashes of the others
 * @param input the name of its {@link InputRecord} in the warehouse; empty before the commit, or without input
 * @param account the name of its {@link RunAccount} there; empty before the commit, and up to release 0.9.0
 * @param excluded the globs of the files that it left out, since its records can be lost; empty up to release 0.18.0
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Night(
        String timeZone,
        String request,
        String formerDigest,
        SortedMap<String, String> variables,
        SortedMap<String, String> values,
        String input,
        String account,
        String identity,
        boolean mayOverlap,
        List<String> leavesOut,
        String covers,
        List<Sampled> sources,
        List<String> excluded) {

    private static final int HASH_DIGITS = 32;

    /** A source of which an earlier release took a sample. */
    public record Sampled(int source) {}

    public Night {
        timeZone = Objects.requireNonNullElse(timeZone, "");
        request = Objects.requireNonNullElse(request, "");
        formerDigest = Objects.requireNonNullElse(formerDigest, "");
        variables = Objects.requireNonNullElse(variables, Collections.emptySortedMap());
        values = Objects.requireNonNullElse(values, Collections.emptySortedMap());
        input = Objects.requireNonNullElse(input, "");
        account = Objects.requireNonNullElse(account, "");
        identity = Objects.requireNonNullElse(identity, "");
        leavesOut = Objects.requireNonNullElse(leavesOut, List.of());
        covers = Objects.requireNonNullElse(covers, "");
        sources = Objects.requireNonNullElse(sources, List.of());
        excluded = Objects.requireNonNullElse(excluded, List.of());
    }

    public Night(
            String timeZone,
            String request,
            String formerDigest,
            SortedMap<String, String> variables,
            SortedMap<String, String> values,
            String input) {
        this(
                timeZone,
                request,
                formerDigest,
                variables,
                values,
                input,
                "",
                "",
                false,
                List.of(),
                "",
                List.of(),
                List.of());
    }

    /** The recipe of all of a night's hashes. */
    public static String hashOf(Object value) {
        return DigestUtils.sha256Hex(Json.TEXT.writeValueAsBytes(value)).substring(0, HASH_DIGITS);
    }

    public Night excluding(List<String> globs) {
        return with(input, account, globs);
    }

    public Night withRecords(String inputRecord, String accountRecord) {
        return with(inputRecord, accountRecord, excluded);
    }

    private Night with(String inputRecord, String accountRecord, List<String> globs) {
        return new Night(
                timeZone,
                request,
                formerDigest,
                variables,
                values,
                inputRecord,
                accountRecord,
                "",
                false,
                List.of(),
                "",
                List.of(),
                globs);
    }
}

package reckon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.input.FirstFingerprints;
import reckon.input.InputFiles;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.plan.Source.PinnedFile;

/**
 * Finds a night among the runs of stored format 1. They kept only a digest of their SQL, variables and files, so the
 * submission is tried as it is and with each of the usual changes undone.
 */
final class FormerDigests {
    private static final int MOST_COMMENTS = 32;
    private static final int LATEST_RUNS = 8;
    /** Leaving out each file in turn costs the square of their number. */
    private static final int MOST_FILES_TRIED_SINGLY = 1_000;

    private final PipelineRequest request;
    private final Billing billing;
    private final List<PinnedFile> files;

    FormerDigests(PipelineRequest request, Billing billing) {
        this.request = request;
        this.billing = billing;
        files = List.copyOf(billing.files().values());
    }

    /** The recipe of format 1, which every run's record still has. */
    static String digest(PipelineRequest request, Collection<PinnedFile> files) {
        return digest(request.sql(), request.variables(), encode(files));
    }

    /** The same, with the fingerprints that release 0.1.0 took. It blocks. */
    String ofFirstRelease() {
        SortedMap<String, PinnedFile> pinned = new TreeMap<>();
        billing.stages().sources().stream()
                .filter(source -> !source.spec().published())
                .flatMap(source -> FirstFingerprints.of(request.input(), source).stream())
                .forEach(file -> pinned.putIfAbsent(file.path(), file));
        return digest(request, pinned.values());
    }

    /** The digest of the run that billed this night, or empty. */
    String among(List<Run> runs) {
        // A roll-up that takes in a later run has other rows.
        List<Run> former = runs.reversed().stream()
                .takeWhile(run -> !billing.takesIn(run.key()))
                .filter(run -> run.profile().night() == null && run.drawsNumbers())
                .toList();
        if (former.isEmpty()) {
            return "";
        }
        Set<String> digests = former.stream().map(Run::digest).collect(Collectors.toSet());
        Stream<String> tried = Stream.of(digest(request, files), ofFirstRelease());
        return Stream.concat(tried, billing.leavesOutBilled() ? Stream.empty() : earlierForms(former))
                .filter(digests::contains)
                .findFirst()
                .orElse("");
    }

    private Stream<String> earlierForms(List<Run> former) {
        byte[] all = encode(files);
        Stream<String> edited = earlierTexts().distinct().map(sql -> digest(sql, request.variables(), all));
        Stream<String> unset = earlierVariables().distinct().map(variables -> digest(request.sql(), variables, all));
        Stream<String> fewer = former.stream()
                .limit(LATEST_RUNS)
                .filter(run -> !run.result().summary().isEmpty())
                .map(run -> Json.TEXT
                        .readValue(run.result().summary(), RunStatus.Figures.class)
                        .inputFiles())
                .filter(count -> count < files.size())
                .distinct()
                .flatMap(this::earlierFiles)
                .map(some -> digest(request, some));
        return Stream.of(edited, unset, fewer).flatMap(digests -> digests);
    }

    /** Without a line of comment, the comments at the top or at the end, or with other line ends. */
    private Stream<String> earlierTexts() {
        String sql = request.sql();
        List<String> lines = List.of(sql.split("(?<=\n)"));
        Stream<String> withoutALine = IntStream.range(0, lines.size())
                .filter(line ->
                        lines.get(line).isBlank() || lines.get(line).strip().startsWith("--"))
                .boxed()
                .sorted(Comparator.comparingInt(line -> Math.min(line, lines.size() - 1 - line)))
                .limit(MOST_COMMENTS)
                .map(line -> String.join("", without(lines, line)));
        String bare = sql.substring(0, sql.lastIndexOf(';') + 1);
        return Stream.concat(
                withoutALine,
                Stream.of(
                        bare,
                        bare + "\n",
                        sql.stripTrailing(),
                        sql.stripTrailing() + "\n",
                        sql.replace("\r\n", "\n"),
                        sql.replaceFirst("\\A(--[^\n]*+\n)++", "")));
    }

    /** Without one variable that nothing reads, or without all of those. */
    private Stream<SortedMap<String, String>> earlierVariables() {
        List<String> unread = request.variables().keySet().stream()
                .filter(name -> billing.variablesRead().keySet().stream().noneMatch(name::equalsIgnoreCase))
                .toList();
        return Stream.concat(
                        Stream.of(unread), unread.stream().limit(MOST_COMMENTS).map(List::of))
                .map(names -> {
                    SortedMap<String, String> rest = new TreeMap<>(request.variables());
                    rest.keySet().removeAll(names);
                    return rest;
                });
    }

    /** The oldest files, or all but any one. */
    private Stream<List<PinnedFile>> earlierFiles(int count) {
        Map<String, Long> written = new HashMap<>();
        billing.stages().sources().forEach(source -> written.putAll(InputFiles.writtenMillis(source)));
        List<PinnedFile> oldest = files.stream()
                .sorted(Comparator.comparingLong(file -> written.getOrDefault(file.path(), 0L)))
                .limit(count)
                .toList();
        int singly = count == files.size() - 1 && count < MOST_FILES_TRIED_SINGLY ? files.size() : 0;
        return Stream.concat(Stream.of(oldest), IntStream.range(0, singly).mapToObj(file -> without(files, file)));
    }

    private static <T> List<T> without(List<T> items, int index) {
        List<T> rest = new ArrayList<>(items);
        rest.remove(index);
        return rest;
    }

    private static byte[] encode(Collection<PinnedFile> files) {
        return Json.TEXT.writeValueAsBytes(files.stream()
                .map(file -> file.path() + " " + file.bytes() + " " + file.fingerprint())
                .sorted()
                .toList());
    }

    /** Of the JSON array of the three. */
    private static String digest(String sql, SortedMap<String, String> variables, byte[] files) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        byte[] start = Json.TEXT.writeValueAsBytes(List.of(sql, variables));
        digest.update(start, 0, start.length - 1);
        digest.update((byte) ',');
        digest.update(files);
        return HexFormat.of().formatHex(digest.digest("]".getBytes(UTF_8)));
    }
}

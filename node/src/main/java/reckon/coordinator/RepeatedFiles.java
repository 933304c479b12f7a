package reckon.coordinator;

import static java.util.stream.Collectors.toSet;

import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import reckon.input.Parallel;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.Source;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.night.Night.RepeatedFile;
import reckon.warehouse.Records;

/**
 * Finds the files of a night that earlier runs read too, by their sizes and fingerprints. The ledger's samples show that
 * for nights of up to a hundred files or so. For larger ones, and older ones, it takes the runs' records in the warehouse.
 *
 * @param sources of the night's plan
 */
record RepeatedFiles(Records records, List<Source> sources) {
    /** A file that a depot fails to replace shows on the very next night. */
    private static final int LATEST_RUNS = 32;

    private static final int AT_ONCE = 8;

    /** @param rivals the latest first. It blocks. */
    List<RepeatedFile> of(Night night, List<Run> rivals) {
        List<PublishedPath> leftOut = Lists.map(night.leavesOut(), PublishedPath::new);
        List<Run> possible = rivals.stream()
                .filter(run -> !night.mayOverlap() && leftOut.stream().noneMatch(path -> path.matchesKey(run.key())))
                .filter(run -> Optional.ofNullable(run.profile().night())
                        .filter(earlier ->
                                (!night.isForOtherValuesThan(earlier) || !night.filtersOtherwiseThan(earlier))
                                        && night.mayShareAFileWith(earlier))
                        .isPresent())
                .sorted(Comparator.comparing(run -> night.isForOtherValuesThan(
                        Objects.requireNonNull(run.profile().night()))))
                .limit(LATEST_RUNS)
                .toList();
        return Parallel.map(possible, AT_ONCE, run -> in(night, run)).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** A record that the warehouse has lost leaves the samples to decide. */
    private List<RepeatedFile> in(Night night, Run run) {
        Night earlier = run.profile().night();
        if (earlier == null || earlier.input().isEmpty()) {
            return List.of();
        }
        Set<String> known = records.parse(earlier.input(), InputStream::readAllBytes).stream()
                .flatMap(bytes -> InputRecord.decode(bytes).files().stream())
                .map(file -> file.bytes() + " " + file.fingerprint())
                .collect(toSet());
        return night.sources().stream()
                .filter(own -> earlier.sources().stream().anyMatch(own::mayShareAFileWith))
                .flatMap(billed -> billed.merged().stream()
                        .flatMap(index -> sources.get(index).files().stream())
                        .filter(file -> file.rows() > 0 && known.contains(file.bytes() + " " + file.fingerprint()))
                        .limit(1)
                        .map(file -> new RepeatedFile(run.key(), billed.source(), file.path())))
                .toList();
    }
}

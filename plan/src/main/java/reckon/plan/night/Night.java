package reckon.plan.night;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a run bills, as far as the ledger needs it to refuse a second bill. Admission settles all but the samples, which
 * the run's scans supply. It is a stored format, and so are the recipes of its hashes.
 *
 * @param request a hash of what a repeated key must repeat: SQL, variables, and the input's paths and sizes
 * @param identity a hash that is equal only for runs that are sure to bill the same, so that none has to be run to tell
 * @param formerDigest the digest of a run that billed this night though no sample shows it, or empty
 * @param mayOverlap whether it is told to bill again
 * @param leavesOut the paths under {@code published/} whose rows it does not bill again
 * @param variables a hash of the value of each one that the pipeline reads, and the day that it has {@link #picking picked}
 * @param selection a hash of all that could make its filters choose other rows: SQL, variables, and the clock's date
 * @param covers if its largest source is other pipelines' published tables, a hash of their files; else empty
 * @param sources its largest sources of input, the largest first
 * @param input the name of its {@link InputRecord} in the warehouse; empty before the commit, or without input
 */
public record Night(
        String timeZone,
        String request,
        String identity,
        String formerDigest,
        boolean mayOverlap,
        List<String> leavesOut,
        SortedMap<String, String> variables,
        String selection,
        String covers,
        List<Billed> sources,
        String input) {
    /** Of a source that is so many times smaller than an earlier one, eight rows are expected in that one's sample. */
    private static final int SLIVER = RowSample.KEPT_HASHES / 8;
    /** The same, of an earlier source in a later one's sample. */
    private static final int FORMER_SLIVER = RowSample.ROW_HASHES / 8;

    private static final String PICKED = "(picked day) ";

    public Night {
        leavesOut = Objects.requireNonNullElse(leavesOut, List.of());
    }

    /**
     * @param source its index in the run's plan
     * @param name for messages
     * @param fields a hash of the names of its columns
     * @param types a hash of their types in the files, where CSV has only text
     * @param reading a hash of what turns its bytes into values, such as a format of dates
     * @param rows exact for Parquet; an estimate for CSV
     * @param lookedUpBy the index of a smaller source that picks a few of its rows by their keys
     * @param possibleEvents the indexes of smaller sources whose reference table it may be. Null unless it is the largest
     *     and the pipeline reads a variable, and before release 0.4.0, whose commits must replay as they were decided.
     * @param files of its rows, each known only by its file's fingerprint and its place there; for a large source
     */
    public record Billed(
            int source,
            String name,
            String fields,
            String types,
            String reading,
            @Nullable Long rows,
            @Nullable Integer lookedUpBy,
            @Nullable List<Integer> possibleEvents,
            @Nullable Sketch files,
            RowSample sample) {
        private boolean mostlyShares(Billed other) {
            Optional<Boolean> whole = sample.sharesWholeRows(other.sample);
            if (whole.isPresent() && (whole.get() || (fields.equals(other.fields) && types.equals(other.types)))) {
                return whole.get();
            }
            // The events have the same values as the customers in the column that joins them.
            return isKindOf(other) && sample.sharesWhatIsRead(other.sample).orElseGet(() -> sharesFiles(other));
        }

        /** For pipelines that read no column in common. Of files that were written anew, only the count of rows is left. */
        private boolean sharesFiles(Billed other) {
            return files != null
                    && other.files != null
                    && (files.overlap(other.files).isMost()
                            || (Objects.equals(rows, other.rows) && sample.isUnrelatedTo(other.sample)));
        }

        private boolean selectsOtherRows(Billed other) {
            return reading.equals(other.reading) && sample.selectsOtherRows(other.sample);
        }

        private boolean isKindOf(Billed other) {
            return fields.equals(other.fields) || name.equals(other.name);
        }
    }

    /** A source of this run's plan, and its rows in this run or an earlier one, whichever has fewer. */
    public record Unequal(int source, long fewerRows) {}

    /** With the samples that the tasks of its run took, and the name of the record of what they read. */
    public Night read(List<Scanned> scans, String record) {
        return with(record, formerDigest, variables, billed -> {
            RowSample sample = RowSample.union(scans.stream()
                    .filter(scan -> scan.source() == billed.source())
                    .map(Scanned::sample)
                    .toList());
            return billed.source() == sources.getFirst().source() ? sample : sample.brief();
        });
    }

    /** With as much of the samples as later runs need. */
    public Night kept() {
        return with(input, formerDigest, variables, billed -> billed.sample().kept());
    }

    public Night billedAs(String digest) {
        return with(input, digest, variables, Billed::sample);
    }

    /** The day that it picked by its data counts as a variable, among runs that turn the same bytes into the same days. */
    public Night picking(String day) {
        SortedMap<String, String> values = new TreeMap<>(variables);
        values.put(PICKED + timeZone + " " + sources.getFirst().reading(), day);
        return with(input, formerDigest, values, Billed::sample);
    }

    public boolean hasPicked() {
        return variables.keySet().stream().anyMatch(name -> name.startsWith(PICKED));
    }

    private Night with(
            String record, String digest, SortedMap<String, String> values, Function<Billed, RowSample> samples) {
        List<Billed> sampled = sources.stream()
                .map(billed -> new Billed(
                        billed.source(),
                        billed.name(),
                        billed.fields(),
                        billed.types(),
                        billed.reading(),
                        billed.rows(),
                        billed.lookedUpBy(),
                        billed.possibleEvents(),
                        billed.files(),
                        samples.apply(billed)))
                .toList();
        return new Night(
                timeZone, request, identity, digest, mayOverlap, leavesOut, values, selection, covers, sampled, record);
    }

    /** A pipeline that leaves out what is billed means to bill no row twice, whatever night it is for. */
    public boolean billsAgain(Night earlier) {
        return repeats(earlier) || (!leavesOut.isEmpty() && sharesSomeRowsWith(earlier));
    }

    /**
     * Why it may bill the earlier one's rows, though the samples do not show that. Only where a variable that both read
     * says that it is not the next night.
     */
    public Optional<String> doubtAbout(Night earlier) {
        if (sources.isEmpty()
                || earlier.sources.isEmpty()
                || !leavesOut.isEmpty()
                || !agreesWith(earlier)
                || Collections.disjoint(variables.keySet(), earlier.variables.keySet())) {
            return Optional.empty();
        }
        Billed largest = sources.getFirst();
        List<Integer> possibleEvents = largest.possibleEvents();
        if (possibleEvents == null || picksOtherRowsThan(earlier)) {
            return Optional.empty();
        }
        return sources.stream()
                .filter(billed -> possibleEvents.contains(billed.source()) && earlier.hasRowsOf(billed))
                .filter(_ -> !earlier.hasRowsOf(largest)
                        && earlier.sources.stream()
                                .noneMatch(former ->
                                        largest.sample().hasOtherIdsThan(former.sample()) && largest.isKindOf(former)))
                .findFirst()
                .map(same ->
                        "%s has mostly the same rows, and nothing shows that %s holds other events rather than new rates"
                                .formatted(same.name(), largest.name()))
                .or(() -> unmatchedSliverOf(earlier)
                        .or(() -> earlier.unmatchedSliverOf(this))
                        .map("one of the two has too few rows of %s to show that they are other rows"::formatted));
    }

    private Optional<String> unmatchedSliverOf(Night larger) {
        return sliverOf(larger, SLIVER)
                .filter(own -> !own.sample()
                        .showsOtherRowsThan(larger.sources.getFirst().sample()))
                .map(Billed::name);
    }

    /** One growing folder, from which a date in the SQL or the clock picks the night. */
    private boolean picksOtherRowsThan(Night earlier) {
        return !selectsAs(earlier) && sources.getFirst().selectsOtherRows(earlier.sources.getFirst());
    }

    /** A largest source that is mostly the same may be the customers, and then the other sources tell. */
    private boolean sharesSomeRowsWith(Night earlier) {
        if (sources.isEmpty()) {
            return false;
        }
        Overlap largest = earlier.overlapWith(sources.getFirst());
        return largest.isSome()
                && (!largest.isMost()
                        || sources.stream()
                                .filter(earlier::hasKindOf)
                                .map(earlier::overlapWith)
                                .allMatch(Overlap::isSome));
    }

    private Overlap overlapWith(Billed other) {
        return sources.stream()
                .filter(own -> own.isKindOf(other) && !own.selectsOtherRows(other))
                .map(own -> own.sample().overlap(other.sample()))
                .max(Comparator.comparingInt(Overlap::shared))
                .orElse(Overlap.NONE);
    }

    /** Whether it is for the same values of the variables that both read, and over mostly the same rows. */
    private boolean repeats(Night earlier) {
        if (!agreesWith(earlier)) {
            return false;
        }
        if (sources.isEmpty() || earlier.sources.isEmpty()) {
            return !covers.isEmpty();
        }
        if (picksOtherRowsThan(earlier)) {
            return false;
        }
        if (correctsReferenceTableOf(earlier)) {
            return true;
        }
        // On a quiet night the customers may be the largest source. The other night's events then tell the two apart.
        boolean ownIsThere = earlier.hasRowsOf(sources.getFirst());
        boolean earlierIsHere = hasRowsOf(earlier.sources.getFirst());
        return (ownIsThere && (earlierIsHere || !hasKindOf(earlier.sources.getFirst())))
                || (earlierIsHere && !earlier.hasKindOf(sources.getFirst()));
    }

    /** New rates for the same customers, beside the same events. The next night's events have other keys, or each many times. */
    private boolean correctsReferenceTableOf(Night earlier) {
        Billed largest = sources.getFirst();
        // Versions of a key look like a customer's few events, so they count only where the variables agree as well.
        return sources.stream()
                .filter(billed -> Objects.equals(largest.lookedUpBy(), billed.source()))
                .filter(earlier::hasRowsOf)
                .anyMatch(asking -> largest.sample()
                        .listsTheKeysOf(
                                earlier.sources.getFirst().sample(),
                                variables.isEmpty() || asking.rows() == null
                                        ? Double.POSITIVE_INFINITY
                                        : asking.rows()));
    }

    /**
     * The largest source of either, if it has so many more rows in one that the samples cannot tell. A far larger one with
     * other SQL may be a growing folder.
     */
    public Optional<Unequal> outOfProportionTo(Night earlier) {
        if (!agreesWith(earlier) || earlier.hasPicked()) {
            return Optional.empty();
        }
        return sliverOf(earlier, SLIVER)
                .map(own -> new Unequal(own.source(), Objects.requireNonNull(own.rows())))
                .or(() -> earlier.sliverOf(this, FORMER_SLIVER)
                        .filter(_ -> selectsAs(earlier))
                        .map(sliver ->
                                new Unequal(sources.getFirst().source(), Objects.requireNonNull(sliver.rows()))));
    }

    private Optional<Billed> sliverOf(Night larger, int factor) {
        return larger.sources.stream()
                .limit(1)
                .flatMap(largest -> sources.stream()
                        .filter(largest::isKindOf)
                        .limit(1)
                        .filter(own ->
                                own.rows() != null && largest.rows() != null && factor * own.rows() <= largest.rows()))
                .findFirst();
    }

    private boolean agreesWith(Night earlier) {
        return (covers.isEmpty() || covers.equals(earlier.covers))
                && variables.entrySet().stream()
                        .allMatch(own ->
                                own.getValue().equals(earlier.variables.getOrDefault(own.getKey(), own.getValue())));
    }

    /** Whether the two have the same SQL and variables. Without numbers, the names of their tables may differ. */
    public boolean selectsAs(Night other) {
        return selection.equals(other.selection);
    }

    private boolean hasRowsOf(Billed other) {
        return sources.stream().anyMatch(other::mostlyShares);
    }

    private boolean hasKindOf(Billed other) {
        return sources.stream().anyMatch(other::isKindOf);
    }
}

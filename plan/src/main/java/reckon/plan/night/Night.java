package reckon.plan.night;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a run bills, as far as the ledger needs it to refuse a second bill. Admission settles all but the samples, which
 * the run's scans supply. It is a stored format, and so are the recipes of its hashes.
 *
 * @param request a hash of what a repeated key must repeat: SQL, variables, and the input's paths and sizes
 * @param identity a hash that is equal only for runs that are sure to bill the same, so that none has to be run to tell
 * @param formerDigest the digest under which a run of stored format 1 billed this night, or empty
 * @param mayOverlap whether it may bill an earlier run's rows: it leaves out what that billed, or is told to bill again
 * @param variables a hash of the value of each one that the pipeline reads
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
        SortedMap<String, String> variables,
        String selection,
        String covers,
        List<Billed> sources,
        String input) {
    /**
     * @param source its index in the run's plan
     * @param name for messages
     * @param fields a hash of the names of its columns
     * @param types a hash of their types in the files, where CSV has only text
     * @param reading a hash of what turns its bytes into values, such as a format of dates
     * @param files of its rows, each known only by its file's fingerprint and its place there; for a large source
     */
    public record Billed(
            int source,
            String name,
            String fields,
            String types,
            String reading,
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

        /** For pipelines that read no column in common. */
        private boolean sharesFiles(Billed other) {
            return files != null
                    && other.files != null
                    && files.overlap(other.files).isMost();
        }

        private boolean selectsOtherRows(Billed other) {
            return reading.equals(other.reading) && sample.selectsOtherRows(other.sample);
        }

        private boolean isKindOf(Billed other) {
            return fields.equals(other.fields) || name.equals(other.name);
        }
    }

    /** With the samples that the tasks of its run took, and the name of the record of what they read. */
    public Night read(List<Scanned> scans, String record) {
        List<Billed> sampled = new ArrayList<>();
        for (Billed billed : sources) {
            RowSample sample = scans.stream()
                    .filter(scan -> scan.source() == billed.source())
                    .map(Scanned::sample)
                    .reduce(RowSample.NONE, RowSample::union);
            sampled.add(new Billed(
                    billed.source(),
                    billed.name(),
                    billed.fields(),
                    billed.types(),
                    billed.reading(),
                    billed.files(),
                    sampled.isEmpty() ? sample : sample.brief()));
        }
        return new Night(
                timeZone,
                request,
                identity,
                formerDigest,
                mayOverlap,
                variables,
                selection,
                covers,
                List.copyOf(sampled),
                record);
    }

    /** Whether it is for the same values of the variables that both read, and over mostly the same rows. */
    public boolean repeats(Night earlier) {
        boolean sameValues = variables.entrySet().stream()
                .allMatch(own -> own.getValue().equals(earlier.variables.getOrDefault(own.getKey(), own.getValue())));
        if (!sameValues || !(covers.isEmpty() || covers.equals(earlier.covers))) {
            return false;
        }
        if (sources.isEmpty() || earlier.sources.isEmpty()) {
            return !covers.isEmpty();
        }
        // One growing folder, from which a date in the SQL or the clock picks the night.
        if (!selection.equals(earlier.selection) && sources.getFirst().selectsOtherRows(earlier.sources.getFirst())) {
            return false;
        }
        // On a quiet night the customers may be the largest source. The other night's events then tell the two apart.
        boolean ownIsThere = earlier.hasRowsOf(sources.getFirst());
        boolean earlierIsHere = hasRowsOf(earlier.sources.getFirst());
        return (ownIsThere && (earlierIsHere || !hasKindOf(earlier.sources.getFirst())))
                || (earlierIsHere && !earlier.hasKindOf(sources.getFirst()));
    }

    private boolean hasRowsOf(Billed other) {
        return sources.stream().anyMatch(other::mostlyShares);
    }

    private boolean hasKindOf(Billed other) {
        return sources.stream().anyMatch(other::isKindOf);
    }
}

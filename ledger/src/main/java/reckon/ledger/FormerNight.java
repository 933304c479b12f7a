package reckon.ledger;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.FormerSample.Overlap;
import reckon.ledger.FormerSample.Sketch;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import tools.jackson.databind.JsonNode;

/** A night as releases 0.3.0 and 0.4.0 stored and compared it. It is frozen. */
record FormerNight(
        String formerDigest,
        List<String> leavesOut,
        SortedMap<String, String> variables,
        String selection,
        String covers,
        List<Source> sources) {
    private static final int SLIVER = FormerSample.KEPT_HASHES / 8;

    FormerNight {
        leavesOut = Objects.requireNonNullElse(leavesOut, List.of());
    }

    /** @param possibleEvents null from 0.3.0; from 0.4.0 a node, if only one that stands for null */
    record Source(
            int source,
            String name,
            String fields,
            String types,
            String reading,
            @Nullable Long rows,
            @Nullable Integer lookedUpBy,
            @Nullable JsonNode possibleEvents,
            @Nullable Sketch files,
            FormerSample sample) {
        private Source kept() {
            return new Source(
                    source, name, fields, types, reading, rows, lookedUpBy, possibleEvents, files, sample.kept());
        }

        private boolean mostlyShares(Source other) {
            Optional<Boolean> whole = sample.sharesWholeRows(other.sample);
            if (whole.isPresent() && (whole.get() || (fields.equals(other.fields) && types.equals(other.types)))) {
                return whole.get();
            }
            return isKindOf(other) && sample.sharesWhatIsRead(other.sample).orElseGet(() -> sharesFiles(other));
        }

        private boolean sharesFiles(Source other) {
            return files != null
                    && other.files != null
                    && (files.overlap(other.files).isMost()
                            || (Objects.equals(rows, other.rows) && sample.isUnrelatedTo(other.sample)));
        }

        private boolean selectsOtherRows(Source other) {
            return reading.equals(other.reading) && sample.selectsOtherRows(other.sample);
        }

        private boolean isKindOf(Source other) {
            return fields.equals(other.fields) || name.equals(other.name);
        }
    }

    FormerNight kept() {
        return new FormerNight(formerDigest, leavesOut, variables, selection, covers, Lists.map(sources, Source::kept));
    }

    boolean isOfRelease040() {
        return sources.stream().anyMatch(source -> source.possibleEvents != null);
    }

    boolean hasPicked() {
        return variables.keySet().stream().anyMatch(name -> name.startsWith("(picked day) "));
    }

    List<PublishedPath> leftOut() {
        return Lists.map(leavesOut, PublishedPath::new);
    }

    /** All that 0.3.0 asked. */
    boolean repeats(FormerNight earlier) {
        if (!agreesWith(earlier)) {
            return false;
        }
        if (sources.isEmpty() || earlier.sources.isEmpty()) {
            return !covers.isEmpty();
        }
        if (picksOtherRowsThan(earlier)) {
            return false;
        }
        boolean ownIsThere = earlier.hasRowsOf(sources.getFirst());
        boolean earlierIsHere = hasRowsOf(earlier.sources.getFirst());
        return correctsReferenceTableOf(earlier)
                || (ownIsThere && (earlierIsHere || !hasKindOf(earlier.sources.getFirst())))
                || (earlierIsHere && !earlier.hasKindOf(sources.getFirst()));
    }

    /** What 0.4.0 asked instead. */
    boolean billsAgain(FormerNight earlier) {
        return repeats(earlier) || (!leavesOut.isEmpty() && sharesSomeRowsWith(earlier));
    }

    /** Never for a night of 0.3.0. */
    boolean isInDoubtAbout(FormerNight earlier) {
        if (sources.isEmpty()
                || earlier.sources.isEmpty()
                || !leavesOut.isEmpty()
                || !agreesWith(earlier)
                || Collections.disjoint(variables.keySet(), earlier.variables.keySet())) {
            return false;
        }
        Source largest = sources.getFirst();
        JsonNode events = largest.possibleEvents;
        if (events == null || events.isNull() || picksOtherRowsThan(earlier)) {
            return false;
        }
        boolean sameEvents = sources.stream()
                .filter(own -> events.valueStream().anyMatch(index -> index.asInt() == own.source))
                .anyMatch(earlier::hasRowsOf);
        boolean mayBeNewRates = !earlier.hasRowsOf(largest)
                && earlier.sources.stream()
                        .noneMatch(former -> largest.sample.hasOtherIdsThan(former.sample) && largest.isKindOf(former));
        return (sameEvents && mayBeNewRates) || isUnmatchedSliverOf(earlier) || earlier.isUnmatchedSliverOf(this);
    }

    private boolean isUnmatchedSliverOf(FormerNight larger) {
        Source largest = larger.sources.getFirst();
        return sources.stream()
                .filter(largest::isKindOf)
                .limit(1)
                .anyMatch(own -> own.rows != null
                        && largest.rows != null
                        && SLIVER * own.rows <= largest.rows
                        && !own.sample.showsOtherRowsThan(largest.sample));
    }

    private boolean picksOtherRowsThan(FormerNight earlier) {
        return !selection.equals(earlier.selection) && sources.getFirst().selectsOtherRows(earlier.sources.getFirst());
    }

    private boolean sharesSomeRowsWith(FormerNight earlier) {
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

    private Overlap overlapWith(Source other) {
        return sources.stream()
                .filter(own -> own.isKindOf(other) && !own.selectsOtherRows(other))
                .map(own -> own.sample.overlap(other.sample))
                .max(Comparator.comparingInt(Overlap::shared))
                .orElse(Overlap.NONE);
    }

    private boolean correctsReferenceTableOf(FormerNight earlier) {
        Source largest = sources.getFirst();
        return sources.stream()
                .filter(own -> Objects.equals(largest.lookedUpBy, own.source))
                .filter(earlier::hasRowsOf)
                .anyMatch(asking -> largest.sample.listsTheKeysOf(
                        earlier.sources.getFirst().sample,
                        variables.isEmpty() || asking.rows == null ? Double.POSITIVE_INFINITY : asking.rows));
    }

    private boolean agreesWith(FormerNight earlier) {
        return (covers.isEmpty() || covers.equals(earlier.covers))
                && variables.entrySet().stream()
                        .allMatch(own ->
                                own.getValue().equals(earlier.variables.getOrDefault(own.getKey(), own.getValue())));
    }

    private boolean hasRowsOf(Source other) {
        return sources.stream().anyMatch(other::mostlyShares);
    }

    private boolean hasKindOf(Source other) {
        return sources.stream().anyMatch(other::isKindOf);
    }
}

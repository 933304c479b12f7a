package reckon.plan.night;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a source of one run with a source of another. A sign of the same rows is looked for before any sign against.
 *
 * @param sameSelection whether both runs' filters are sure to pass the same rows of a file
 * @param apart whether they are events of which none passes both runs' filters, which the samples may not show
 */
record SourcePair(Billed own, Billed other, boolean sameSelection, boolean apart) {
    /** In a shorter list the customers are as unique as the ids. */
    static final int LEAST_KEYS = 16;

    Likeness likeness() {
        if (own.isPublished() && other.isPublished()) {
            if (Set.copyOf(own.runs()).equals(Set.copyOf(other.runs()))) {
                return Likeness.SAME;
            }
            return own.sharesARunWith(other) ? Likeness.CHANGED : Likeness.OTHER;
        }
        if (picksOtherIdsUnseen()) {
            return Likeness.OTHER;
        }
        if ((wholeRows().isMost() || own.filesSharedWith(other).isMost()) && !picksOtherRows()) {
            return Likeness.SAME;
        }
        if (own.name().equals(other.name()) && hasRenamedIds()) {
            return Likeness.SAME_KEYS;
        }
        return own.isKindOf(other) ? ofOtherBytes() : Likeness.UNRELATED;
    }

    /** Other rows of the very same files have other ids, if each row has its own. */
    boolean picksOtherIdsUnseen() {
        return apart
                && own.filesSharedWith(other).isAll()
                && (wholeRows().isAll() || !wholeRows().isKnown())
                && ours().hasAUniqueId()
                && theirs().hasAUniqueId();
    }

    private Likeness ofOtherBytes() {
        List<Overlap> ids = ids();
        if (!ids.isEmpty() && ids.stream().allMatch(Overlap::isLittle)) {
            return Likeness.OTHER;
        }
        List<Overlap> times = times();
        boolean newId = ids.stream().anyMatch(Overlap::isLittle);
        boolean newTimes = !times.isEmpty() && times.stream().allMatch(Overlap::isLittle);
        Overlap values = values();
        if (values.isMost() && (valuesAreUnique() ? !newId || keepsKeys() : !newId && !newTimes)) {
            boolean onlySign = valuesAreUnique()
                    && (ours().whole() == null || theirs().whole() == null)
                    && !newId
                    && times.stream().noneMatch(Overlap::isLittle);
            return onlySign ? Likeness.SAME : Likeness.SAME_VALUES;
        }
        if (newId || (newTimes && (!keepsIds() || (values.isLittle() && !mayBeExportedAgain())))) {
            return Likeness.CHANGED;
        }
        if (keepsIds() || keepsTimes()) {
            return Likeness.SAME_KEYS;
        }
        // An old sample lacks the ids that were not read, which may well be the same.
        boolean lacksIds = theirs().passed() == null
                && ids.isEmpty()
                && ours().ids().stream().anyMatch(id -> ours().column(id).estimate() >= LEAST_KEYS);
        return values.isLittle() && !lacksIds ? Likeness.CHANGED : Likeness.UNKNOWN;
    }

    /** Whether the ids that are kept have as many rows as before, and no column names a new day. */
    private boolean mayBeExportedAgain() {
        return (keepsKeys() || ours().hasAsManyRowsAs(theirs()))
                && ours().times().stream().filter(theirs().times()::contains).noneMatch(RowSample::isDate);
    }

    /** Whether an id is new, or every time. */
    boolean hasANewIdOrTime() {
        List<Overlap> times = times();
        return ids().stream().anyMatch(Overlap::isLittle)
                || (!times.isEmpty() && times.stream().allMatch(Overlap::isLittle));
    }

    /** Whether both have mostly the same times in a column that lies in the day. */
    boolean keepsTimesOf(LocalDate day) {
        return ours().timesIn(day).stream().anyMatch(time -> column(time).isMost());
    }

    /** Whether it keeps the other's times in a column in which a third night had new ones. */
    boolean keepsTimesUnlike(SourcePair third) {
        return ours().times().stream()
                .anyMatch(time -> column(time).isMost() && third.column(time).isLittle());
    }

    double mostRows() {
        return Math.max(ours().rows(), theirs().rows());
    }

    /** Whether the same ids come with other columns. */
    boolean hasAnotherLayout() {
        return !own.fields().equals(other.fields()) && keepsIds();
    }

    /** Whether the same rows pass, and not only rows of the same files. */
    boolean passesTheSameRows() {
        if (!(ours().isFiltered() || theirs().isFiltered()) || own.isPublished()) {
            return true;
        }
        boolean hasWholeRows = ours().whole() != null && theirs().whole() != null && theirs().passed() != null;
        return hasWholeRows
                ? wholeRows().isMost()
                : !ids().isEmpty() && Stream.concat(ids().stream(), scans()).allMatch(Overlap::isMost);
    }

    /** Whether both have one row for each of mostly the same ids, or keys by which they are looked up. */
    boolean keepsKeys() {
        return keepsLookedUpKeys()
                || ours().ids().stream().anyMatch(id -> isKept(ours().column(id), theirs().column(id)));
    }

    boolean keepsLookedUpKeys() {
        return isKept(ours().keys(), theirs().keys());
    }

    /** By the best that can be compared. Ids alone may start again every day, or in every region. */
    boolean sharesARow() {
        if (wholeRows().isSome() || (wholeRows().isLittle() && areWholeRowsComparable())) {
            return wholeRows().isSome();
        }
        if (scans().anyMatch(scan -> scan.isSome() || (scan.isLittle() && isReadAlike()))) {
            return scans().anyMatch(Overlap::isSome);
        }
        return !ids().isEmpty()
                && ids().stream().allMatch(Overlap::isSome)
                && (times().isEmpty() || !times().stream().allMatch(Overlap::isNothing));
    }

    /** Whether other filters, such as a date in the SQL, let other rows of the same files through. */
    boolean picksOtherRows() {
        if (picksOtherIdsUnseen()) {
            return true;
        }
        if (sameSelection || !(ours().isFiltered() || theirs().isFiltered())) {
            return false;
        }
        List<Overlap> scans = scans().toList();
        return ids().stream().anyMatch(Overlap::isNothing)
                || (isReadAlike() && !scans.isEmpty() && scans.stream().allMatch(Overlap::isNothing));
    }

    /** Also those with a few rows each, as orders have lines. */
    private boolean keepsIds() {
        return keepsLookedUpKeys()
                || ours().ids().stream()
                        .filter(theirs().ids()::contains)
                        .anyMatch(id -> areMostlyEqual(ours().column(id), theirs().column(id)));
    }

    /** Whether no id has a namesake, and one has mostly the values of one of the other's. */
    private boolean hasRenamedIds() {
        return ids().isEmpty()
                && !own.fields().equals(other.fields())
                && ours().ids().stream()
                        .anyMatch(id -> theirs().ids().stream()
                                .anyMatch(former -> isKept(ours().column(id), theirs().column(former))));
    }

    private static boolean areMostlyEqual(Sketch keys, Sketch others) {
        return Math.min(keys.estimate(), others.estimate()) >= LEAST_KEYS
                && keys.overlap(others).isMost();
    }

    private boolean areWholeRowsComparable() {
        return isReadAlike()
                && own.fields().equals(other.fields())
                && own.types().equals(other.types());
    }

    private List<Overlap> times() {
        return ours().times().stream()
                .filter(theirs().times()::contains)
                .map(this::column)
                .toList();
    }

    private boolean keepsTimes() {
        return ours().times().stream()
                .anyMatch(time -> column(time).isMost() && ours().column(time).endsAs(theirs().column(time)));
    }

    private boolean isKept(@Nullable Sketch keys, @Nullable Sketch others) {
        return keys != null
                && others != null
                && ours().isUniqueIn(keys)
                && theirs().isUniqueIn(others)
                && areMostlyEqual(keys, others);
    }

    /** Of the columns that are read, or else of all. Other options of the reader could change every value. */
    private Overlap values() {
        Overlap read = valuesName().map(this::scan).orElse(Overlap.UNKNOWN);
        if (read.isMost() || (read.isLittle() && isReadAlike())) {
            return read;
        }
        return areWholeRowsComparable() && wholeRows().isLittle() ? wholeRows() : Overlap.UNKNOWN;
    }

    private boolean valuesAreUnique() {
        return valuesName()
                .filter(name -> ours().isUniqueIn(ours().scanned().get(name))
                        && theirs().isUniqueIn(theirs().scanned().get(name)))
                .isPresent();
    }

    /** The scan of both that tells the most about a row, without its times if possible. */
    private Optional<String> valuesName() {
        return ours().scanned().entrySet().stream()
                .filter(scan -> theirs().scanned().containsKey(scan.getKey()))
                .max(Comparator.comparing((Map.Entry<String, Sketch> scan) ->
                                scan.getKey().startsWith(RowSample.TIMELESS))
                        .thenComparingDouble(scan -> scan.getValue().estimate()))
                .map(Map.Entry::getKey);
    }

    private Stream<Overlap> scans() {
        return ours().scanned().keySet().stream()
                .filter(name -> !name.startsWith(RowSample.TIMELESS)
                        && theirs().scanned().containsKey(name))
                .map(this::scan);
    }

    private List<Overlap> ids() {
        return ours().ids().stream()
                .filter(theirs().ids()::contains)
                .map(this::column)
                .filter(Overlap::isKnown)
                .toList();
    }

    private Overlap wholeRows() {
        return Overlap.of(ours().whole(), theirs().whole());
    }

    private Overlap scan(String name) {
        return Overlap.of(ours().scanned().get(name), theirs().scanned().get(name));
    }

    private Overlap column(String name) {
        return ours().column(name).overlap(theirs().column(name));
    }

    private boolean isReadAlike() {
        return own.reading().equals(other.reading());
    }

    private RowSample ours() {
        return own.sample();
    }

    private RowSample theirs() {
        return other.sample();
    }
}

package reckon.plan.night;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.Lists;

/**
 * What a run bills, as far as the ledger needs it to refuse a second bill. Admission settles all but the samples, which
 * the run's scans supply. It is a stored format, and so are the recipes of its hashes.
 *
 * @param request a hash of what a repeated key must repeat: SQL, variables, and the input's paths and sizes
 * @param identity a hash that is equal only for runs that are sure to bill the same, so that none has to be run to tell
 * @param formerDigest the digest of a run of stored format 1 that billed this night, or empty
 * @param mayOverlap whether it is told to bill again
 * @param leavesOut the paths under {@code published/} whose rows it does not bill again
 * @param leftOutBy for each way by which rows reach its numbers, those of the paths that thin them out
 * @param variables a hash of the text of each one that the pipeline reads, and the day that it has {@link #picking picked}
 * @param values of those variables as they are parsed: a day or a month as it is, and a hash of any other
 * @param selection a hash of all that could make its filters choose other rows: SQL, variables, and the clock's date
 * @param filters null up to release 0.5.0
 * @param covers up to release 0.4.0, a hash of the published files that were its largest source; else empty
 * @param sources its largest ones, the largest first
 * @param repeatedFiles those that its samples may miss; the ledger does not keep them
 * @param missesItsBills true if its table repeats rows that it means to leave out, and else null; it is then refused
 * @param repeats the keys of such rows that it repeats, where that need not be a second bill
 * @param input the name of its {@link InputRecord} in the warehouse; empty before the commit, or without input
 */
public record Night(
        String timeZone,
        String request,
        String identity,
        String formerDigest,
        boolean mayOverlap,
        List<String> leavesOut,
        List<List<String>> leftOutBy,
        SortedMap<String, String> variables,
        SortedMap<String, String> values,
        String selection,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Filters filters,
        String covers,
        List<Billed> sources,
        List<RepeatedFile> repeatedFiles,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean missesItsBills,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Repeat> repeats,
        String input) {
    private static final int HASH_DIGITS = 32;
    private static final String PICKED = "(picked day) ";
    private static final Pattern PERIOD = Pattern.compile("\\d{4}-\\d\\d(-\\d\\d)?");
    private static final int SMALLER_SOURCE_HASHES = RowSample.KEPT_HASHES / 2;

    /** A file of a source that the run of this key read too. */
    public record RepeatedFile(String key, int source, String path) {}

    /**
     * Hashes of the constants by which the pipeline chooses rows.
     *
     * @param unsampled of those whose effect no sample shows
     * @param bounds null up to release 0.6.0
     * @param hidesBounds whether one scan has a bound while another adds all rows to the sample; null up to release 0.7.0
     * @param choices one for each source; none up to release 0.7.0
     */
    public record Filters(
            String all,
            String unsampled,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Bounds bounds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean hidesBounds,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Choice> choices) {
        public Filters {
            choices = Objects.requireNonNullElse(choices, List.of());
        }

        /** Then it takes all rows up to those, whatever a night took of which less is known. */
        private boolean hasOnlyUpperBounds() {
            String none = hashOf(List.of());
            return bounds != null
                    && !bounds.upper.equals(none)
                    && Stream.of(bounds.lower, bounds.rest, bounds.equalColumns).allMatch(none::equals);
        }

        /** Where one bound moves alone, the rows of one night are among the other's. New input may lie above a lower one. */
        private boolean mayPickUnseenBeside(Filters other, boolean sameInput) {
            Bounds theirs = other.bounds;
            if (bounds == null || theirs == null) {
                return !unsampled.equals(other.unsampled) && !hasOnlyUpperBounds();
            }
            boolean moved = !bounds.lower.equals(theirs.lower) && !(sameInput && bounds.upper.equals(theirs.upper));
            return !bounds.rest.equals(theirs.rest)
                    || (moved && !unsampled.equals(other.unsampled))
                    || (bounds.equalColumns.equals(theirs.equalColumns)
                            && !bounds.equalValues.equals(theirs.equalValues));
        }
    }

    /**
     * Hashes of the constants that are least and greatest values in a filter, whether sampled or not.
     *
     * @param rest of the unsampled constants that are no bounds
     * @param equalColumns of those that one scan tests for a value, while another adds all rows to the sample
     */
    public record Bounds(String lower, String upper, String rest, String equalColumns, String equalValues) {}

    /** How a key can come again although the pipeline leaves out its bills. */
    public enum Repeat {
        /** Under a later date of billing, as fees do. */
        REDATED,
        /** With a NULL in it, as different rows may. */
        WITH_NULL
    }

    public Night {
        repeats = Objects.requireNonNullElse(repeats, List.of());
        leavesOut = Objects.requireNonNullElse(leavesOut, List.of());
        leftOutBy = Objects.requireNonNullElse(leftOutBy, List.of());
        values = Objects.requireNonNullElse(values, Collections.emptySortedMap());
        repeatedFiles = Objects.requireNonNullElse(repeatedFiles, List.of());
    }

    /** The recipe of all of a night's hashes. */
    public static String hashOf(Object value) {
        return DigestUtils.sha256Hex(Json.TEXT.writeValueAsBytes(value)).substring(0, HASH_DIGITS);
    }

    /** Whether a variable's parsed value is a day or a month. */
    public static boolean isPeriod(String value) {
        return PERIOD.matcher(value).matches();
    }

    /** With the samples that the tasks of its run took, and the name of the record of what they read. */
    public Night read(List<Scanned> scans, String record) {
        List<Billed> sampled = sources.stream()
                .map(billed -> billed.with(RowSample.union(scans.stream()
                        .filter(scan -> billed.merged().contains(scan.source()))
                        .map(Scanned::sample)
                        .toList())))
                .toList();
        return with(formerDigest, variables, sampled, repeatedFiles, record);
    }

    /** With as much of the samples as later runs need. */
    public Night kept() {
        List<Billed> cut = sources.stream()
                .map(billed -> billed.with(billed.sample()
                        .kept(
                                billed.source() == sources.getFirst().source()
                                        ? RowSample.KEPT_HASHES
                                        : SMALLER_SOURCE_HASHES)))
                .toList();
        return with(formerDigest, variables, cut, List.of(), input);
    }

    public Night billedAs(String digest) {
        return with(digest, variables, sources, repeatedFiles, input);
    }

    public Night repeating(List<RepeatedFile> files) {
        return with(formerDigest, variables, sources, files, input);
    }

    /** With what its run has found out about the rows that it means to leave out. */
    public Night found(boolean misses, List<Repeat> keys) {
        return with(formerDigest, variables, sources, repeatedFiles, misses ? true : null, keys, input);
    }

    /** With these sources as its largest. */
    public Night covering(List<Billed> published) {
        List<Billed> all = Stream.concat(published.stream(), sources.stream()).toList();
        return with(formerDigest, variables, all, repeatedFiles, input);
    }

    /** With other keys for the runs that its published sources cover. */
    public Night withRunsAs(UnaryOperator<String> key) {
        return with(formerDigest, variables, Lists.map(sources, own -> own.withRunsAs(key)), repeatedFiles, input);
    }

    /** The day that it picked by its data counts as a variable, among runs that turn the same bytes into the same days. */
    public Night picking(String day) {
        SortedMap<String, String> more = new TreeMap<>(variables);
        sources.stream()
                .filter(billed -> !billed.isPublished())
                .findFirst()
                .ifPresent(billed -> more.put(PICKED + timeZone + " " + billed.reading(), day));
        return with(formerDigest, more, sources, repeatedFiles, input);
    }

    /** Whether a variable that both read has another value. */
    public boolean isForOtherValuesThan(Night other) {
        return !variablesUnlike(other).isEmpty();
    }

    /** The names of the variables that both read with other values. */
    public List<String> variablesUnlike(Night other) {
        return sharedVariables(other).filter(name -> !hasValueOf(other, name)).toList();
    }

    /** Whether it has this very value of a variable that is no date. */
    public boolean hasTheLabelOf(Night other, String name) {
        return variables.containsKey(name) && periodIn(name).isEmpty() && hasValueOf(other, name);
    }

    /** Whether its largest source is a published table, of which there is no sample. */
    public boolean billsPublishedRows() {
        return !sources.isEmpty() && sources.getFirst().isPublished();
    }

    /** Whether one of those names a day or a month. */
    public boolean isForAnotherPeriodThan(Night other) {
        return variablesUnlike(other).stream().anyMatch(name -> periodIn(name).isPresent());
    }

    /** The days that both name by one variable. */
    public List<LocalDate> daysSharedWith(Night other) {
        return sharedVariables(other)
                .filter(name -> hasValueOf(other, name))
                .flatMap(name -> periodIn(name).stream())
                .flatMap(Night::dayOf)
                .toList();
    }

    /** The days that it names and the other night does not. */
    List<LocalDate> daysUnlike(Night other) {
        return days().filter(day -> other.days().noneMatch(day::equals)).toList();
    }

    /** The days that its variables name. */
    Stream<LocalDate> days() {
        return values.values().stream().flatMap(Night::dayOf);
    }

    private static Stream<LocalDate> dayOf(String value) {
        try {
            return Stream.of(LocalDate.parse(value));
        } catch (DateTimeParseException noDay) {
            return Stream.empty();
        }
    }

    /**
     * Whether it may have chosen other rows than the other night where no sample shows it.
     *
     * @param sameInput whether neither had more rows to choose from
     */
    boolean picksUnseenBeside(Night other, boolean sameInput) {
        return picksApartFrom(other)
                || (filters != null && other.filters != null && filters.mayPickUnseenBeside(other.filters, sameInput));
    }

    public boolean filtersOtherwiseThan(Night other) {
        return picksApartFrom(other)
                || (filters != null
                        && other.filters != null
                        && !(filters.all.equals(other.filters.all)
                                && filters.unsampled.equals(other.filters.unsampled)));
    }

    /** Whether a filter that no sample shows has other constants. */
    public boolean filtersUnseenOtherwiseThan(Night other) {
        return filters != null && other.filters != null && !filters.unsampled.equals(other.filters.unsampled);
    }

    /** Whether the two are known to take the same rows of a file that both read, whatever their variables. */
    boolean filtersAs(Night other) {
        return filters != null && other.filters != null && !filtersOtherwiseThan(other);
    }

    /**
     * Whether a bound has moved so that it may drop rows which the other night took. A later end alone drops none.
     *
     * @param sampleMayShowIt whether a sample has fewer rows than the other night's
     */
    boolean mayLeaveBehindRowsOf(Night other, boolean sampleMayShowIt) {
        if (filters == null || other.filters == null || filtersAs(other)) {
            return false;
        }
        Bounds own = filters.bounds;
        Bounds theirs = other.filters.bounds;
        boolean lower = own == null || theirs == null || !own.lower.equals(theirs.lower);
        boolean upper = own == null || theirs == null || !own.upper.equals(theirs.upper);
        boolean unseen = filtersUnseenOtherwiseThan(other)
                || Boolean.TRUE.equals(filters.hidesBounds)
                || Boolean.TRUE.equals(other.filters.hidesBounds);
        return isForAnotherPeriodThan(other)
                ? (lower || (upper && isForAnEarlierPeriodThan(other))) && (unseen || sampleMayShowIt)
                : lower && upper && unseen;
    }

    Choice choiceOf(Billed source) {
        return Stream.ofNullable(filters)
                .flatMap(own -> own.choices.stream())
                .filter(choice -> choice.source() == source.source())
                .findFirst()
                .orElse(Choice.NONE);
    }

    /**
     * Whether the two take different rows of their events, by conditions that exclude each other. Beside a source of the other
     * night's day, it may be the rates.
     */
    boolean picksApart(Billed source, Night other, Billed its) {
        return isEvents(source)
                && other.isEvents(its)
                && source.isKindOf(its)
                && source.reading().equals(its.reading())
                && choiceOf(source).excludes(other.choiceOf(its))
                && sources.stream()
                        .filter(beside -> beside.source() != source.source())
                        .noneMatch(beside -> other.daysUnlike(this).stream().anyMatch(beside.sample()::isDated));
    }

    /** The largest source, or the one that looks up its unique keys. */
    private boolean isEvents(Billed source) {
        Billed largest = sources.getFirst();
        return !source.isPublished()
                && (largest.source() == source.source()
                        || (largest.lookedUpBy() != null
                                && source.merged().contains(largest.lookedUpBy())
                                && largest.sample().isUniqueIn(largest.sample().keys())));
    }

    private boolean picksApartFrom(Night other) {
        return picksAnotherDayThan(other)
                || sources.stream()
                        .anyMatch(source -> other.sources.stream().anyMatch(its -> picksApart(source, other, its)));
    }

    boolean picksAnotherDayThan(Night other) {
        return variablesUnlike(other).stream().anyMatch(name -> name.startsWith(PICKED));
    }

    public boolean sharesAVariableWith(Night other) {
        return sharedVariables(other).findAny().isPresent();
    }

    /** Whether both read a variable that names a day or a month, with one value. */
    public boolean isForThePeriodOf(Night other) {
        return sharedVariables(other).anyMatch(name -> periodIn(name).isPresent() && hasValueOf(other, name));
    }

    public boolean isForAnEarlierPeriodThan(Night other) {
        return sharedVariables(other)
                .anyMatch(name -> periodIn(name)
                        .flatMap(own -> other.periodIn(name).filter(period -> own.compareTo(period) < 0))
                        .isPresent());
    }

    /** Whether this one lacks a row that a night and another both have, or in the largest source may have. */
    public boolean lacksARowOf(Night night, Night other) {
        for (Billed one : night.sources) {
            List<RowSample> own =
                    sources.stream().filter(one::isKindOf).map(Billed::sample).toList();
            boolean largest = one.equals(night.sources.getFirst());
            // Files without a row are no source.
            for (RowSample rows : own.isEmpty() && largest && !leavesOut.isEmpty() ? List.of(RowSample.EMPTY) : own) {
                if (other.sources.stream()
                        .filter(one::isKindOf)
                        .anyMatch(two -> rows.lacksARowOf(one.sample(), two.sample(), largest))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether all that its largest source shares with a night is what that night's correction took out. */
    public boolean hasOnlyRowsTakenOut(Night night, Night correction) {
        if (sources.isEmpty()) {
            return false;
        }
        Billed own = sources.getFirst();
        return night.sources.stream()
                .filter(own::isKindOf)
                .anyMatch(before -> correction.sources.stream()
                        .filter(own::isKindOf)
                        .anyMatch(after -> own.sample().hasOnlyIdsTakenOut(before.sample(), after.sample())));
    }

    public boolean mayShareAFileWith(Night other) {
        return sources.stream().anyMatch(own -> other.sources.stream().anyMatch(own::mayShareAFileWith));
    }

    /** Whether the two have the same SQL and variables. Without numbers, the names of their tables may differ. */
    public boolean selectsAs(Night other) {
        return selection.equals(other.selection);
    }

    private Stream<String> sharedVariables(Night other) {
        return variables.keySet().stream().filter(name -> other.variables.containsKey(name));
    }

    /** Nights up to release 0.4.0 have only the text, in which the plainest spellings of a day are one. */
    private boolean hasValueOf(Night other, String name) {
        String text = other.variables.get(name);
        return Objects.equals(variables.get(name), text)
                || (values.containsKey(name) && values.get(name).equals(other.values.get(name)))
                || (!other.values.containsKey(name)
                        && periodIn(name)
                                .filter(day -> hashOf(day.replace("-0", "-")).equals(text))
                                .isPresent());
    }

    private Optional<String> periodIn(String name) {
        return Optional.ofNullable(name.startsWith(PICKED) ? variables.get(name) : values.get(name))
                .filter(Night::isPeriod);
    }

    private Night with(
            String digest,
            SortedMap<String, String> texts,
            List<Billed> billed,
            List<RepeatedFile> files,
            String record) {
        return with(digest, texts, billed, files, missesItsBills, repeats, record);
    }

    private Night with(
            String digest,
            SortedMap<String, String> texts,
            List<Billed> billed,
            List<RepeatedFile> files,
            @Nullable Boolean misses,
            List<Repeat> keys,
            String record) {
        return new Night(
                timeZone,
                request,
                identity,
                digest,
                mayOverlap,
                leavesOut,
                leftOutBy,
                texts,
                values,
                selection,
                filters,
                covers,
                billed,
                files,
                misses,
                keys,
                record);
    }
}

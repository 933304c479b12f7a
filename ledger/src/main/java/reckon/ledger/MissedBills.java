package reckon.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.night.Likeness;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;

/** Judges a run that leaves out its bills, and has found that it repeats the keys of some. */
record MissedBills(Run run, Night night, PublishedRuns published) {
    /** Why it is refused, if it is. */
    Optional<String> explain() {
        return missed().or(this::redated).or(this::withoutAKey);
    }

    private Optional<String> missed() {
        return Optional.ofNullable(night.missesItsBills())
                .map(_ -> ("Rows of this night are already billed: it would write rows that %s has. The pipeline"
                                + " means to leave those out, and misses them. Widen its window of dates, or look them up by the"
                                + " very values that it writes. To bill the same rows a second time, give --again.")
                        .formatted(tables()));
    }

    /** A run that stands and was told to do the same shows that such rows are due again. */
    private Optional<String> redated() {
        if (!night.repeats().contains(Night.Repeat.REDATED)
                || repeating(Night.Repeat.REDATED)
                        .anyMatch(other -> published.replacementOf(other.key()).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(("Rows of this night are already billed: %s has their keys, on dates outside the pipeline's"
                        + " window. Widen the window. If such rows are due again, as fees are, give --again this once.")
                .formatted(tables()));
    }

    /** Only the user can tell that rows with a NULL in their key are new ones. */
    private Optional<String> withoutAKey() {
        if (!night.repeats().contains(Night.Repeat.WITH_NULL)) {
            return Optional.empty();
        }
        List<Run> resent = resentBy(
                night,
                published.all(),
                (other, path) -> published.shows(other, path, run.profile().replaces()));
        Optional<Run> sameNight = runOfTheSameNight(night, resent);
        if (sameNight.isPresent()) {
            return Optional.of(
                    ("Rows of this night are already billed, by key '%s', and the pipeline misses those with a NULL in their"
                                    + " key. Look rows up by values that are never NULL. If all such rows are new, give --again.")
                            .formatted(sameNight.get().key()));
        }
        if (repeating(Night.Repeat.WITH_NULL).anyMatch(other -> wasToldSo(other, !resent.isEmpty()))) {
            return Optional.empty();
        }
        return Optional.of(
                ("Rows of this night are already billed, as far as can be told: %s has their keys, with a NULL that"
                                + " no lookup finds. If such a key names one row, look it up by its columns that are never NULL, or by IS NOT"
                                + " DISTINCT FROM. If rows with a NULL in their key are always new, give --again this once.")
                        .formatted(tables()));
    }

    /**
     * Whether a run was told that such rows are new. One that ran a night anew had other reasons for {@code --again}.
     *
     * @param amongResent whether it must have been told so of input that repeats an earlier night's
     */
    private boolean wasToldSo(Run other, boolean amongResent) {
        Night told = SecondBills.nightOf(other, published);
        if (!told.mayOverlap()) {
            return false;
        }
        List<Run> earlier = published.all().stream()
                .takeWhile(former -> !former.key().equals(other.key()))
                .toList();
        List<Run> resent = resentBy(told, earlier, published::wouldShow);
        return runOfTheSameNight(told, resent).isEmpty() && !(amongResent && resent.isEmpty());
    }

    /** Those of the runs that a night leaves out, and of which it has most of the rows or a whole file. */
    private List<Run> resentBy(Night later, List<Run> runs, BiPredicate<Run, PublishedPath> shows) {
        List<PublishedPath> paths = Lists.map(later.leavesOut(), PublishedPath::new);
        return runs.stream()
                .filter(other ->
                        other.profile().night() != null && paths.stream().anyMatch(path -> shows.test(other, path)))
                .filter(other -> Resemblance.of(later, SecondBills.nightOf(other, published))
                        .filter(Resemblance::sharesARow)
                        .filter(rows -> rows.likeness().isAtLeastAsAlikeAs(Likeness.SAME_KEYS)
                                || rows.repeatedFile(other.key()).isPresent())
                        .isPresent())
                .toList();
    }

    private Optional<Run> runOfTheSameNight(Night later, List<Run> runs) {
        return runs.reversed().stream()
                .filter(other ->
                        SecondBills.nightOf(other, published).variables().equals(later.variables()))
                .findFirst();
    }

    /** The runs that leave out the same tables, and have repeated their keys in this way. */
    private Stream<Run> repeating(Night.Repeat kind) {
        return published.all().stream()
                .filter(other -> Stream.ofNullable(other.profile().night())
                        .anyMatch(theirs -> theirs.repeats().contains(kind)
                                && theirs.leavesOut().equals(night.leavesOut())));
    }

    private String tables() {
        return "published/" + String.join(", published/", night.leavesOut());
    }
}

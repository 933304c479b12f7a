package reckon.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a ledger's log had been committed. It is a stored format, of which only the name counts.
 *
 * @param epoch of the warehouse. An operator's recovery begins a new one, and may use terms and indexes again.
 * @param term in which the entry was both written and committed, so that every log which is no lower has it
 * @param isReplacing whether the members may have changed since, so that a majority of these proves nothing
 */
record Watermark(long epoch, String ledgerId, long term, long index, boolean isReplacing) {
    private static final Pattern NAME =
            Pattern.compile("reached-([0-9]{1,18})-([0-9a-z]+)-([0-9]{1,18})-([0-9]{1,18})(-replacing)?");
    private static final Comparator<Watermark> IN_ORDER = Comparator.comparingLong(Watermark::term)
            .thenComparingLong(Watermark::index)
            .thenComparing(Watermark::isReplacing);

    static Optional<Watermark> named(String name) {
        Matcher parts = NAME.matcher(name);
        return !parts.matches()
                ? Optional.empty()
                : Optional.of(new Watermark(
                        Long.parseLong(parts.group(1)),
                        parts.group(2),
                        Long.parseLong(parts.group(3)),
                        Long.parseLong(parts.group(4)),
                        parts.group(5) != null));
    }

    String name() {
        return String.format(
                Locale.ROOT, "reached-%d-%s-%d-%d%s", epoch, ledgerId, term, index, isReplacing ? "-replacing" : "");
    }

    /** Whether the other tells nothing beside this one. */
    boolean outdates(Watermark other) {
        return other.epoch < epoch
                || (other.epoch == epoch && other.ledgerId.equals(ledgerId) && IN_ORDER.compare(other, this) < 0);
    }

    /** Why a log of a ledger in this epoch may lack something that was confirmed. */
    static Optional<String> doubtAbout(Report log, long epoch, List<String> names) {
        List<Watermark> marks = names.stream()
                .flatMap(name -> named(name).stream())
                .filter(mark -> mark.epoch >= epoch)
                .toList();
        if (marks.stream().anyMatch(mark -> mark.epoch != epoch || !mark.ledgerId.equals(log.ledgerId()))) {
            return Optional.of("another ledger has used the warehouse");
        }
        Watermark last = marks.stream().max(IN_ORDER).orElse(null);
        if (last == null) {
            return Optional.of("the warehouse has no record of how far the ledger had come");
        }
        if (last.term > log.lastTerm() || (last.term == log.lastTerm() && last.index > log.lastIndex())) {
            return Optional.of("the warehouse shows that their logs lack entries");
        }
        return last.isReplacing ? Optional.of("a coordinator was being replaced") : Optional.empty();
    }
}

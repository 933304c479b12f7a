package reckon.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * What a member tells its peers about itself.
 *
 * @param joined whether its gate is open
 * @param lost whether its disk has neither a log nor the mark of {@code init}, or damage has shortened its log
 * @param ledgerIds all that its ledger has had, the present one last
 * @param members as its log has them
 * @param formerMembers those before, while a replacement has both in force
 * @param absentees the ids of its {@link Absentees}
 * @param era that of its term, which may be later than its log's
 */
record Report(
        Member member,
        boolean joined,
        boolean lost,
        long lastTerm,
        long lastIndex,
        List<String> ledgerIds,
        List<Member> members,
        List<Member> formerMembers,
        List<String> absentees,
        Era era) {
    /** Raft's order: a higher log holds every committed entry of a lower one. */
    static final Comparator<Report> BY_LOG =
            Comparator.comparingLong(Report::lastTerm).thenComparingLong(Report::lastIndex);

    /** A member of an earlier release sends no such list, and is refused by name. */
    Report {
        ledgerIds = Objects.requireNonNullElse(ledgerIds, List.of());
        era = Objects.requireNonNullElse(era, Era.FIRST);
    }

    /** Empty if its log has none yet. */
    String ledgerId() {
        return ledgerIds.isEmpty() ? "" : ledgerIds.getLast();
    }

    /** Whether a recovery has made this ledger of the other. */
    boolean follows(Report other) {
        return ledgerIds.contains(other.ledgerId()) && !ledgerId().equals(other.ledgerId());
    }

    Report withoutLog() {
        return new Report(member, joined, true, -1, -1, List.of(), members, List.of(), absentees, era);
    }
}

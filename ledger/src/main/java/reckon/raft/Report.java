package reckon.raft;

import java.util.Comparator;
import java.util.List;

/**
 * What a member tells its peers about itself.
 *
 * @param joined whether its gate is open
 * @param lost whether its disk has neither a log nor the mark of {@code init}
 * @param members as its log has them
 * @param formerMembers those before, while a replacement has both in force
 * @param absentees the ids of its {@link Absentees}
 */
record Report(
        Member member,
        boolean joined,
        boolean lost,
        long lastTerm,
        long lastIndex,
        String ledgerId,
        List<Member> members,
        List<Member> formerMembers,
        List<String> absentees) {
    /** Raft's order: a higher log holds every committed entry of a lower one. */
    static final Comparator<Report> BY_LOG =
            Comparator.comparingLong(Report::lastTerm).thenComparingLong(Report::lastIndex);

    Report withoutLog() {
        return new Report(member, joined, true, -1, -1, "", members, List.of(), absentees);
    }
}

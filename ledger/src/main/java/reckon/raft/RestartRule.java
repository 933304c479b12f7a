package reckon.raft;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Decides whether a member may join when no leader can vouch for it.
 *
 * <p>No member can tell that its own disk is old, so we assume only that at most a minority's are. Then some disk
 * still has every acknowledged entry, and so does the highest log of all. Just enough members join to make a majority,
 * highest first: an election then needs every one of their votes, so its winner has the highest log.
 */
final class RestartRule {
    static final String RECOVERY = "reckon coordinator recover";
    private static final String MIXED_ERAS =
            "Some coordinators have gone on without the others, and their logs cannot be compared. Run '%s' to go on from the highest and from the warehouse."
                    .formatted(RECOVERY);

    sealed interface Decision {
        record Join() implements Decision {}

        /** Others go first, and their leader lets this member in. */
        record Wait() implements Decision {}

        /** This member's ledger is given up for that of another. */
        record GiveWay(Report better) implements Decision {}

        /** It is to start again in this era, with the log that it has. */
        record Enter(int era) implements Decision {}

        record Blocked(String reason) implements Decision {}
    }

    private RestartRule() {}

    /**
     * @param answers from every member that could be reached, this one included
     * @param forced whether the operator accepts the loss of what only missing disks hold
     */
    static Decision decide(Member self, List<Report> answers, boolean forced) {
        List<Report> current = withoutSuperseded(answers);
        List<Member> members = membersOf(current);
        if (!members.contains(self)) {
            return new Decision.Blocked(notAMember(self));
        }
        List<Report> reports =
                current.stream().filter(one -> members.contains(one.member())).toList();
        int majority = members.size() / 2 + 1;
        List<Member> former = highestOf(current).formerMembers();
        List<Member> joined =
                reports.stream().filter(Report::joined).map(Report::member).collect(toCollection(ArrayList::new));
        if (joined.size() >= majority && !lacksMajority(joined, former)) {
            return new Decision.Wait();
        }
        if (reports.size() < (forced ? majority : members.size()) || lacksOneThatWasThere(self, members, reports)) {
            return new Decision.Blocked(unreachable(members, reports));
        }
        List<Report> ledgers =
                reports.stream().filter(one -> !one.ledgerId().isEmpty()).toList();
        if (ledgers.stream().map(Report::ledgerId).distinct().count() > 1) {
            return amongRivals(self, ledgers, forced);
        }
        if (!forced && reports.stream().filter(Report::lost).count() > members.size() - majority) {
            return new Decision.Blocked(tooManyLost(reports));
        }
        Report highest = Collections.max(
                reports, Report.BY_LOG.thenComparingInt(one -> one.era().number()));
        List<Report> strays = reports.stream()
                .filter(one -> one.era().number() != highest.era().number())
                .toList();
        if (!forced && strays.stream().anyMatch(one -> one.lastIndex() >= 0)) {
            return new Decision.Blocked(MIXED_ERAS);
        }
        if (!strays.isEmpty()) {
            return strays.stream()
                    .filter(one -> one.member().equals(self))
                    .findFirst()
                    .map(own -> toEraOf(highest, own))
                    .orElseGet(Decision.Wait::new);
        }
        List<Report> waiting = reports.stream()
                .filter(one -> !one.joined())
                .sorted(Report.BY_LOG
                        .reversed()
                        .thenComparing(one -> one.member().id()))
                .toList();
        for (Report next : waiting) {
            if (joined.size() < majority
                    || Report.BY_LOG.compare(next, highest) == 0
                    || (former.contains(next.member()) && lacksMajority(joined, former))) {
                joined.add(next.member());
            }
        }
        return joined.contains(self) ? new Decision.Join() : new Decision.Wait();
    }

    /** What becomes of a member that a leader has let in. */
    static Decision under(Report leader, Report own) {
        if (!own.ledgerId().isEmpty() && !own.ledgerId().equals(leader.ledgerId())) {
            return new Decision.GiveWay(leader);
        }
        return own.era().number() == leader.era().number() ? new Decision.Join() : toEraOf(leader, own);
    }

    /** A log of another era may have applied entries that this one has dropped. */
    private static Decision toEraOf(Report other, Report own) {
        return own.lastIndex() >= 0
                ? new Decision.GiveWay(other)
                : new Decision.Enter(other.era().number());
    }

    /** One that has stalled since a recovery was forced may have the highest log, and nothing has cut it off. */
    private static boolean lacksOneThatWasThere(Member self, List<Member> members, List<Report> reports) {
        List<String> absentees = reports.stream()
                .filter(one -> one.member().equals(self))
                .flatMap(one -> one.absentees().stream())
                .toList();
        return members.stream()
                .filter(member -> !absentees.contains(member.id()))
                .anyMatch(
                        member -> reports.stream().noneMatch(one -> one.member().equals(member)));
    }

    /**
     * Raft would take their logs for one. Nothing shows which came later, but the warehouse does, and the one that is
     * kept catches up from there.
     */
    private static Decision amongRivals(Member self, List<Report> ledgers, boolean forced) {
        if (!forced) {
            return new Decision.Blocked(
                    "The folders of %s hold different ledgers, since one has missed a recovery. Run '%s' to go on from one of them and from the warehouse."
                            .formatted(
                                    ledgers.stream()
                                            .map(one -> one.member().id())
                                            .sorted()
                                            .collect(joining(", ")),
                                    RECOVERY));
        }
        Report kept = Collections.max(
                ledgers,
                Comparator.comparing(Report::joined)
                        .thenComparingInt(one -> one.ledgerIds().size())
                        .thenComparing(Report.BY_LOG)
                        .thenComparing(Report::ledgerId));
        return ledgers.stream()
                        .anyMatch(one ->
                                one.member().equals(self) && !one.ledgerId().equals(kept.ledgerId()))
                ? new Decision.GiveWay(kept)
                : new Decision.Wait();
    }

    /** In the middle of a replacement an election needs a majority of the former members too. */
    private static boolean lacksMajority(List<Member> joined, List<Member> former) {
        return !former.isEmpty() && joined.stream().filter(former::contains).count() <= former.size() / 2;
    }

    /** The members according to the highest log. */
    static List<Member> membersOf(List<Report> reports) {
        return highestOf(reports).members();
    }

    static Report highestOf(List<Report> reports) {
        return Collections.max(
                withoutSuperseded(reports),
                Report.BY_LOG
                        .thenComparingInt(one -> one.era().number())
                        .thenComparing(Report::lost, Comparator.reverseOrder()));
    }

    static boolean isSuperseded(Report own, List<Report> reports) {
        return !withoutSuperseded(reports).contains(own);
    }

    /** A member that missed a recovery may hold a higher log, of a history that a later ledger or the majority has left behind. */
    private static List<Report> withoutSuperseded(List<Report> all) {
        List<Report> reports = all.stream()
                .map(one -> all.stream().anyMatch(other -> other.follows(one)) ? one.withoutLog() : one)
                .toList();
        String agreed = reports.stream()
                .filter(one -> !one.ledgerId().isEmpty())
                .filter(one -> countOf(one.ledgerId(), reports) > one.members().size() / 2)
                .map(Report::ledgerId)
                .findFirst()
                .orElse("");
        return reports.stream()
                .map(one -> agreed.isEmpty() || one.ledgerId().isEmpty() || agreed.equals(one.ledgerId())
                        ? one
                        : one.withoutLog())
                .toList();
    }

    private static long countOf(String ledgerId, List<Report> reports) {
        return reports.stream().filter(one -> one.ledgerId().equals(ledgerId)).count();
    }

    static String notAMember(Member self) {
        return "%s is not a member of the ledger. Add it with 'reckon coordinator replace'.".formatted(self.describe());
    }

    private static String unreachable(List<Member> members, List<Report> reports) {
        String missing = members.stream()
                .filter(member -> reports.stream().noneMatch(one -> one.member().equals(member)))
                .map(Member::describe)
                .collect(joining(", "));
        return ("There is no majority, and this coordinator cannot tell whether its disk is current without %s."
                        + " Start what is down, with an empty folder if its disk is gone. If it cannot come back,"
                        + " make sure that it is stopped and run '%s'.")
                .formatted(missing, RECOVERY);
    }

    private static String tooManyLost(List<Report> reports) {
        String lost = reports.stream()
                .filter(Report::lost)
                .map(one -> one.member().id())
                .sorted()
                .collect(joining(", "));
        return ("The folders of %s are empty or damaged, so acknowledged entries may be lost. Run '%s' to go on from what is"
                        + " left and from the warehouse. For a new cluster, run 'reckon coordinator init' first.")
                .formatted(lost, RECOVERY);
    }
}

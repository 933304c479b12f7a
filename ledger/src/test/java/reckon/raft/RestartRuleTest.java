package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.raft.RestartRule.Decision;

class RestartRuleTest {
    private static final long ACKNOWLEDGED = 10;

    /** An entry was on a majority. Then a minority's disks go back, and any members restart, deciding in any order. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void majorityJoinsAndCannotElectAMemberThatLacksAnAcknowledgedEntry(int size) {
        List<Member> members = members(size);
        int majority = size / 2 + 1;
        Random random = new Random(size);
        for (int trial = 0; trial < 5_000; trial++) {
            List<Report> reports = new ArrayList<>();
            List<Member> shuffled = new ArrayList<>(members);
            Collections.shuffle(shuffled, random);
            int damaged = 0;
            for (Member member : shuffled) {
                long last = reports.size() < majority ? ACKNOWLEDGED + random.nextInt(3) : random.nextInt(13);
                boolean restarted = reports.size() < majority - 1 || reports.size() == size - 1 || random.nextBoolean();
                if (restarted && damaged < size - majority && random.nextBoolean()) {
                    damaged++;
                    last = random.nextLong(-1, last + 1);
                }
                reports.add(report(member, !restarted, last, "id", members));
            }
            Collections.shuffle(reports, random);
            List<Report> joined = settle(reports);
            assertThat(joined).hasSizeGreaterThanOrEqualTo(majority);
            // A lagging member wins if a majority of voters is no further than it is.
            assertThat(joined.stream().filter(one -> one.lastIndex() < ACKNOWLEDGED))
                    .as("%s", reports)
                    .hasSizeLessThan(majority);
        }
    }

    @Test
    void higherLogOfASupersededLedgerDoesNotGoFirst() {
        List<Member> members = members(3);
        List<Report> reports = List.of(
                report(members.get(0), false, 99, "before", members),
                report(members.get(1), false, 5, "after", members),
                report(members.get(2), false, 4, "after", members));
        assertThat(settle(new ArrayList<>(reports))).extracting(Report::member).isEqualTo(members.subList(1, 3));
    }

    @Test
    void inTheMiddleOfAReplacementAMajorityOfTheFormerMembersJoinsToo() {
        List<Member> all = members(4);
        List<Member> former = all.subList(0, 3);
        List<Member> next = all.subList(1, 4);
        Report newcomer = new Report(all.get(3), false, false, 1, 9, List.of("id"), next, former, List.of(), Era.FIRST);
        Report leader = new Report(all.get(2), true, false, 1, 9, List.of("id"), next, former, List.of(), Era.FIRST);
        Report lagging = report(all.get(1), false, 8, "id", former);
        assertThat(RestartRule.decide(lagging.member(), List.of(lagging, leader, newcomer), false))
                .isInstanceOf(Decision.Join.class);
    }

    @Test
    void restartedMembersDoNotJoinOneThatHasKeptASupersededLedgerOpen() {
        List<Member> members = members(3);
        Report thawed = report(members.get(0), true, 99, "before", members);
        Report own = report(members.get(1), false, 5, "after", members);
        Report other = report(members.get(2), false, 5, "after", members);
        Absentees absentees = new Absentees("c1");

        List<Report> heard = absentees.learnFrom(List.of(own, thawed, other));
        assertThat(absentees.ids()).containsExactly("c0");
        assertThat(RestartRule.decide(own.member(), heard, false)).isInstanceOf(Decision.Blocked.class);

        heard = absentees.learnFrom(List.of(own, report(members.get(0), false, 99, "before", members), other));
        assertThat(absentees.ids()).isEmpty();
        assertThat(RestartRule.decide(own.member(), heard, false)).isInstanceOf(Decision.Join.class);
    }

    /** The one with the log answered when the recovery was forced, and has stalled since. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryGoesOnOnlyWithoutThoseWhoWereAbsentFromIt(boolean halfFilled) {
        List<Member> members = members(3);
        Report other = halfFilled
                ? report(members.get(1), true, 511, "id", members)
                : report(members.get(1), false, -1, "", members);
        Report own = report(members.get(2), false, -1, "", members);
        assertThat(RestartRule.decide(own.member(), List.of(own, other), true))
                .isInstanceOfSatisfying(
                        Decision.Blocked.class, it -> assertThat(it.reason()).contains("without c0"));

        Report told =
                new Report(own.member(), false, true, -1, -1, List.of(), members, List.of(), List.of("c0"), Era.FIRST);
        assertThat(RestartRule.decide(own.member(), List.of(told, other), true)).isInstanceOf(Decision.Join.class);
    }

    @Test
    void emptyFoldersDoNotFoundALedger() {
        List<Member> members = members(3);
        List<Report> reports =
                members.stream().map(one -> report(one, false, -1, "", members)).toList();
        assertThat(RestartRule.decide(members.getFirst(), reports, false))
                .isInstanceOfSatisfying(
                        Decision.Blocked.class, it -> assertThat(it.reason()).contains("coordinator init"));
    }

    private static List<Report> settle(List<Report> reports) {
        for (int i = 0; i < 2 * reports.size(); i++) {
            Report one = reports.get(i % reports.size());
            if (!one.joined() && RestartRule.decide(one.member(), reports, false) instanceof Decision.Join) {
                reports.set(
                        i % reports.size(), report(one.member(), true, one.lastIndex(), one.ledgerId(), one.members()));
            }
        }
        return reports.stream().filter(Report::joined).toList();
    }

    private static Report report(Member member, boolean joined, long last, String ledgerId, List<Member> members) {
        return new Report(
                member,
                joined,
                last < 0,
                last < 0 ? -1 : 1,
                last,
                last < 0 ? List.of() : List.of(ledgerId),
                members,
                List.of(),
                List.of(),
                Era.FIRST);
    }

    private static List<Member> members(int size) {
        return IntStream.range(0, size)
                .mapToObj(i -> new Member("c" + i, "127.0.0.1", i))
                .toList();
    }
}

package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Witness.Trace;
import reckon.plan.Json;
import reckon.plan.Project;
import reckon.plan.Provenance;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TableOutline;
import reckon.plan.index.Amendment;
import reckon.plan.night.Night;

/**
 * Each sample is a coordinator's log and snapshot as that release wrote them, with what its status said at the end. They
 * must never be changed. 0.3.0 and 0.4.0 judged the nights feb-01 and apr-02 in opposite ways.
 */
class FormerLogTest {
    private static final int SNAPSHOT_INDEX = 511;
    private static final int HEADER_BYTES = 17;

    record Told(Map<String, Long> series, List<Outcome> runs) {}

    record Outcome(
            String key, String id, String state, int entries, boolean retired, List<Long> numbers, String error) {
        static Outcome of(Run run) {
            return new Outcome(
                    run.key(),
                    run.id(),
                    run.state().name().toLowerCase(Locale.ROOT),
                    run.logEntries(),
                    run.retention() != Retention.KEPT,
                    run.result().drawn().values().stream()
                            .flatMap(numbers -> Stream.of(numbers.first(), numbers.last()))
                            .toList(),
                    run.result().error());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void opensWithWhatClientsWereToldFromAnySnapshot(String release) throws IOException {
        List<LogEntryProto> entries = entriesOf(release);
        Log leader = fromSnapshot(release, entries).upgraded();
        Log follower = replay(entries);
        leader.entries.forEach(follower::append);

        assertAsTold(release, leader, follower, replay(entries).upgraded());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.5.0",
                "0.6.0",
                "0.7.0",
                "0.8.0",
                "0.9.0",
                "format-5",
                "0.10.0",
                "0.11.0",
                "format-6",
                "0.12.0",
                "format-7",
                "0.13.0",
                "0.14.0",
                "0.15.0",
                "format-8",
                "0.16.0",
                "format-9",
                "0.18.0",
                "format-10"
            })
    void logOfDecisionsOpensAsItIs(String release) throws IOException {
        List<LogEntryProto> entries = entriesOf(release);
        assertAsTold(release, fromSnapshot(release, entries), replay(entries));
    }

    @Test
    void refusalsOfRelease060AreKept() throws IOException {
        LedgerView view = fromSnapshot("0.6.0", entriesOf("0.6.0")).view();
        assertThat(view.runs().stream().filter(run -> run.result().refused()).map(Run::key))
                .containsExactlyInAnyOrder("early-same-rows", "early-narrow", "late-same-rows", "late-narrow");
    }

    @ParameterizedTest
    @ValueSource(strings = {"early-fee-again", "late-fee-again"})
    void theDaysOfRelease070AreKept(String key) throws IOException {
        LedgerView view = fromSnapshot("0.7.0", entriesOf("0.7.0")).view();
        Night night = view.run(key).orElseThrow().profile().night();
        assertThat(night.values().values()).singleElement().asString().startsWith("2027-");
    }

    @Test
    void theMeasurementsAndClaimsOfRelease090AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("0.9.0");
        LedgerView view = fromSnapshot("0.9.0", entries).view();
        assertThat(view.measurements().readings()).isNotEmpty();
        assertThat(view.measurements()).isEqualTo(replay(entries).view().measurements());
        assertThat(view.published().indexes().history("days", null, null).standing())
                .extracting(held -> held.run() + " " + held.claims().constantKeys())
                .containsExactly(
                        "adopted-night [[2027-01-01]]",
                        "early-fix [[2027-01-02]]",
                        "late-fix [[2027-01-04]]",
                        "last-night [[2027-01-05]]");
    }

    @Test
    void theTermsTokensAndChecksOfFormat5AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-5");
        for (Log log : List.of(fromSnapshot("format-5", entries), replay(entries))) {
            LedgerView view = log.view();
            assertThat(view.tokens())
                    .extracting(token -> token.name() + " " + token.revoked())
                    .containsExactly("early-gone true", "early-nightly false", "late-gone true", "late-nightly false");
            assertThat(view.trials())
                    .extracting(run -> run.terms().priority().name())
                    .containsExactly("LOW", "LOW");
            for (String when : List.of("early", "late")) {
                Run report = view.run(when + "-report").orElseThrow();
                assertThat(report.terms().submitter()).isEqualTo(when + "-nightly");
                assertThat(report.profile().contents())
                        .extracting(TableOutline::rows)
                        .containsExactly(1L);
                assertThat(view.checkOf(report.id()).orElseThrow().isSound()).isTrue();
            }
        }
    }

    @Test
    void theRevisionsPreemptionsAndOpenRunOfRelease0100AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("0.10.0");
        for (Log log : List.of(fromSnapshot("0.10.0", entries), replay(entries))) {
            LedgerView view = log.view();
            assertThat(view.tokens())
                    .extracting(token -> token.name() + " " + token.revoked())
                    .containsExactly("early-gone true", "early-nightly false", "late-gone true", "late-nightly false");
            assertThat(view.trials()).hasSize(2);
            for (String when : List.of("early", "late")) {
                assertThat(view.run(when + "-revised").orElseThrow().rounds()).isEqualTo(2);
                assertThat(view.run(when + "-open").orElseThrow().terms().yields())
                        .isEqualTo(1);
            }
            assertThat(view.undecided()).extracting(Run::key).containsExactly("late-open");
            Execution open = view.execution(idOf("0.10.0", "late-open")).orElseThrow();
            assertThat(open.series()).containsEntry("INV", 18L);
            assertThat(open.plan()).startsWith(7);
        }
    }

    @Test
    void theLastSeenNumbersWaiversAdoptionsAndAnswersOfFormat6AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-6");
        for (Log log : List.of(fromSnapshot("format-6", entries), replay(entries))) {
            LedgerView view = log.view();
            for (String when : List.of("early", "late")) {
                assertThat(view.run("night-" + when + "-fix")
                                .orElseThrow()
                                .terms()
                                .lastSeen())
                        .isEqualTo(Map.of("INV", 3L));
                assertThat(view.run(when + "-dropping")
                                .orElseThrow()
                                .profile()
                                .use()
                                .waivers()
                                .dropKeys())
                        .isTrue();
                assertThat(((Book) view).stored().remembered())
                        .extracting(Change.Remembered::text)
                        .contains("[\"night-" + when + "-forgotten\"]");
            }
            assertThat(view.runs())
                    .filteredOn(run -> Boolean.TRUE.equals(run.profile().use().buildsClaims()))
                    .hasSize(2);
            assertThat(view.amendments())
                    .flatExtracting(Amendment.Batch::amendments)
                    .filteredOn(Amendment.Adopted.class::isInstance)
                    .extracting(adopted ->
                            ((Amendment.Adopted) adopted).duplicates().keys())
                    .containsExactly(1L, 1L);
        }
    }

    @Test
    void theFailuresStandstillsMachinesAndScopesOfFormat7AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-7");
        Replica replica = new Replica();
        List<String> unconfirmed = new ArrayList<>();
        for (LogEntryProto entry : entries) {
            apply(replica, entry);
            unconfirmed.addAll(replica.view().unconfirmedFailures());
        }
        assertThat(unconfirmed).contains(idOf("format-7", "late-cancelled"));

        for (LedgerView view : List.of(fromSnapshot("format-7", entries).view(), replica.view())) {
            assertThat(view.unconfirmedFailures()).isEmpty();
            assertThat(view.machines()).containsOnlyKeys("w1");
            assertThat(view.execution(idOf("format-7", "late-still"))
                            .orElseThrow()
                            .stillSinceMillis())
                    .isPositive();
            assertThat(view.amendments())
                    .flatExtracting(Amendment.Batch::amendments)
                    .filteredOn(amendment -> amendment instanceof Amendment.Skipped skip && skip.scope() != null)
                    .hasSize(2);
        }
    }

    @Test
    void theSkipsOfRelease0130KeepTheirPatternAndPipeline() throws IOException {
        List<LogEntryProto> entries = entriesOf("0.13.0");
        for (Log log : List.of(fromSnapshot("0.13.0", entries), replay(entries))) {
            assertThat(log.view().amendments())
                    .flatExtracting(Amendment.Batch::amendments)
                    .filteredOn(Amendment.Skipped.class::isInstance)
                    .extracting(skip -> ((Amendment.Skipped) skip).scope())
                    .containsExactlyElementsOf(Stream.of("early-skip*", null)
                            .map(pattern -> new Amendment.Scope(
                                    pattern, List.of("invoices"), List.of("INV"), List.of(), List.of("ids")))
                            .toList());
        }
    }

    @Test
    void soDoesTheSkipOfRelease0140() throws IOException {
        var scope = new Amendment.Scope("fees-*", List.of("invoices"), List.of("INV"), List.of(), List.of("ids"));
        List<LogEntryProto> entries = entriesOf("0.14.0");
        for (Log log : List.of(fromSnapshot("0.14.0", entries), replay(entries))) {
            assertThat(log.view().amendments())
                    .flatExtracting(Amendment.Batch::amendments)
                    .containsExactly(new Amendment.Skipped("fees-1", "ids", scope));
        }
    }

    @Test
    void theProvenanceAndTheIndexedTablesOfFormat8AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-8");
        for (Log log : List.of(fromSnapshot("format-8", entries), replay(entries))) {
            PublishedRuns published = log.view().published();
            assertThat(published.all())
                    .filteredOn(run -> !published.stale().of(run).isEmpty())
                    .extracting(Run::key)
                    .containsExactly("night-5");
            assertThat(published
                            .find("night-4-b")
                            .orElseThrow()
                            .profile()
                            .provenance()
                            .accepted())
                    .isEqualTo(Map.of("night-3", List.of("balance")));
            assertThat(published.indexes().entriesOf("nights"))
                    .extracting(entry -> entry.claims().table())
                    .containsOnly("moves");
        }
    }

    @Test
    void anAnnouncementOfFormat6IsRead() throws IOException {
        Replica replica = new Replica();
        List<Announcement> seen = new ArrayList<>();
        for (LogEntryProto entry : entriesOf("format-6")) {
            apply(replica, entry);
            seen.addAll(replica.view().announced("late-announced"));
        }
        assertThat(seen).extracting(Announcement::submitter).containsOnly("cluster");
    }

    /** It is of another cluster, with a hundred nights. */
    @Test
    void theSheavesOfFormat5AreRead() throws IOException {
        byte[] snapshot = Files.readAllBytes(folderOf("format-5").resolve("snapshot-with-a-sheaf"));
        assertThat(new Replica(snapshot).view().runs())
                .extracting(Run::key)
                .hasSizeGreaterThan(64)
                .startsWith("night-2027-01-04")
                .containsSequence("night-2027-03-08", "night-2027-03-09")
                .isSorted();
    }

    @Test
    void theProjectsSharedRoundsAndEraOfFormat9AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-9");
        assertThat(entries).anyMatch(entry -> {
            byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
            return Replica.FORMAT
                            .unpack(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length), Decision.class, "It")
                            .further()
                    > 0;
        });
        for (Log log : List.of(fromSnapshot("format-9", entries), replay(entries))) {
            LedgerView view = new Replica(log.replica.snapshot()).view();
            assertThat(view.projects()).extracting(Project::name).containsExactly("early", "late");
            assertThat(view.tokens())
                    .extracting(token -> token.project() + " " + token.role())
                    .containsExactly("early ANALYST", "late ANALYST");
            assertThat(view.published("late").all())
                    .extracting(Run::key)
                    .containsExactly("late/night-1", "late/night-2");
            assertThat(view.published("early").indexes().isBegun("spare")).isTrue();
            assertThat(view.trials()).hasSize(2);
            assertThat(view.era()).isOne();
            assertThat(view.execution(idOf("format-9", "open")).orElseThrow().number())
                    .isEqualTo(1_000_000);
        }
    }

    @Test
    void theExclusionsRepairsSkipsAndSeparateSeriesOfFormat10AreKept() throws IOException {
        List<LogEntryProto> entries = entriesOf("format-10");
        for (Log log : List.of(fromSnapshot("format-10", entries), replay(entries))) {
            LedgerView view = new Replica(log.replica.snapshot()).view();
            List<Amendment> amendments = view.amendments().stream()
                    .flatMap(batch -> batch.amendments().stream())
                    .toList();
            for (String prefix : List.of("early/", "late/")) {
                var night = view.run(prefix + "night-1").orElseThrow().profile();
                assertThat(night.night().excluded()).containsExactly("south.csv");
                assertThat(night.warnings()).containsExactly("odd");
                assertThat(view.run(prefix + "total-1-b")
                                .orElseThrow()
                                .profile()
                                .provenance()
                                .repairs())
                        .isEqualTo(Provenance.OWN_CHANGE);
                assertThat(amendments)
                        .contains(new Amendment.Separated(prefix + "INV"))
                        .anyMatch(each -> each instanceof Amendment.Skipped skip
                                && skip.scope().forKeys().equals(List.of(prefix + "night-*")));
            }
        }
    }

    private static Log fromSnapshot(String release, List<LogEntryProto> entries) throws IOException {
        Replica late = new Replica(Files.readAllBytes(folderOf(release).resolve("snapshot")));
        entries.stream().filter(entry -> entry.getIndex() > SNAPSHOT_INDEX).forEach(entry -> apply(late, entry));
        return new Log(late);
    }

    private static void assertAsTold(String release, Log... members) {
        Told told = toldBy(release);
        for (Log member : members) {
            LedgerView view = new Replica(member.replica.snapshot()).view();
            assertThat(view.runs().stream().map(Outcome::of)).containsExactlyInAnyOrderElementsOf(told.runs());
            assertThat(view.series()).isEqualTo(told.series());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0.3.0, feb-01, INPUT, COMMITTED, true",
        "0.3.0, feb-01, RUN, COMMITTED, true",
        "0.3.0, apr-02, NONE, FAILED, false",
        "0.4.0, feb-01, NONE, FAILED, false",
        "0.4.0, apr-02, UNKNOWN, COMMITTED, true"
    })
    void logThatEndsWithACommitIsReadWithTheWarehouse(
            String release, String key, Trace trace, Run.State state, boolean usesNumbers) throws IOException {
        String id = idOf(release, key);
        List<LogEntryProto> before = entriesOf(release).stream()
                .takeWhile(Predicate.not(entry -> commandOf(entry) instanceof FormerCommand.Publish it
                        && it.runId().equals(id)))
                .toList();
        long last = replay(before).upgraded().view().series().get("INV");
        Log log = replay(entriesOf(release).subList(0, before.size() + 1));
        assertThatThrownBy(log::upgraded).hasMessageContaining(key);

        LedgerView view = log.upgraded((_, _, _) -> trace).view();
        assertThat(view.run(key).orElseThrow().state()).isEqualTo(state);
        assertThat(view.series().get("INV") > last).isEqualTo(usesNumbers);
    }

    /** As if the leader had died at each commit in turn, and the warehouse were lost. */
    @ParameterizedTest
    @CsvSource({"0.3.0, true", "0.3.0, false", "0.4.0, true", "0.4.0, false"})
    void commitThatLeftNoTraceIsJudgedAsItsReleaseDid(String release, boolean hasSnapshot) throws IOException {
        List<LogEntryProto> entries = entriesOf(release);
        List<String> judged = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        for (int last = 0; last < entries.size(); last++) {
            if (!(commandOf(entries.get(last)) instanceof FormerCommand.Publish publish)
                    || (hasSnapshot && entries.get(last).getIndex() <= SNAPSHOT_INDEX)) {
                continue;
            }
            List<LogEntryProto> kept = entries.subList(0, last + 1);
            Run run;
            try {
                run = (hasSnapshot ? fromSnapshot(release, kept) : replay(kept))
                        .upgraded((_, _, _) -> Trace.UNKNOWN)
                        .view()
                        .runById(publish.runId())
                        .orElseThrow();
            } catch (ReckonException refusal) {
                unknown.add(refusal.getMessage().split("'", -1)[1]);
                continue;
            }
            judged.add(run.key());
            assertThat(toldBy(release).runs())
                    .filteredOn(told -> told.id().equals(run.id()))
                    .singleElement()
                    .extracting(Outcome::numbers)
                    .as(run.key())
                    .isEqualTo(Outcome.of(run).numbers());
        }
        assertThat(judged).contains("same-rows", "apr-01");
        assertThat(unknown).isEqualTo(release.equals("0.3.0") ? List.of("feb-01", "apr-02") : List.of());
    }

    /** 0.4.0 refused that night. The record of its input may be that of the run which was then to bill it again. */
    @ParameterizedTest
    @CsvSource({"true, INPUT, FAILED", "true, RUN, COMMITTED", "false, INPUT, COMMITTED"})
    void recordOfTheInputProvesNothingIfALaterRunMayHaveWrittenIt(boolean again, Trace trace, Run.State state)
            throws IOException {
        String id = idOf("0.4.0", "feb-01");
        List<LogEntryProto> all = entriesOf("0.4.0");
        int commit = (int) all.stream()
                .takeWhile(Predicate.not(entry -> commandOf(entry) instanceof FormerCommand.Publish it
                        && it.runId().equals(id)))
                .count();
        FormerCommand.Admit first = all.stream()
                .flatMap(entry -> commandOf(entry) instanceof FormerCommand.Admit it
                                && it.key().equals("feb-01")
                        ? Stream.of(it)
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
        byte[] second = Replica.FORMAT.pack(new FormerCommand.Admit(
                "second",
                first.digest(),
                true,
                again,
                first.admittedAtMillis() + 1,
                0,
                first.plan(),
                first.profile(),
                first.seen()));
        Log log = replay(all.subList(0, commit + 1));
        log.replica.apply(
                all.get(commit).getIndex() + 1,
                all.get(commit).getTerm(),
                ByteBuffer.allocate(HEADER_BYTES + second.length)
                        .put((byte) 2)
                        .putLong(1)
                        .putInt(0)
                        .putInt(1)
                        .put(second)
                        .flip());

        assertThat(log.upgraded((_, _, _) -> trace)
                        .view()
                        .run("feb-01")
                        .orElseThrow()
                        .state())
                .isEqualTo(state);
    }

    /** As if the warehouse had been away, and each leader had died before it could log a refusal. */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void numbersOfTheNextRunShowHowACommitWasJudged(String release) throws IOException {
        List<String> ids = List.of(idOf(release, "feb-01"), idOf(release, "apr-02"));
        Log log = replay(entriesOf(release).stream()
                .filter(entry -> switch (commandOf(entry)) {
                    case FormerCommand.Fail fail -> !ids.contains(fail.runId());
                    case FormerCommand.MarkPublished mark -> !ids.contains(mark.runId());
                    default -> true;
                })
                .toList());
        LedgerView view = log.upgraded().view();
        assertThat(toldBy(release).runs())
                .allSatisfy(told -> assertThat(
                                Outcome.of(view.run(told.key()).orElseThrow()).numbers())
                        .isEqualTo(told.numbers()));
    }

    @Test
    void entryOfAnEarlierReleaseIsNeverAppliedAfterTheUpgrade() throws IOException {
        List<LogEntryProto> entries = entriesOf("0.4.0");
        Replica upgraded = replay(entries).upgraded().replica;
        assertThatThrownBy(() -> apply(upgraded, entries.getLast())).hasMessageContaining("earlier release");
    }

    private static Path folderOf(String release) {
        return Path.of("src/test/resources", release.startsWith("format") ? release : "release-" + release);
    }

    private static Told toldBy(String release) {
        return Json.TEXT.readValue(folderOf(release).resolve("told.json"), Told.class);
    }

    private static String idOf(String release, String key) {
        return toldBy(release).runs().stream()
                .filter(run -> run.key().equals(key))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private static List<LogEntryProto> entriesOf(String release) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        try (Stream<Path> files = Files.list(folderOf(release))) {
            for (Path segment : files.filter(
                            file -> file.getFileName().toString().startsWith("log_"))
                    .toList()) {
                LogSegment.readSegmentFile(
                        segment.toFile(),
                        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                        SizeInBytes.valueOf("2MB"),
                        CorruptionPolicy.EXCEPTION,
                        null,
                        entries::add);
            }
        }
        return entries.stream()
                .filter(LogEntryProto::hasStateMachineLogEntry)
                .sorted(Comparator.comparingLong(LogEntryProto::getIndex))
                .toList();
    }

    private static FormerCommand commandOf(LogEntryProto entry) {
        byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
        return Replica.FORMAT.unpack(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length), FormerCommand.class, "It");
    }

    private static Log replay(List<LogEntryProto> entries) {
        Replica replica = new Replica();
        entries.forEach(entry -> apply(replica, entry));
        return new Log(replica);
    }

    private static void apply(Replica replica, LogEntryProto entry) {
        replica.apply(
                entry.getIndex(),
                entry.getTerm(),
                entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    }
}

package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Proposal;
import reckon.ledger.Replica;
import reckon.ledger.Run;
import reckon.plan.Project;
import reckon.plan.Retention;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** Whatever a command holds, it fails alone, or the log, snapshots and the warehouse give back what was decided. */
class HostileTextsTest {
    private static final int SEEDS = Integer.getInteger("seeds", 20);
    private static final int COMMANDS = 150;

    private final Set<Class<?>> stored = new HashSet<>();
    private int published;
    private long index;

    @TempDir
    Path folder;

    @Test
    void everyEntrySnapshotLogbookEntryAndManifestIsReadBack() {
        for (int seed = 0; seed < SEEDS; seed++) {
            check(seed);
        }
        assertThat(stored).containsAll(Hostile.recordsOf(Command.class));
        assertThat(published).isGreaterThan(SEEDS);
    }

    private void check(int seed) {
        Random random = new Random(seed);
        LedgerState decided = new LedgerState();
        Replica member = new Replica();
        for (int i = 0; i < COMMANDS; i++) {
            boolean withHalves = random.nextInt(10) == 0;
            Command command =
                    i == 0 ? new Command.Identify("id") : next(new Hostile(random, withHalves), random, member.view());
            Proposal proposal;
            try {
                proposal = member.draft().decide(1, command);
            } catch (RuntimeException alone) {
                assertThat(withHalves)
                        .as("seed %d, command %d: %s", seed, i, alone)
                        .isTrue();
                continue;
            }
            stored.add(command.getClass());
            decided.apply(member.view().appliedIndex() + 1, 1, command);
            for (byte[] entry : proposal.entries(i)) {
                member.apply(index++, 1, ByteBuffer.wrap(entry));
            }
            if (i % 30 == 29) {
                member = new Replica(member.snapshot());
                assertSame(member.view(), decided.view(), seed);
            }
        }
        checkWarehouse(Warehouse.open(folder.resolve("warehouse-" + seed).toString()), member.view());
    }

    /** Mostly aimed at a run that is there, since the rules refuse any other. A path is checked before the ledger. */
    private static Command next(Hostile hostile, Random random, LedgerView view) {
        hostile.given("term", 1L)
                .given("reads", List.of())
                // No key has a nested type, and drawing one need not end.
                .given("children", List.of())
                .given("replaces", null)
                .given("repeats", null)
                .given("comparedWith", null)
                .given("key", "key " + random.nextInt(40));
        List<Run> open = view.runs().stream()
                .filter(run -> view.execution(run.id()).isPresent())
                .toList();
        if (open.isEmpty() || random.nextInt(8) == 0) {
            return draw(hostile, Command.Submit.class);
        }
        Run run = open.get(random.nextInt(open.size()));
        hostile.given("runId", run.id())
                .given("key", run.key())
                .given("execution", view.execution(run.id()).orElseThrow().number())
                .given("seriesSeen", view.series());
        if (random.nextInt(5) != 0) {
            Class<?> kind = Hostile.recordsOf(Command.class)
                    .get(random.nextInt(Hostile.recordsOf(Command.class).size()));
            return draw(
                    kind == Command.CatchUp.class ? hostile.given("runId", "learnt" + random.nextInt()) : hostile,
                    kind);
        }
        return hostile.given("drawn", new TreeMap<>(run.drawsNumbers() ? Map.of(hostile.text(), 3L) : Map.of()))
                .draw(Command.Publish.class);
    }

    /** A run is refused unless it names the project of its key, and these keys have none. */
    private static Command draw(Hostile hostile, Class<?> kind) {
        boolean namesProjects =
                kind == Command.Declare.class || kind == Command.Amend.class || kind == Command.Grant.class;
        return (Command) (namesProjects ? hostile : hostile.given("project", Project.NONE)).draw(kind);
    }

    private static void assertSame(LedgerView read, LedgerView decided, int seed) {
        assertThat(contentsOf(read)).as("seed %d", seed).isEqualTo(contentsOf(decided));
        for (Run run : decided.runs()) {
            assertThat(read.execution(run.id()))
                    .as("seed %d", seed)
                    .usingRecursiveComparison()
                    .isEqualTo(decided.execution(run.id()));
        }
    }

    private static List<Object> contentsOf(LedgerView view) {
        return List.of(
                view.runs(),
                view.series(),
                view.unpublished(),
                view.refusals(),
                view.amendments(),
                view.measurements(),
                view.warehouse(),
                view.runs().stream().map(run -> view.remake(run.id())).toList());
    }

    private void checkWarehouse(Warehouse warehouse, LedgerView view) {
        Logbook logbook = new Logbook(warehouse);
        Logbook.Entry last =
                logbook.takeOver(logbook.read(null), null, "id", view.series()).orElseThrow();
        for (Run run : view.published().all().stream().limit(5).toList()) {
            Receipt receipt = run.receipt("id", 1, view.series()).with(Retention.KEPT);
            Publication publication = new Publication(receipt, List.of());
            last = logbook.append(last, view.series(), publication).orElseThrow();
            warehouse.publish(publication);
            assertThat(new Logbook(warehouse).read(null).last())
                    .isEqualTo(new Logbook.Entry(
                            last.mark(),
                            last.ledgerId(),
                            last.nonce(),
                            last.series(),
                            receipt.abridged(),
                            last.amendments(),
                            last.holes()));
            assertThat(warehouse.find(run.key()).orElseThrow().receipt()).isEqualTo(receipt);
            published++;
        }
    }
}

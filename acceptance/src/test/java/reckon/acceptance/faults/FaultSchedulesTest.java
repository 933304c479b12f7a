package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.faults.Trap.Place.BEFORE_THE_FOOTER;
import static reckon.acceptance.faults.Trap.Place.BEFORE_THE_REPORT;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The settlement job under each fault schedule, on three machines of two workers and a store of four machines. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("FaultSchedulesTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FaultSchedulesTest extends SharedTrial {
    /** Well within the half minute for which MinIO waits for a silent machine. */
    private static final int STORE_PAUSE_MILLIS = 15_000;

    private static final int MOST_NIGHTS_FOR_A_LINK = 8;

    @Override
    Setup setup() {
        assumeCuts();
        return new Setup(List.of(1, 1, 2, 2, 3, 3), "auto", false, Setup.Store.FOUR_MACHINES, 0);
    }

    private static Job night(String key) {
        return Job.of(key, Pipeline.SETTLEMENT);
    }

    private List<Node> machineOf(Node worker) {
        return cluster.workers.stream()
                .filter(other -> other.machine == worker.machine)
                .toList();
    }

    /** They are most of the output, and carry their invoices' numbers. */
    private Caught whileLinesAreWritten(String key) {
        return Caught.inStage(trial, night(key), BEFORE_THE_FOOTER, "write invoice_lines", 0);
    }

    private void destroyBusyMachine(Caught run) {
        faults.wipe(machineOf(run.busy()));
        assertWorkWasRepeated(run.published());
    }

    @Test
    void aMachineIsDestroyedWithItsDisk() {
        destroyBusyMachine(Caught.atProgress(trial, night("destroyed"), 0.6));
    }

    @Test
    void aMachineIsDestroyedLateInTheFirstExchange() {
        destroyBusyMachine(Caught.inStage(trial, night("late-in-exchange"), BEFORE_THE_REPORT, "scan events", 0.9));
    }

    @Test
    void aMachineIsPausedUntilAfterPublication() {
        Caught run = whileLinesAreWritten("paused");
        assertWorkWasRepeated(run.publishedWithout(machineOf(run.busy())));
    }

    @Test
    void aMachineIsFiveTimesSlower() {
        Caught run = Caught.atProgress(trial, night("slow"), 0.1);
        slowDown(run, machineOf(run.busy()));
        var _ = run.published();
    }

    @Test
    void theLeaderIsKilledMidRun() {
        Caught run = Caught.atProgress(trial, night("mid-run"), 0.4);
        faults.kill(List.of(cluster.leader()));
        var _ = run.published();
    }

    @Test
    void theLeaderIsKilledBetweenNumberingAndPublication() {
        Caught run = whileLinesAreWritten("numbered");
        faults.kill(List.of(cluster.leader()));
        var _ = run.published();
    }

    @Test
    void theLeaderIsKilledNearTheEnd() {
        Caught run = Caught.atProgressOrLastTask(trial, night("near-the-end"), 0.95);
        faults.kill(List.of(cluster.leader()));
        var _ = run.published();
    }

    @Test
    void theLeaderIsCutOffWithAMachine() {
        cutOffBusyMachineWith("leader-cut-off", cluster.leader());
    }

    @Test
    void aZoneIsCutOffWithItsCoordinator() {
        cutOffBusyMachineWith("zone", cluster.followersOf(cluster.leader()).getFirst());
    }

    private void cutOffBusyMachineWith(String key, Node coordinator) {
        Caught run = Caught.atProgress(trial, night(key), 0.4);
        faults.isolate(Stream.concat(Stream.of(coordinator), machineOf(run.busy()).stream())
                .toList());
        var _ = run.published();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }

    @Test
    void oneMachineCannotReachAnother() {
        assertANightDrops(
                1,
                "one-way",
                () -> faults.cutOneWay(List.of(cluster.workers.getFirst()), List.of(cluster.workers.getLast())));
    }

    @Test
    void aMachineLosesOnePacketInAHundred() {
        assertANightDrops(2, "lossy", () -> faults.losePackets(cluster.workers.getFirst(), 1));
    }

    /** A warm cluster may plan so few tasks that none uses the faulty link. Then a night follows with the naive plan, which has more. */
    private void assertANightDrops(int packets, String key, Runnable fault) {
        long dropped = 0;
        for (int night = 0; night < MOST_NIGHTS_FOR_A_LINK && dropped < packets; night++) {
            fault.run();
            Job job = night == 0 ? night(key) : night(key + "-" + night).planned("naive", "auto");
            var _ = trial.submit(job).published();
            dropped = faults.heal();
        }
        assertThat(dropped).as("dropped packets").isGreaterThanOrEqualTo(packets);
    }

    /** The last, since MinIO counts that machine as away for a while after it is back. */
    @Test
    @Order(Order.DEFAULT + 2)
    void aMachineOfTheStoreIsDestroyedAsWritingBegins() {
        Caught run = Caught.asWritingBegins(trial, night("store-destroyed"));
        faults.wipe(List.of(cluster.store().getLast()));
        var _ = run.published();
        var _ = trial.submit(night("after-the-store")).published();
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aMachineOfTheStoreIsPausedAsWritingBegins() {
        Caught run = whileLinesAreWritten("store-paused");
        List<Node> paused = List.of(cluster.store().getLast());
        faults.pause(paused);
        run.goOnWithout(List.of());
        Wait.millis(STORE_PAUSE_MILLIS);

        faults.revive(paused);
        var _ = run.published();
    }
}

package reckon.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.WarehouseMark;
import reckon.protocol.Message;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;
import reckon.work.Scope;

@Timeout(120)
class WorkerGateTest {
    @Test
    void aLookCountsThoughRunsWerePublishedMeanwhile(@TempDir Path folder) throws Exception {
        Logbook logbook = new Logbook(Warehouse.open(folder.toString()));
        Logbook.Entry first = logbook.takeOver(logbook.read(null), null, "own", new TreeMap<>())
                .orElseThrow();
        WarehouseMark seen = first.mark();
        // As far as a second look could tell, the leader stays one publication ahead.
        WarehouseMark ahead = new WarehouseMark(seen.warehouseId(), seen.epoch(), seen.entry() + 1);
        Message.Invite invite = new Message.Invite("leader", 1, 1, null);
        CompletableFuture<Message.Invite> accepted = new CompletableFuture<>();
        WorkerGate gate = new WorkerGate(accepted::complete, (_, _) -> {}, _ -> true);

        // The gate's lock keeps the first look from ending.
        synchronized (gate) {
            gate.onWelcome(new GateMessage.Welcome(folder.toString(), seen, invite, false, Scope.clustersBuild()));
            gate.onWelcome(new GateMessage.Welcome(folder.toString(), ahead, invite, false, Scope.clustersBuild()));
        }
        assertThat(accepted.get()).isEqualTo(invite);
    }
}

package reckon.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Witness;
import reckon.peers.Identity;

/**
 * A member in a process of its own, which can be paused and killed. It starts a series for each line of its input, and
 * prints what happens. Arguments: its id, its folder, a certificate, a key, and the ports of c0, c1 and so on.
 */
final class MemberProcess {
    private MemberProcess() {}

    static void main(String[] arguments) {
        List<Member> members = IntStream.range(4, arguments.length)
                .mapToObj(i -> new Member("c" + (i - 4), "127.0.0.1", Integer.parseInt(arguments[i])))
                .toList();
        Path certificate = Path.of(arguments[2]);
        Identity tls = new Identity(certificate, certificate, Path.of(arguments[3]));
        LedgerListener printer = new LedgerListener() {
            @Override
            public void leadershipGained(long term) {
                IO.println("leads " + term);
            }

            @Override
            public void leadershipLost() {
                IO.println("follows");
            }

            @Override
            public void changed() {}

            @Override
            public Witness witness() {
                return (_, _, _) -> Witness.Trace.UNKNOWN;
            }
        };
        try (ReplicatedLedger ledger = ReplicatedLedger.start(
                new LedgerConfig(arguments[0], Path.of(arguments[1]), members, tls), WitnessStore.NONE, printer)) {
            IO.println("started");
            Thread.ofPlatform().daemon().start(() -> printChanges(ledger));
            for (String name = IO.readln(); name != null; name = IO.readln()) {
                Command command = name.isEmpty() ? new Command.NoOp() : new Command.StartSeries(name, 0);
                IO.println("outcome "
                        + ledger.submit(command, Duration.ofSeconds(5)).join());
            }
        }
    }

    private static void printChanges(ReplicatedLedger ledger) {
        for (String last = ""; ; LockSupport.parkNanos(Duration.ofMillis(5).toNanos())) {
            String now = ledger.standing().phase() + " with " + ledger.read(LedgerView::series);
            if (!now.equals(last)) {
                IO.println(now);
            }
            last = now;
        }
    }
}

package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import reckon.acceptance.cluster.Reckon;
import reckon.client.Client;

/** Gives the commands that mend a cluster. Only one whose outcome is unknown is repeated. */
final class Operator {
    private static final int OUTCOME_UNKNOWN = 3;

    private final Trial trial;
    private final Cluster cluster;
    private final Faults faults;
    private int lastNumber;

    Operator(Trial trial) {
        this.trial = trial;
        cluster = trial.cluster;
        faults = trial.faults;
        lastNumber = cluster.coordinators.size();
    }

    void replace(Node lost) {
        faults.wipe(List.of(lost));
        cluster.coordinators.remove(lost);
        lastNumber++;
        List<Integer> members = Stream.concat(
                        cluster.coordinators.stream().map(node -> Integer.valueOf(node.id.substring(1))),
                        Stream.of(lastNumber))
                .toList();
        Node fresh = cluster.addCoordinator(lastNumber, members);
        startAndHear(List.of(fresh));
        insist(
                "coordinator",
                "replace",
                lost.id,
                fresh.id,
                cluster.endpoint(fresh).address());
        cluster.setMembers(members);
        faults.calm();
        faults.backUp(fresh);
    }

    /** @param loss leaves most coordinators down, with old or empty disks */
    void recoverAfter(Runnable loss) {
        long start = trial.history.now();
        loss.run();
        startAndHear(cluster.coordinators);
        trial.history.add(new Event.Asked(trial.history.now(), "recover"));
        // Nobody was shown the numbers of a commit that the warehouse lacks, and its client submits it again.
        Stream<String> discards = History.only(Event.Submitted.class, trial.history.events()).stream()
                .map(sent -> "--discard=" + sent.job().key())
                .distinct();
        insist(Stream.concat(Stream.of("coordinator", "recover"), discards).toArray());
        trial.history.add(new Event.OldLedger(trial.history.since(start)));
    }

    void makeVoid(String key) {
        Wait.until("status names the way on", () -> {
            Wait.millis(100);
            return cluster.client(Wait.LIMIT)
                    .get(Client.runPath(key))
                    .filter(run -> run.path("waiting_for").asString("").contains("reckon void " + key))
                    .isPresent();
        });
        trial.history.add(new Event.Asked(trial.history.now(), "void " + key));
        insist("void", key);
    }

    /** As a snapshot of its disk would. */
    void copyWarehouse(Path copy) {
        faults.pause(cluster.coordinators);
        Shell.run(List.of(), "cp", "-a", cluster.warehouse().toString(), copy.toString());
        faults.calm();
    }

    private void startAndHear(List<Node> coordinators) {
        faults.revive(coordinators);
        for (Node node : coordinators) {
            Wait.until(node + " listens", () -> {
                Wait.millis(50);
                return cluster.ask(node, "/v1/node").isPresent();
            });
        }
    }

    private void insist(Object... command) {
        Wait.until(List.of(command) + " has an outcome", () -> {
            Reckon.Result result = cluster.call(command);
            trial.history.add(new Event.Fault(trial.history.now(), List.of(command) + ": " + result));
            assertThat(result.exitCode()).as("%s: %s", List.of(command), result).isIn(0, OUTCOME_UNKNOWN);
            return result.exitCode() == 0;
        });
    }
}

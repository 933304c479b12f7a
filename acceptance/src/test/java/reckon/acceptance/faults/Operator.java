package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.acceptance.cluster.Reckon;
import reckon.client.Client;

/** Gives the commands that mend a cluster. Only one whose outcome is unknown is repeated. */
final class Operator {
    private static final int OUTCOME_UNKNOWN = 3;
    private static final Pattern LISTED_COMMIT = Pattern.compile("'([^']+)' \\(submitted ");
    private static final Pattern DEMANDED_DISCARD = Pattern.compile("--discard '([^']+)'");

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
        List<String> command = new ArrayList<>(List.of("coordinator", "recover"));
        Reckon.Result result = outcomeOf(command.toArray());
        while (result.exitCode() != 0) {
            List<String> choices = choicesAskedFor(result.expect(1).err());
            assertThat(choices).as("%s: %s", command, result).isNotEmpty().doesNotContainAnyElementsOf(command);
            command.addAll(choices);
            result = outcomeOf(command.toArray());
        }
        trial.history.add(new Event.OldLedger(trial.history.since(start)));
    }

    /** A commit that the warehouse lacks is published, unless `recover` forbids that or its client has given it up. */
    private List<String> choicesAskedFor(String refusal) {
        return Stream.concat(
                        DEMANDED_DISCARD.matcher(refusal).results().map(found -> "--discard=" + found.group(1)),
                        LISTED_COMMIT
                                .matcher(refusal)
                                .results()
                                .map(found -> found.group(1))
                                .map(key -> (wasGivenUp(key) ? "--discard=" : "--publish=") + key))
                .toList();
    }

    private boolean wasGivenUp(String key) {
        List<Event> events = trial.history.events();
        Stream<Event.Run> heard = Stream.concat(
                History.only(Event.Told.class, events).stream().map(Event.Told::run),
                History.only(Event.Status.class, events).stream().flatMap(status -> status.runs().stream()));
        return heard.anyMatch(run -> run.key().equals(key) && run.state().equals("failed"))
                || History.only(Event.Asked.class, events).stream()
                        .anyMatch(asked -> asked.what().equals("cancel " + key));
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
        Reckon.Result result = outcomeOf(command);
        assertThat(result.exitCode()).as("%s: %s", List.of(command), result).isZero();
    }

    private Reckon.Result outcomeOf(Object... command) {
        List<Reckon.Result> results = new ArrayList<>();
        Wait.until(List.of(command) + " has an outcome", () -> {
            results.add(cluster.call(command));
            trial.history.add(new Event.Fault(trial.history.now(), List.of(command) + ": " + results.getLast()));
            return results.getLast().exitCode() != OUTCOME_UNKNOWN;
        });
        return results.getLast();
    }
}

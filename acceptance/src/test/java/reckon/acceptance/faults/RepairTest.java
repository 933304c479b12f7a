package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import tools.jackson.databind.JsonNode;

/** The operator's commands, between nights whose numbers must follow on. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RepairTest")
class RepairTest {
    @Test
    void lostCoordinatorsAreReplacedAndRecovered() throws IOException {
        try (Trial trial = new Trial("replace")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 2);
            bill(trial, "first");

            Caught run = Caught.atProgress(trial, Job.of("replaced", Pipeline.BILLING), 0.3);
            destroy(trial, cluster.coordinators.getFirst());
            run.goOnWithout(List.of());
            replace(trial, "c1", 4, List.of(2, 3, 4));
            var _ = run.published();

            // From here on a majority needs the new coordinator, which the workers were never told of.
            destroy(trial, cluster.coordinators.getFirst());
            bill(trial, "with-the-new-one");

            Node restarted = cluster.coordinators.getFirst();
            trial.faults.kill(List.of(restarted));
            trial.faults.revive(List.of(restarted));
            awaitAdviceToRecover(trial, restarted);
            bill(trial, "recovered");
            replace(trial, "c2", 5, List.of(3, 4, 5));
            bill(trial, "last");
            trial.check();
        }
    }

    @Test
    void aLedgerThatIsBehindItsWarehouseAdmitsNothingUntilItIsRecovered() throws IOException {
        try (Trial trial = new Trial("recover")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 2);
            bill(trial, "first");
            cluster.coordinators.forEach(trial.faults::backUp);
            JsonNode forgotten = bill(trial, "forgotten");

            long rolledBackAt = trial.history.now();
            trial.faults.kill(cluster.coordinators);
            cluster.coordinators.forEach(trial.faults::rollBack);
            trial.faults.calm();
            assertThatThrownBy(() -> cluster.client(Wait.LIMIT)
                            .post("/v1/runs", Job.of("next", Pipeline.RECEIPTS).request(trial.input)))
                    .hasMessageContaining("coordinator recover");
            assertThat(cluster.call("output", "forgotten").err()).contains("coordinator recover");
            cluster.call("coordinator", "recover").expect(0);
            Event.Span behind = trial.history.since(rolledBackAt);
            assertThat(Event.Run.of(bill(trial, "forgotten"))).isEqualTo(Event.Run.of(forgotten));
            bill(trial, "next");

            long wipedAt = trial.history.now();
            trial.faults.wipe(cluster.coordinators);
            trial.faults.revive(cluster.coordinators);
            cluster.coordinators.forEach(coordinator -> awaitAdviceToRecover(trial, coordinator));
            cluster.call("coordinator", "recover").expect(0);
            Event.Span empty = trial.history.since(wipedAt);
            bill(trial, "last");

            // With every disk old or empty, status shows what the ledger has until it is recovered.
            trial.check(trial.finish().stream()
                    .filter(event -> !(event instanceof Event.Status status
                            && Stream.of(behind, empty)
                                    .anyMatch(span -> !span.precedes(status.span())
                                            && !status.span().precedes(span))))
                    .toList());
        }
    }

    private static JsonNode bill(Trial trial, String key) {
        return trial.submit(Job.of(key, Pipeline.RECEIPTS)).published();
    }

    private static void destroy(Trial trial, Node coordinator) {
        trial.faults.wipe(List.of(coordinator));
        trial.cluster.coordinators.remove(coordinator);
    }

    @Test
    void aReplacementGoesOnAtTheNextLeader() throws IOException {
        try (Trial trial = new Trial("replace-across-leaders")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 1);
            Node leader = cluster.leader();
            Node old = cluster.followersOf(leader).getFirst();
            List<Integer> members = Stream.of(1, 2, 3, 4)
                    .filter(number -> !old.id.equals("c" + number))
                    .toList();
            Node fresh = cluster.addCoordinator(4, members);
            Map<String, String> change = Map.of(
                    "old_id",
                    old.id,
                    "new_id",
                    fresh.id,
                    "address",
                    cluster.endpoint(fresh).address().toString());
            IntSupplier answer = () -> Uncheck.get(() -> cluster.endpoint(leader)
                            .call("/v1/coordinators/replace?wait=1&ticket=one", change, Wait.LIMIT))
                    .status();
            // It waits for the new coordinator, which does not run yet.
            assertThat(answer.getAsInt()).isIn(202, 307, 503);
            leader.pause();
            Wait.until("another leads", () -> cluster.currentLeader().isPresent());
            leader.resume();
            fresh.start();

            assertThat(IntStream.generate(answer)
                            .filter(status -> status != 202)
                            .findFirst()
                            .orElseThrow())
                    .isIn(200, 307, 503);
            assertThat(cluster.client(Wait.LIMIT)
                            .post("/v1/coordinators/replace", change)
                            .path("done")
                            .asBoolean())
                    .isTrue();
        }
    }

    private static void replace(Trial trial, String oldId, int number, List<Integer> members) {
        Cluster cluster = trial.cluster;
        Node fresh = cluster.addCoordinator(number, members);
        trial.faults.revive(List.of(fresh));
        Wait.until(fresh + " listens", () -> cluster.ask(fresh, "/v1/node").isPresent());
        cluster.call(
                        "coordinator",
                        "replace",
                        oldId,
                        fresh.id,
                        cluster.endpoint(fresh).address())
                .expect(0);
        cluster.awaitReady();
        assertThat(cluster.status()
                        .path("coordinators")
                        .valueStream()
                        .map(member -> member.path("id").asString()))
                .contains(fresh.id)
                .doesNotContain(oldId);
    }

    private static void awaitAdviceToRecover(Trial trial, Node coordinator) {
        Wait.until(
                coordinator + " names the recovery command",
                () -> trial.cluster
                        .ask(coordinator, "/v1/node")
                        .filter(self -> self.path("waiting_for").asString("").contains("coordinator recover"))
                        .isPresent());
    }
}

package reckon.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.schedule.ScriptedCluster.Given;

/** A task that writes files, and one that reads its blocks. The writer has just left its slot. */
class StoringTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3, writerAndReader());
    private final Given writer = cluster.given(0).getFirst();

    StoringTest() {
        cluster.start(writer);
        cluster.pass(100);
        cluster.store(writer);
    }

    private static Stage stage(int id, int tasks, Rel body) {
        return new Stage(id, "s" + id, tasks, List.of(), List.of(new Stage.Step("step", body, List.of())), 0.1);
    }

    private static StagePlan writerAndReader() {
        var edge = new Edge(0, 0, List.of(), new Edge.Routing.Forward(), 1, Edge.Mode.KEEP, 1, 1);
        List<Stage> stages =
                List.of(stage(0, 1, new Rel.Union(List.of(), List.of())), stage(1, 1, new Rel.Receive(0, List.of())));
        return new StagePlan(List.of(), stages, List.of(edge), List.of(), List.of());
    }

    private static StagePlan writers(int tasks) {
        List<Stage> stages = List.of(stage(0, tasks, new Rel.Union(List.of(), List.of())));
        return new StagePlan(List.of(), stages, List.of(), List.of(), List.of());
    }

    private Given finishReader() {
        Given reader = cluster.given(1).getLast();
        cluster.finish(reader);
        return reader;
    }

    @Test
    void theReaderRunsInTheWritersSlotButPublicationWaitsForTheUpload() {
        Given reader = finishReader();
        assertThat(reader.worker()).isEqualTo(writer.worker());
        cluster.pass(1_000);
        assertThat(cluster.published).isEmpty();
        cluster.finish(writer);
        assertThat(cluster.published).containsExactly(writer.attempt(), reader.attempt());
    }

    @Test
    void aQuarterOfTheWorkersAreHurriedOnceTheStoreShouldHaveTakenThemAll() {
        var many = new ScriptedCluster(40, writers(40));
        List<Given> writers = many.given(0);
        writers.forEach(many::start);
        writers.forEach(many::store);
        many.pass(3_000);
        writers.subList(0, 25).forEach(many::finish);
        many.pass(1_700);
        assertThat(many.hurried).isEmpty();
        many.pass(500);
        assertThat(many.hurried)
                .containsExactlyElementsOf(
                        writers.stream().skip(25).limit(10).map(Given::attempt).toList());

        many.pass(8_000);
        assertThat(many.hurried).as("while the store stands still").hasSize(20);
        many.finish(writers.get(25));
        many.pass(2_000);
        assertThat(many.hurried).hasSize(23);
    }

    @Test
    void aWriterThatIsLostRunsAgainThoughItsBlocksHaveBeenRead() {
        Given reader = finishReader();
        cluster.lose(writer.worker());
        assertPublishedFromASecondWriter(reader);
    }

    @Test
    void soDoesOneWhoseUploadFails() {
        Given reader = finishReader();
        cluster.fail(writer);
        assertPublishedFromASecondWriter(reader);
    }

    @Test
    void anUploadThatHangsIsOvertakenAndCancelled() {
        Given reader = finishReader();
        cluster.pass(20_000);
        assertPublishedFromASecondWriter(reader);
        assertThat(cluster.cancelled).containsExactly(writer.attempt());
    }

    private void assertPublishedFromASecondWriter(Given reader) {
        assertThat(cluster.given(0)).hasSize(2);
        Given second = cluster.given(0).getLast();
        cluster.store(second);
        assertThat(cluster.published).isEmpty();
        cluster.finish(second);
        assertThat(cluster.published).containsExactly(second.attempt(), reader.attempt());
    }

    @Test
    void aWriterThatRunsAgainOnlyForItsBlocksReleasesThemBeforeItsUpload() {
        cluster.finish(writer);
        cluster.lose(writer.worker());
        cluster.store(cluster.given(0).getLast());
        assertThat(cluster.given(1)).hasSize(2);
        Given reader = finishReader();
        assertThat(cluster.published).containsExactly(writer.attempt(), reader.attempt());
    }

    @Test
    void aNewLeaderUsesTheBlocksAndWaitsForTheSameUpload() {
        cluster.changeLeader(writer);
        cluster.pass(1_000);
        assertThat(cluster.given(1)).hasSize(2);
        Given reader = finishReader();
        assertThat(cluster.published).isEmpty();
        cluster.finish(writer);
        assertThat(cluster.published).containsExactly(writer.attempt(), reader.attempt());
        assertThat(cluster.given(0)).hasSize(1);
    }

    /** Every attempt computes for 0.1 s, and no upload ever ends. */
    private static void computeAll(ScriptedCluster stalled, long millis) {
        int stored = 0;
        for (long passed = 0; passed < millis; passed += 100) {
            List<Given> fresh = List.copyOf(stalled.given.subList(stored, stalled.given.size()));
            stored += fresh.size();
            fresh.forEach(stalled::start);
            stalled.pass(100);
            fresh.forEach(stalled::store);
        }
    }

    @Test
    void aStoreThatStandsStillDrawsOnlyAFewCopies() {
        var stalled = new ScriptedCluster(30, writers(30));
        computeAll(stalled, 60_000);
        assertThat(stalled.given).hasSize(35);
    }

    @Test
    void aWorkerWhoseUploadsPileUpIsGivenNoMore() {
        var stalled = new ScriptedCluster(1, writers(20));
        computeAll(stalled, 2_000);
        assertThat(stalled.given).hasSize(5);
    }
}

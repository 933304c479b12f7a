package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.acceptance.known.ExpectedToFail;

/** Known issues in which a coordinator that answers, but cannot store, stops two sound ones that would go on if it were dead. */
class IllDisksTest {
    private static final long TWO_MINUTES = 120_000;

    @ParameterizedTest
    @EnumSource(names = {"HANGS", "FULL"})
    void twoSoundCoordinatorsGoOnAfterOneOfThemRestarts(ModelRaft.Illness illness) {
        assertThat(goesOnAfterARestartBeside(ModelMember::kill)).isTrue();

        boolean goesOn = goesOnAfterARestartBeside(member -> member.disk.illness = illness);

        ExpectedToFail.because(
                "the ill one counts towards the majority",
                () -> assertThat(goesOn).isTrue());
    }

    /** The fault strikes the member that is preferred among equal logs. */
    private static boolean goesOnAfterARestartBeside(Consumer<ModelMember> fault) {
        ModelCluster cluster = LongStream.range(0, 100)
                .mapToObj(IllDisksTest::started)
                .filter(each -> !each.members.getFirst().isAnnounced())
                .findFirst()
                .orElseThrow();
        ModelMember leader = cluster.members.stream()
                .filter(ModelMember::isAnnounced)
                .findFirst()
                .orElseThrow();
        fault.accept(cluster.members.getFirst());
        assertThat(confirms(cluster)).isTrue();

        leader.kill();
        cluster.after(5_000, leader::start);
        return confirms(cluster);
    }

    private static ModelCluster started(long seed) {
        var cluster = new ModelCluster(seed, 3);
        submit(cluster);
        assertThat(confirms(cluster)).isTrue();
        return cluster;
    }

    private static void submit(ModelCluster cluster) {
        cluster.members.forEach(ModelMember::submit);
        cluster.after(1_000, () -> submit(cluster));
    }

    private static boolean confirms(ModelCluster cluster) {
        long since = cluster.now;
        return cluster.runUntil(() -> cluster.confirmedAtMillis > since + 5_000, TWO_MINUTES);
    }
}

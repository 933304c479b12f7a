package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.WorkerInfo;

class InvitationTest {
    private final List<Object> addressed = new ArrayList<>();
    private final WorkerEffects effects = (WorkerEffects) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerEffects.class},
            (_, _, arguments) -> addressed.add(arguments[0]));
    private final WorkerCore worker =
            new WorkerCore(new WorkerInfo("w", "m", "m:1", 1, 1, 0, 0, ""), List.of("given:1"), 0, effects);

    private boolean follows(String leader, long term) {
        worker.receive(new Message.Invite(leader, term, 1, new Order.Pulse(100, 1_000)), List.of(), 1);
        return addressed.contains(leader);
    }

    @Test
    void theLeaderOfAFormerLedgerIsNotFollowedForItsHigherTerm() {
        assertThat(follows("given:1", 1)).isTrue();
        assertThat(follows("former:1", 9)).isFalse();
    }

    @Test
    void aCoordinatorIsFollowedUnderTheNameInWhichItAnswersAndSoAreThoseThatItNames() {
        worker.receive(new Message.Coordinators("own-name:1", List.of("given:1", "added:1")), List.of(), 1);
        assertThat(follows("own-name:1", 1)).isTrue();
        assertThat(follows("added:1", 2)).isTrue();
    }
}

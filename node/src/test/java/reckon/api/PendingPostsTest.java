package reckon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PendingPostsTest {
    private final List<Runnable> started = new ArrayList<>();
    private final PendingPosts posts = new PendingPosts(started::add);
    private String input = "first";
    private final Route route = Route.post("/v1/runs", _ -> Optional.of(input));

    private Optional<?> post(Map<String, String> query) throws Exception {
        return posts.handle(route, new Request(List.of(), query, "{}", Caller.CLUSTER));
    }

    private void assertPending(Map<String, String> query) {
        assertThatThrownBy(() -> post(query)).isInstanceOf(TimeoutException.class);
    }

    @Test
    void anAnswerGoesOnlyToTheTicketThatAskedForIt() throws Exception {
        Map<String, String> early = Map.of("wait", "0", "ticket", "a");
        Map<String, String> late = Map.of("wait", "0", "ticket", "b");
        assertPending(early);
        assertPending(early);
        assertThat(started).hasSize(1);
        started.getLast().run();

        input = "corrected";
        assertPending(late);
        started.getLast().run();

        assertThat(post(late)).isEqualTo(Optional.of("corrected"));
        assertThat(post(early)).isEqualTo(Optional.of("first"));
    }

    @Test
    void anAnswerThatWasSentIsSentAgainWithoutTakingAPlace() throws Exception {
        PendingPosts atOnce = new PendingPosts(Runnable::run);
        for (String now : List.of("first", "corrected")) {
            input = now;
            for (int ticket = 0; ticket < 300; ticket++) {
                assertThat(atOnce.handle(
                                route, new Request(List.of(), Map.of("ticket", "t" + ticket), "{}", Caller.CLUSTER)))
                        .isEqualTo(Optional.of("first"));
            }
        }
    }

    @Test
    void aRequestBeyondTheLimitIsToldToWaitForRoom() {
        for (int ticket = 0; ticket < 256; ticket++) {
            assertPending(Map.of("wait", "0", "ticket", "t" + ticket));
        }
        assertThatThrownBy(() -> post(Map.of("wait", "0", "ticket", "more"))).isInstanceOf(QueueFullException.class);
    }

    @Test
    void pollingWithoutATicketSharesWorkButNeverGetsAKeptAnswer() {
        assertPending(Map.of("wait", "0"));
        assertPending(Map.of("wait", "0"));
        assertThat(started).hasSize(1);
        started.getLast().run();

        assertPending(Map.of("wait", "0"));
        assertThat(started).hasSize(2);
    }
}

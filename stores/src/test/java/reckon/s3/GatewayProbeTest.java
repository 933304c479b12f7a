package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

class GatewayProbeTest {
    private final GatewayProbe probe = new GatewayProbe(UrlConnectionHttpClient.create(), Duration.ofMinutes(1));

    @Test
    void aBusyGatewayLosesItsTurn() throws Exception {
        try (ServerSocket busy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                MockStore idle = new MockStore(_ -> MockStore.Answer.OK)) {
            URI inTurn = URI.create("http://127.0.0.1:" + busy.getLocalPort());
            assertThat(probe.quickest(List.of(idle.endpoint(), inTurn), 1)).isZero();
        }
    }
}

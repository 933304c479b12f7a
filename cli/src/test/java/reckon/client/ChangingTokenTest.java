package reckon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.ApiServer;
import reckon.api.Route;
import reckon.net.Address;
import reckon.net.Credentials;

class ChangingTokenTest {
    private static final List<Route> ROUTES = List.of(Route.get("/name", _ -> Optional.of(List.of("it"))));

    @TempDir
    Path folder;

    @Test
    void aClientGoesPastACoordinatorWithAnotherTokenAndIsRefusedIfAllHaveOne() throws IOException {
        Address behind = freeAddress();
        try (var _ = new ApiServer(behind, credentials("old"), ROUTES)) {
            Address changed = freeAddress();
            try (var _ = new ApiServer(changed, credentials("new"), ROUTES)) {
                List<Address> both = List.of(behind, changed);
                assertThat(new Client(both, credentials("new"), Duration.ofSeconds(20)).get("/name"))
                        .isPresent();
                assertThatThrownBy(() -> new Client(both, credentials("wrong"), Duration.ofSeconds(20)).get("/name"))
                        .hasMessage("the cluster's token is missing or wrong");
            }
        }
    }

    private Credentials credentials(String token) throws IOException {
        Path own = Files.createDirectories(folder.resolve(token));
        Files.writeString(own.resolve("token"), token);
        return new Credentials(own);
    }

    private static Address freeAddress() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address("127.0.0.1", free.getLocalPort());
        }
    }
}

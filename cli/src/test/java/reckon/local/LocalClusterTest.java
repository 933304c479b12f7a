package reckon.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void readsALayoutOfFormat1AndRefusesALaterFormat(@TempDir Path folder) throws IOException {
        LocalCluster cluster = new LocalCluster(folder);
        Files.writeString(folder.resolve("cluster.json"), """
                {"format": 1, "coordinators": ["127.0.0.1:12000"],
                 "size": {"workers": 2, "slots": 1, "worker_memory": "2g"}}""");
        assertThat(cluster.layout())
                .isEqualTo(new Layout(1, List.of("127.0.0.1:12000"), new Layout.Size(2, 1, "2g"), null));

        Files.writeString(folder.resolve("cluster.json"), "{\"format\": 2, \"nodes\": []}");
        assertThatThrownBy(cluster::layout).hasMessageContaining("cluster.json has format 2");
    }
}

package reckon.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocationsTest {
    @Test
    void anInputMayBeALinkToTheLake(@TempDir Path folder) throws IOException {
        Path lake = Files.createDirectory(folder.resolve("lake")).toRealPath();
        String link = Files.createSymbolicLink(folder.resolve("link"), lake).toString();
        assertThat(Locations.under(link, "file:" + lake + "/t/a.json")).isEqualTo("t/a.json");
        assertThat(Locations.under(link, link + "/t/a.json")).isEqualTo("t/a.json");
        assertThatThrownBy(() -> Locations.under(link, lake + "2/t/a.json")).hasMessageContaining("is not under");
    }
}

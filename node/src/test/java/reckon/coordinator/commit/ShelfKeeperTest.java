package reckon.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.work.Bundle;
import reckon.work.Keeping;
import reckon.work.Name;
import reckon.work.Scope;
import reckon.work.Shelf;

class ShelfKeeperTest {
    @Test
    void theLeaderHoldsEveryProjectsWorkToTheBound(@TempDir Path folder) {
        String warehouse = folder.resolve("warehouse").toString();
        Shelf shelf = Shelf.of(warehouse, Scope.of("north", "UTC"));
        Name name = shelf.name(shelf.scope());
        try (Bundle bundle = shelf.create(name, folder)) {
            bundle.add(name, new byte[10]);
            var _ = bundle.finish();
        }

        keepOnce(warehouse, Map.of());
        assertThat(shelf.index(name)).hasSize(1);
        keepOnce(warehouse, Map.of("RECKON_WORK_GIB", "0"));
        assertThat(shelf.index(name)).isEmpty();
    }

    @Test
    void aBoundThatIsNoNumberIsRefused() {
        assertThatThrownBy(() -> Keeping.from(Map.of("RECKON_WORK_HOURS", "3d")))
                .hasMessageContaining("RECKON_WORK_HOURS");
    }

    private static void keepOnce(String warehouse, Map<String, String> environment) {
        new ShelfKeeper(warehouse, Keeping.from(environment), () -> false).expire();
    }
}

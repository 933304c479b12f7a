package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.coordinator.member.Absence;
import reckon.input.catalog.Catalog;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Inspection;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.store.Store;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** A queued run is planned again at its turn. Its one file is too large for a fingerprint to cover. */
class PinnedInputTest {
    private static final String TEXT = "a\n" + "1\n".repeat(500_000);
    private static final String STALE = TEXT.substring(0, 100_000) + "2" + TEXT.substring(100_001);

    private final SortedMap<String, RemoteSite> machines = new TreeMap<>();

    @AutoClose
    private final LocalSite site = new LocalSite(Store::at);

    @TempDir
    Path folder;

    @Test
    void aSecondPlanPinsNoCopyThatTheFirstDidNot() throws IOException {
        write("holder", TEXT, 5_000);
        List<Source> first = plan(_ -> {});
        write("same-time", STALE, 5_000);
        write("older", STALE, 1_000);
        write("shorter", "a\n1\n", 1_000);
        write("unreadable", "\0".repeat(4096), 1_000);

        var pinned = new PinnedInput(first);
        List<Source> second = plan(pinned::narrow);
        assertThat(second).isEqualTo(first);
        pinned.requireUnchangedIn(second);
    }

    @Test
    void aPinnedCopyMayGoButNotChange() throws IOException {
        write("one", TEXT, 5_000);
        write("other", TEXT, 6_000);
        var pinned = new PinnedInput(plan(_ -> {}));

        write("other", STALE, 7_000);
        assertThatThrownBy(() -> pinned.requireUnchangedIn(plan(pinned::narrow)))
                .hasMessageContaining("a.csv has changed");
        machines.remove("other");
        pinned.requireUnchangedIn(plan(pinned::narrow));
    }

    /** Also under a new leader, which has never heard of that machine. */
    @Test
    void anAbsentHolderIsWaitedFor() throws IOException {
        write("holder", TEXT, 5_000);
        var pinned = new PinnedInput(plan(_ -> {}));
        assertThatThrownBy(() -> pinned.requireHoldersAmong(Set.of("late")))
                .hasMessageContaining("it is on holder")
                .matches(failure -> Absence.willPass((RuntimeException) failure));
    }

    private void write(String machine, String text, long millis) throws IOException {
        Path disk = Files.createDirectories(folder.resolve(machine));
        Files.setLastModifiedTime(Files.writeString(disk.resolve("a.csv"), text), FileTime.fromMillis(millis));
        machines.put(machine, new Machine(site, disk.toString()));
    }

    private List<Source> plan(Consumer<Catalog> narrowing) {
        try (Catalog catalog = Catalog.onMachines(machines, 1, site, "/night", "/warehouse")) {
            narrowing.accept(catalog);
            return List.of(catalog.pin(new SourceSpec.Files(Format.CSV, List.of("a.csv"), new TreeMap<>())));
        }
    }

    private record Machine(LocalSite site, String disk) implements RemoteSite {
        @Override
        public CompletableFuture<Optional<List<Survey>>> survey(List<SurveyRequest> requests) {
            return CompletableFuture.completedFuture(Optional.of(Lists.map(
                    requests, request -> site.survey(new SurveyRequest(disk, request.spec()).keptTo(request.only())))));
        }

        @Override
        public CompletableFuture<Optional<Sample>> sample(SampleRequest request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<List<Inspection.Found>>> inspect(Inspection inspection) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean sendsHeartbeats() {
            return true;
        }
    }
}

package reckon.coordinator.prepare;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.PipelineRequest;
import reckon.api.Readiness;
import reckon.coordinator.prepare.SourceFiles.State;
import reckon.input.store.Unreadable;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.planner.explain.PreparedLine;

/** What one look at a pipeline's input has found so far. Safe for any thread. */
final class Pass {
    private static final int MOST_NAMED = 100;

    private record Counted(State state, long bytes) {
        Counted or(Counted other) {
            return state.compareTo(other.state) >= 0 ? this : other;
        }
    }

    private final PipelineRequest request;
    private final Instant listed;
    private final List<Readiness.Problem> unreadable;
    private final List<SourceFiles> preparable = new CopyOnWriteArrayList<>();
    private final List<Readiness.Source> others = new CopyOnWriteArrayList<>();
    private final List<String> faults = new CopyOnWriteArrayList<>();

    Pass(PipelineRequest request, Instant listed, Collection<Unreadable> unreadable) {
        this.request = request;
        this.listed = listed;
        this.unreadable = unreadable.stream()
                .map(file -> new Readiness.Problem(file.path(), file.message()))
                .toList();
    }

    void add(SourceFiles files) {
        preparable.add(files);
    }

    void leaveOut(Source source, PreparedLine line) {
        others.add(new Readiness.Source(line.source(), source.files().size(), 0, line.whyNot()));
    }

    /** Each names its file. */
    void addFaults(List<String> more) {
        faults.addAll(more);
    }

    List<SourceFiles> preparable() {
        return List.copyOf(preparable);
    }

    Map<StableScan, Long> storedBytes() {
        Map<StableScan, Long> bytes = new HashMap<>();
        preparable.forEach(files -> bytes.merge(files.stable(), files.storedBytes(), Long::sum));
        return bytes;
    }

    Readiness readiness() {
        return readiness(null, false);
    }

    Readiness readiness(@Nullable String waitingFor, boolean isHeld) {
        Map<String, Counted> files = new HashMap<>();
        List<Readiness.Source> sources = new ArrayList<>();
        List<Readiness.Problem> problems = new ArrayList<>();
        for (SourceFiles each : preparable) {
            List<State> states = each.states();
            List<Source.PinnedFile> pinned = each.source.files();
            for (int file = 0; file < states.size(); file++) {
                files.merge(
                        pinned.get(file).path(),
                        new Counted(states.get(file), pinned.get(file).bytes()),
                        Counted::or);
            }
            sources.add(new Readiness.Source(
                    PreparedLine.of(each.source).source(),
                    states.size(),
                    Lists.filter(states, State::isPrepared).size(),
                    null));
            each.errors()
                    .forEach((file, error) ->
                            problems.add(new Readiness.Problem(pinned.get(file).path(), error)));
        }
        faults.forEach(fault -> problems.add(new Readiness.Problem("", fault)));
        return new Readiness(
                request.project(),
                request.file(),
                request.input(),
                listed.truncatedTo(ChronoUnit.SECONDS).toString(),
                Duration.between(listed, Instant.now()).toMillis() / 1000.0,
                files.size(),
                count(files, State.KEPT) + count(files, State.STORED),
                count(files, State.STORED),
                count(files, State.PENDING),
                count(files, State.ARRIVING),
                count(files, State.LARGE) + count(files, State.UNTRIED),
                count(files, State.WITHOUT_ROOM),
                count(files, State.FAILED),
                unreadable.size(),
                bytesOf(files.values().stream()),
                bytesOf(files.values().stream().filter(file -> file.state().isPrepared())),
                preparable.stream().mapToLong(SourceFiles::storedBytes).sum(),
                preparable.stream().mapToLong(SourceFiles::fetchedBytes).sum(),
                Lists.join(sources, others),
                problems.stream().distinct().limit(MOST_NAMED).toList(),
                unreadable.stream().limit(MOST_NAMED).toList(),
                waitingFor,
                isHeld);
    }

    private static int count(Map<String, Counted> files, State state) {
        return (int)
                files.values().stream().filter(file -> file.state() == state).count();
    }

    private static long bytesOf(Stream<Counted> files) {
        return files.mapToLong(Counted::bytes).sum();
    }
}

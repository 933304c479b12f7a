package reckon.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Mounts;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** The files that the tasks of a stage scan, and so the machines that they can run on. */
final class InputFiles {
    private final Stage stage;
    private final Optional<Source> source;
    private final List<PinnedFile> files;
    private final boolean getsReferences;

    InputFiles(StagePlan plan, Stage stage) {
        this.stage = stage;
        this.source = stage.source().stream().mapToObj(plan.sources()::get).findFirst();
        this.files = source.map(Source::files).orElse(List.of());
        this.getsReferences = !plan.referringEdgesOf(stage).isEmpty();
    }

    /** Judged by the first, since it decides only when they are asked for. Regrouped rows count too. */
    boolean areInBucket(RunSettings settings) {
        if (getsReferences && settings.refers() && settings.warehouse().startsWith("s3://")) {
            return true;
        }
        Mounts mounts = Mounts.of(settings.input());
        return source.stream()
                .flatMap(read -> read.spec().published()
                        ? Stream.of(settings.warehouse())
                        : files.stream().limit(1).map(file -> mounts.placeOf(file.path())))
                .anyMatch(place -> place.startsWith("s3://"));
    }

    /** The machines that hold all of a task's files, or null if every worker can read them. */
    @Nullable
    List<String> machines(int task) {
        List<PinnedFile> local = onDisks(task);
        if (local.isEmpty()) {
            return null;
        }
        List<String> common = new ArrayList<>(local.getFirst().holders());
        local.forEach(file -> common.retainAll(file.holders()));
        return common;
    }

    String whyUnreadable(int task, Predicate<String> isMachineAlive) {
        Optional<PinnedFile> gone = onDisks(task).stream()
                .filter(file -> file.holders().stream().noneMatch(isMachineAlive))
                .findFirst();
        return gone.map(PinnedFile::withoutHolder)
                .orElseGet(() -> "No live machine has all of the input files "
                        + onDisks(task).stream().map(PinnedFile::path).toList());
    }

    private List<PinnedFile> onDisks(int task) {
        if (stage.splits().isEmpty()) {
            return List.of();
        }
        return stage.splits().get(task).stream()
                .map(split -> files.get(split.file()))
                .filter(file -> !file.holders().isEmpty())
                .toList();
    }
}

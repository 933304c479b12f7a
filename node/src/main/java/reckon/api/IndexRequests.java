package reckon.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** What an operator can ask of the unique indexes. docs/api.md explains the fields. */
public final class IndexRequests {
    private IndexRequests() {}

    /**
     * @param pipeline its input is empty if none is at hand
     * @param run the only run to adopt. Without {@code from} and {@code skip}, the pipeline has that run's old input.
     */
    public record Adopt(
            PipelineRequest pipeline,
            @Nullable String index,
            @Nullable String run,
            @Nullable String from,
            boolean skip) {
        public Adopt {
            require(pipeline != null, "the request needs a `pipeline`");
            require(from == null || !skip, "give either --from or --skip");
            require(
                    run == null || from != null || skip || !pipeline.input().isEmpty(),
                    "--run needs that run's old --input, or --from or --skip");
        }
    }

    /** @param before the key of the oldest run that keeps its claims */
    public record Forget(List<String> runs, @Nullable String before, boolean all) {
        public Forget {
            runs = Objects.requireNonNullElse(runs, List.of());
            require(
                    Stream.of(!runs.isEmpty(), before != null, all)
                                    .filter(given -> given)
                                    .count()
                            == 1,
                    "give one of --run, --before and --all");
        }
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new ReckonException(ReckonException.Kind.USAGE, complaint);
        }
    }
}

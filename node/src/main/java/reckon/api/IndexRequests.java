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
     * @param pipeline its input is the named run's old one, or empty
     * @param runs keys or patterns. Without any, nothing changes.
     * @param run one more of those
     * @param unverified whether to go on although a record that would prove the old input is gone
     * @param forKeys patterns of the pipeline's own keys, for which alone a skip holds
     */
    public record Adopt(
            PipelineRequest pipeline,
            @Nullable String index,
            List<String> runs,
            @Nullable String run,
            @Nullable String from,
            boolean skip,
            boolean unverified,
            List<String> forKeys) {
        public Adopt {
            runs = Objects.requireNonNullElse(runs, List.of());
            forKeys = Objects.requireNonNullElse(forKeys, List.of());
            require(skip || forKeys.isEmpty(), "--for goes with --skip");
            require(forKeys.stream().allMatch(Objects::nonNull), "`for_keys` takes patterns of keys");
            require(pipeline != null, "the request needs a `pipeline`");
            require(from == null || !skip, "give either --from or --skip");
            require(
                    run != null || !runs.isEmpty() || (from == null && !skip),
                    "name the runs with --run KEY or --run PATTERN. Without --from and --skip, the command lists them.");
        }

        public List<String> names() {
            return Stream.concat(runs.stream(), Stream.ofNullable(run)).toList();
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

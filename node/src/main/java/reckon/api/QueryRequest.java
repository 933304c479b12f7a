package reckon.api;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** A SELECT to answer. Only {@code sql} must be given, and the fields are those of {@link PipelineRequest}. */
public record QueryRequest(
        String sql,
        @Nullable String input,
        @Nullable SortedMap<String, String> mounts,
        @Nullable SortedMap<String, String> variables,
        @Nullable String timeZone,
        @Nullable String priority,
        @Nullable String project) {
    public QueryRequest {
        if (sql == null) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the request needs `sql`");
        }
    }
}

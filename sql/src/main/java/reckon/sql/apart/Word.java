package reckon.sql.apart;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.UniqueIndex;
import reckon.plan.index.IndexHistory;

/** What a binding process and its parent say. After a job the process asks questions, and ends with an outcome. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Word {
    enum Wanted {
        PIPELINE,
        INDEX,
        SOURCES
    }

    /**
     * @param name of the file, or of the index if only that is wanted
     */
    record Job(
            String name,
            Wanted wanted,
            String sql,
            Map<String, String> variables,
            Instant admitted,
            String timeZone,
            IndexHistory.Waivers waivers,
            boolean buildsClaims,
            boolean isRepeat,
            Allowance allowance)
            implements Word {}

    /** Needs no answer. */
    record Reached(int line) implements Word {}

    record Foresee(List<SourceSpec> specs) implements Word {}

    record Foreseen() implements Word {}

    record Pin(SourceSpec spec) implements Word {}

    record Pinned(Source source) implements Word {}

    record Recall(String index) implements Word {}

    record Recalled(IndexHistory history) implements Word {}

    /** @param sources the pipeline's, which it lacks, by the order in which they were pinned */
    record Bound(Pipeline pipeline, List<Integer> sources) implements Word {}

    record Named(List<SourceSpec> specs) implements Word {}

    record BoundIndex(@Nullable UniqueIndex index) implements Word {}

    /**
     * An answer or an outcome.
     *
     * @param cause the number of the parent's failure that it comes of, or -1
     */
    record Failed(ReckonException.Kind kind, String message, int cause) implements Word {
        /** A quotation may have been cut within a character, which could not be sent. */
        public Failed {
            message = new String(message.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
        }
    }

    /** A bug of the binder. */
    record Crashed(String trace) implements Word {}

    default byte[] encode() {
        return Json.BINARY.writeValueAsBytes(this);
    }

    static Word decode(byte[] bytes) {
        return Json.BINARY.readValue(bytes, Word.class);
    }
}

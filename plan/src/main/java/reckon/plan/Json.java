package reckon.plan;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TSFBuilder;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * The one way in which records become bytes. A sealed interface needs {@code @JsonTypeInfo(use = SIMPLE_NAME)} and
 * nothing more. Only record components are written, never derived values.
 */
public final class Json {
    /** The deepest plan that the binder accepts needs about 800 levels, and Jackson's default is 500. */
    private static final int DEPTH = 2_000;

    /** For files that people read. */
    public static final ObjectMapper TEXT = configure(JsonMapper.builder(deep(JsonFactory.builder())));
    /** For messages and log entries. */
    public static final ObjectMapper BINARY = configure(SmileMapper.builder(deep(SmileFactory.builder())));

    private Json() {}

    private static <F extends TokenStreamFactory> F deep(TSFBuilder<F, ?> builder) {
        return builder.streamReadConstraints(
                        StreamReadConstraints.builder().maxNestingDepth(DEPTH).build())
                .streamWriteConstraints(
                        StreamWriteConstraints.builder().maxNestingDepth(DEPTH).build())
                .build();
    }

    private static ObjectMapper configure(MapperBuilder<?, ?> builder) {
        return builder.changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
                .build();
    }
}

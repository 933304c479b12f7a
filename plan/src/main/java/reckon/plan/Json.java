package reckon.plan;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * The one way in which records become bytes. A sealed interface needs {@code @JsonTypeInfo(use = SIMPLE_NAME)} and
 * nothing more. Only record components are written, never derived values.
 */
public final class Json {
    /** For files that people read. */
    public static final ObjectMapper TEXT = configure(JsonMapper.builder());
    /** For messages and log entries. */
    public static final ObjectMapper BINARY = configure(SmileMapper.builder());

    private Json() {}

    private static ObjectMapper configure(MapperBuilder<?, ?> builder) {
        return builder.changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
                .build();
    }
}

package reckon.plan;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TSFBuilder;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * The one way in which records become bytes. A sealed interface needs {@code @JsonTypeInfo(use = SIMPLE_NAME)} and
 * nothing more. Only record components are written, never derived values.
 */
public final class Json {
    /** The deepest plan that the binder accepts needs about 800 levels, and Jackson's default is 500. */
    private static final int DEPTH = 2_000;

    /** For files that people read. */
    public static final ObjectMapper TEXT = configure(textBuilder());
    /** For messages and log entries. */
    public static final ObjectMapper BINARY = configure(
            SmileMapper.builder(deep(SmileFactory.builder().disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT))));

    private Json() {}

    /** For a mapper of other settings that can read whatever these can. */
    public static JsonMapper.Builder textBuilder() {
        return JsonMapper.builder(deep(JsonFactory.builder()));
    }

    /** Whatever can be written must be readable, and users' texts are values and names of any length and hash. */
    private static <F extends TokenStreamFactory> F deep(TSFBuilder<F, ?> builder) {
        return builder.disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(DEPTH)
                        .maxNameLength(Integer.MAX_VALUE)
                        .maxStringLength(Integer.MAX_VALUE)
                        .build())
                .streamWriteConstraints(
                        StreamWriteConstraints.builder().maxNestingDepth(DEPTH).build())
                .build();
    }

    /** Builds the binary codecs of a type and of all that it can hold, which would otherwise delay its first use. */
    public static void prepare(Type type) {
        prepare(type, new HashSet<>());
    }

    private static void prepare(Type type, Set<Type> seen) {
        if (type instanceof ParameterizedType generic) {
            Stream.of(generic.getActualTypeArguments()).forEach(argument -> prepare(argument, seen));
        } else if (type instanceof Class<?> plain && (plain.isRecord() || plain.isSealed()) && seen.add(plain)) {
            BINARY.readerFor(plain);
            BINARY.writerFor(plain);
            if (plain.isSealed()) {
                Stream.of(plain.getPermittedSubclasses()).forEach(subclass -> prepare(subclass, seen));
            } else {
                Stream.of(plain.getRecordComponents()).forEach(part -> prepare(part.getGenericType(), seen));
            }
        }
    }

    private static ObjectMapper configure(MapperBuilder<?, ?> builder) {
        return builder.changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
                .addModule(new SimpleModule().setDeserializerModifier(new DirectConstructors()))
                .build();
    }
}

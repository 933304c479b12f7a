package reckon.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import reckon.plan.ExpectedFile;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.util.StdConverter;

/**
 * The API's JSON: names in snake case, and absent values left out. What would have to be guessed is refused: a misspelt
 * or repeated field, a null in a list or map, a count that is no integer, and a switch that is neither true nor false.
 */
public final class ApiJson {
    public static final ObjectMapper MAPPER = Json.textBuilder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .changeDefaultNullHandling(nulls -> nulls.withContentNulls(Nulls.FAIL))
            .withCoercionConfigDefaults(coercion -> coercion.setAcceptBlankAsEmpty(true)
                    .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
            .addMixIn(PipelineRequest.class, Submitted.class)
            .build();

    /** A stored request has an empty list for none. One that is sent must not, since a list can come up empty. */
    interface Submitted {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonDeserialize(converter = SomeFiles.class)
        List<ExpectedFile> expect();
    }

    static final class SomeFiles extends StdConverter<List<ExpectedFile>, List<ExpectedFile>> {
        @Override
        public List<ExpectedFile> convert(List<ExpectedFile> files) {
            if (files.isEmpty()) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "`expect` lists no file, so it would check nothing. List the files, or leave the field out.");
            }
            return files;
        }
    }

    private ApiJson() {}
}

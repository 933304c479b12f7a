package reckon.client;

import java.io.StringWriter;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.plan.ExpectedFile;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@link ApiJson} for what a run's client sends and gets, without the tenth of a second that a mapper takes to start. Any
 * other value is handed to the mapper.
 */
public final class QuickJson {
    private static final JsonFactory TOKENS = new JsonFactory();
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private QuickJson() {}

    public static JsonNode read(byte[] text) {
        try (JsonParser parser = TOKENS.createParser(ObjectReadContext.empty(), text)) {
            return parser.nextToken() == null ? NODES.missingNode() : read(parser);
        }
    }

    private static JsonNode read(JsonParser parser) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = NODES.objectNode();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    object.set(name, read(parser));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(read(parser));
                }
                yield array;
            }
            case VALUE_STRING -> NODES.stringNode(parser.getString());
            case VALUE_NUMBER_INT ->
                switch (parser.getNumberType()) {
                    case INT -> NODES.numberNode(parser.getIntValue());
                    case LONG -> NODES.numberNode(parser.getLongValue());
                    default -> NODES.numberNode(parser.getBigIntegerValue());
                };
            // The parser's own way takes 30 ms to link.
            case VALUE_NUMBER_FLOAT -> NODES.numberNode(Double.parseDouble(parser.getString()));
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            default -> NODES.nullNode();
        };
    }

    public static String write(Object value) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = TOKENS.createGenerator(ObjectWriteContext.empty(), text)) {
            write(json, value);
        }
        return text.toString();
    }

    private static void write(JsonGenerator json, Object value) {
        if (value instanceof String text) {
            json.writeString(text);
        } else if (value instanceof Boolean || value instanceof Integer || value instanceof Long) {
            json.writeRawValue(value.toString());
        } else if (value instanceof PipelineRequest
                || value instanceof ExpectedFile
                || value instanceof ClusterView
                || value instanceof ClusterView.Node) {
            writeFields(json, value);
        } else if (value instanceof ObjectNode object) {
            writeObject(json, object.properties());
        } else if (value instanceof Map<?, ?> map) {
            writeObject(json, map.entrySet());
        } else if (value instanceof List<?> || value instanceof ArrayNode) {
            json.writeStartArray();
            ((Iterable<?>) value).forEach(element -> write(json, element));
            json.writeEndArray();
        } else if (value instanceof JsonNode text && text.isString()) {
            json.writeString(text.stringValue());
        } else if (value instanceof JsonNode scalar && (scalar.isNumber() || scalar.isBoolean())) {
            json.writeRawValue(scalar.asString());
        } else if (value instanceof NullNode) {
            json.writeNull();
        } else {
            json.writeRawValue(ApiJson.MAPPER.writeValueAsString(value));
        }
    }

    private static void writeObject(JsonGenerator json, Iterable<? extends Map.Entry<?, ?>> members) {
        json.writeStartObject();
        for (Map.Entry<?, ?> member : members) {
            if (member.getValue() != null) {
                write(json.writeName(member.getKey().toString()), member.getValue());
            }
        }
        json.writeEndObject();
    }

    /** A request's lists are empty unless they are given. */
    private static void writeFields(JsonGenerator json, Object record) {
        json.writeStartObject();
        for (RecordComponent field : record.getClass().getRecordComponents()) {
            Object value = valueOf(field, record);
            if (value != null && !List.of().equals(value)) {
                write(json.writeName(snakeCase(field.getName())), value);
            }
        }
        json.writeEndObject();
    }

    private static @Nullable Object valueOf(RecordComponent field, Object record) {
        try {
            return field.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String snakeCase(String name) {
        StringBuilder snake = new StringBuilder();
        for (int i = 0; i < name.length(); i++) {
            char letter = name.charAt(i);
            snake.append(Character.isUpperCase(letter) ? "_" : "").append(Character.toLowerCase(letter));
        }
        return snake.toString();
    }
}

package reckon.api;

import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Says what is wrong with a request in the terms of JSON. The mapper names Java's classes, and often no field. */
final class JsonMistakes {
    private JsonMistakes() {}

    static String describe(JacksonException failure) {
        String field = failure.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getPropertyName(), String.valueOf(step.getIndex())))
                .collect(Collectors.joining(".", "`", "`"));
        return switch (failure) {
            case UnexpectedEndOfInputException _ -> "it ends too soon";
            case UnrecognizedPropertyException _ -> "this request has no field " + field;
            case InvalidNullException _ -> field + " cannot be null";
            case MismatchedInputException _ when failure.getPath().isEmpty() -> "it must be one object";
            case MismatchedInputException wrong
            when wrong.getTargetType() != null -> field + " must be " + kindOf(wrong.getTargetType());
            default -> failure.getOriginalMessage();
        };
    }

    private static String kindOf(Class<?> type) {
        return switch (type.getSimpleName()) {
            case "String" -> "a text";
            case "Boolean", "boolean" -> "true or false";
            case "Integer", "int", "Long", "long" -> "a whole number";
            case "Double", "double" -> "a number";
            default -> Collection.class.isAssignableFrom(type) ? "a list" : "an object";
        };
    }
}

package reckon.coordinator;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Fills any record with texts and numbers that have broken a codec, or could. */
final class Hostile {
    private static final List<String> PIECES = List.of(
            "a", "\0", "é", "€", "👍", "\"", "\\", "\n", "%s", "/", "\uFFFD", "\uFFFF", "\u2028", "@type", "Aa", "BB");
    private static final List<String> HALVES = List.of("\uD83D", "\uDC4D");
    /** Around Smile's short forms and buffers, the cut of an error, and Jackson's limit for names. */
    private static final int[] LENGTHS = {0, 1, 2, 3, 5, 32, 57, 64, 65, 2_000, 4_000, 8_000, 50_001};

    private static final long[] NUMBERS = {0, 1, -1, Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE};

    private final Random random;
    private final boolean withHalves;
    private final Map<String, Object> given = new HashMap<>();

    Hostile(Random random, boolean withHalves) {
        this.random = random;
        this.withHalves = withHalves;
    }

    static List<Class<?>> recordsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(kind -> recordsOf(kind).stream())
                        .toList()
                : List.of(type);
    }

    /** Every component of this name gets the value. */
    Hostile given(String name, Object value) {
        given.put(name, value);
        return this;
    }

    <T> T draw(Class<T> type) {
        return type.cast(valueOf(type));
    }

    String text() {
        int length = LENGTHS[random.nextInt(random.nextInt(8) == 0 ? LENGTHS.length : 9)];
        return oneOf(withHalves && random.nextInt(4) == 0 ? HALVES : PIECES).repeat(random.nextInt(2))
                + oneOf(PIECES).repeat(length);
    }

    private <T> T oneOf(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private Object valueOf(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type[] held = generic.getActualTypeArguments();
            List<Object> values = Stream.generate(() -> valueOf(held[held.length - 1]))
                    .limit(random.nextInt(3))
                    .toList();
            if (held.length == 1) {
                return Set.class.isAssignableFrom((Class<?>) generic.getRawType()) ? new TreeSet<>(values) : values;
            }
            SortedMap<Object, Object> map = new TreeMap<>();
            values.forEach(value -> map.put(valueOf(held[0]), value));
            return map;
        }
        Class<?> plain = (Class<?>) type;
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        return switch (plain.getSimpleName()) {
            case "String" -> text();
            case "long", "Long" -> number;
            case "int", "Integer" -> (int) number;
            case "double", "Double" -> (double) number;
            case "boolean", "Boolean" -> random.nextBoolean();
            case "byte[]" -> text().getBytes(StandardCharsets.UTF_16);
            default -> plain.isEnum() ? oneOf(List.of(plain.getEnumConstants())) : recordOf(oneOf(recordsOf(plain)));
        };
    }

    private Object recordOf(Class<?> type) {
        List<Object> values = new ArrayList<>();
        for (RecordComponent part : type.getRecordComponents()) {
            values.add(given.containsKey(part.getName()) ? given.get(part.getName()) : valueOf(part.getGenericType()));
        }
        try {
            Constructor<?> canonical = type.getDeclaredConstructor(Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            return canonical.newInstance(values.toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot make a " + type, e);
        }
    }
}

package reckon.work;

import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Format;

/** Hashes values so that no two differ only in where one ends: each has its kind before it, and its length. */
final class NameEncoder {
    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            List<Method> accessors = Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
            accessors.forEach(accessor -> accessor.setAccessible(true));
            return accessors;
        }
    };

    /** A night has names for every file, and the names of their classes would be a quarter of what is hashed. */
    private static final ClassValue<byte[]> CLASS_HASHES = new ClassValue<>() {
        @Override
        protected byte[] computeValue(Class<?> type) {
            return Arrays.copyOf(DigestUtils.sha256(type.getName()), 2 * Long.BYTES);
        }
    };

    private final MessageDigest digest = DigestUtils.getSha256Digest();
    private final ByteBuffer pending = ByteBuffer.allocate(512);
    private final Map<Integer, Integer> columns = new HashMap<>();
    private final UnaryOperator<Object> standIn;

    NameEncoder(UnaryOperator<Object> standIn) {
        this.standIn = standIn;
    }

    void add(@Nullable Object given) {
        Object value = given instanceof Record ? standIn.apply(given) : given;
        switch (value) {
            case null -> put('0', 0);
            case String text -> putText(text);
            case Boolean flag -> put('b', flag ? 1 : 0);
            case Integer number -> put('i', number);
            case Long number -> put('l', number);
            case Byte number -> put('y', number);
            case Character character -> put('h', character);
            case Double number -> put('d', Double.doubleToRawLongBits(number));
            case Enum<?> constant -> {
                put('e', 0);
                putText(constant.name());
            }
            case Format format -> {
                put('f', 0);
                putText(format.name());
            }
            case Column column -> {
                columns.putIfAbsent(column.id(), columns.size());
                put('c', columns.getOrDefault(column.id(), 0));
                add(column.name());
                add(column.type());
            }
            case Record record -> addRecord(record);
            case List<?> list -> addAll('[', list);
            case SortedSet<?> set -> addAll('<', set);
            case Optional<?> optional -> addAll('?', optional.stream().toList());
            case SortedMap<?, ?> map -> {
                addAll('{', map.keySet());
                addAll('}', map.values());
            }
            case Object array
            when array.getClass().isArray() ->
                addAll(
                        'a',
                        IntStream.range(0, Array.getLength(array))
                                .mapToObj(i -> Array.get(array, i))
                                .toList());
            default -> throw new IllegalArgumentException("A name cannot have a " + value.getClass());
        }
    }

    private void addRecord(Record record) {
        putBytes('r', CLASS_HASHES.get(record.getClass()));
        for (Method accessor : ACCESSORS.get(record.getClass())) {
            try {
                add(accessor.invoke(record));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private void addAll(char kind, Collection<?> values) {
        put(kind, values.size());
        values.forEach(this::add);
    }

    /** By its chars unless it is Latin-1, since an encoder would make one question mark of all lone surrogates. */
    private void putText(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        if (new String(bytes, StandardCharsets.ISO_8859_1).equals(text)) {
            putBytes('s', bytes);
            return;
        }
        put('t', text.length());
        for (int i = 0; i < text.length(); i++) {
            roomFor(Character.BYTES).putChar(text.charAt(i));
        }
    }

    private void putBytes(char kind, byte[] bytes) {
        put(kind, bytes.length);
        if (roomFor(bytes.length).remaining() < bytes.length) {
            digest.update(bytes);
        } else {
            pending.put(bytes);
        }
    }

    private void put(char kind, long number) {
        roomFor(1 + Long.BYTES).put((byte) kind).putLong(number);
    }

    private ByteBuffer roomFor(int bytes) {
        if (pending.remaining() < bytes) {
            digest.update(pending.flip());
            pending.clear();
        }
        return pending;
    }

    String hash() {
        digest.update(pending.flip());
        return HexFormat.of().formatHex(digest.digest());
    }
}

package reckon.work;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    /** @param hash stands for the name of its class, which would be a quarter of what is hashed */
    private record Shape(long hash, List<MethodHandle> accessors) {}

    /** A digest that has taken a scope, and is only copied. */
    private record Begun(Object scope, MessageDigest digest) {}

    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return new Shape(
                    ByteBuffer.wrap(DigestUtils.sha256(type.getName())).getLong(),
                    Stream.of(type.getRecordComponents())
                            .map(NameEncoder::accessorOf)
                            .toList());
        }
    };

    /** A kind, and a number in groups of seven bits. */
    private static final int MOST_HEAD_BYTES = 11;

    /** A night has names for every file, all in one scope. */
    private static volatile @Nullable Begun lastBegun;

    private final MessageDigest digest;
    private final byte[] pending = new byte[320];
    private int length;
    private final Map<Integer, Integer> columns = new HashMap<>();
    private final UnaryOperator<Object> standIn;

    NameEncoder(Scope scope, UnaryOperator<Object> standIn) {
        this(digestAfter(standIn.apply(scope)), standIn);
    }

    private NameEncoder(MessageDigest digest, UnaryOperator<Object> standIn) {
        this.digest = digest;
        this.standIn = standIn;
    }

    private static MessageDigest digestAfter(Object scope) {
        Begun begun = lastBegun;
        if (begun == null || !Objects.equals(begun.scope, scope)) {
            var encoder = new NameEncoder(DigestUtils.getSha256Digest(), UnaryOperator.identity());
            encoder.add(scope);
            encoder.flush();
            begun = new Begun(scope, encoder.digest);
            lastBegun = begun;
        }
        try {
            return (MessageDigest) begun.digest.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle accessorOf(RecordComponent component) {
        try {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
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
                put('{', map.size());
                map.forEach((key, element) -> {
                    add(key);
                    add(element);
                });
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
        Shape shape = SHAPES.get(record.getClass());
        put('r', shape.hash);
        for (int i = 0; i < shape.accessors.size(); i++) {
            add(componentOf(record, shape.accessors.get(i)));
        }
    }

    private static @Nullable Object componentOf(Object record, MethodHandle accessor) {
        try {
            return (Object) accessor.invokeExact(record);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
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
            put('h', text.charAt(i));
        }
    }

    private void putBytes(char kind, byte[] bytes) {
        put(kind, bytes.length);
        if (pending.length - length < bytes.length) {
            flush();
            digest.update(bytes);
        } else {
            System.arraycopy(bytes, 0, pending, length, bytes.length);
            length += bytes.length;
        }
    }

    private void put(char kind, long number) {
        if (pending.length - length < MOST_HEAD_BYTES) {
            flush();
        }
        pending[length++] = (byte) kind;
        long rest = number;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            pending[length++] = (byte) (rest | 0x80);
        }
        pending[length++] = (byte) rest;
    }

    private void flush() {
        digest.update(pending, 0, length);
        length = 0;
    }

    String hash() {
        flush();
        return HexFormat.of().formatHex(digest.digest());
    }
}

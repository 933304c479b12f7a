package reckon.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link Message}: its values in the order of their declaration, without names. It is derived from
 * the records, so a new message needs nothing here. Only nodes with the same {@link #FORMAT} understand each other.
 */
public final class Packing {
    /** How the values of one type, other than null, are written and read. */
    private record Form(BiConsumer<PackedOutput, Object> writer, Function<PackedInput, Object> reader) {
        static <T> Form of(Class<T> type, BiConsumer<PackedOutput, T> writer, Function<PackedInput, Object> reader) {
            return new Form((out, value) -> writer.accept(out, type.cast(value)), reader);
        }

        void write(PackedOutput out, @Nullable Object value) {
            out.number(value == null ? 0 : 1);
            if (value != null) {
                writer.accept(out, value);
            }
        }

        @Nullable
        Object read(PackedInput in) {
            return in.number() == 0 ? null : reader.apply(in);
        }
    }

    private record Field(MethodHandle getter, Form form, boolean primitive) {}

    private static final Packing MESSAGES = new Packing();

    /** Changes with the name, the type or the place of anything in any message. */
    public static final int FORMAT = MESSAGES.names.hashCode();

    private final Map<Type, Form> forms = new HashMap<>(Map.of(
            boolean.class, Form.of(Boolean.class, (out, value) -> out.number(value ? 1 : 0), in -> in.number() != 0),
            int.class, Form.of(Integer.class, (out, value) -> out.number(value), PackedInput::smallNumber),
            long.class, Form.of(Long.class, PackedOutput::number, PackedInput::number),
            byte[].class, Form.of(byte[].class, PackedOutput::bytes, PackedInput::bytes),
            int[].class, Form.of(int[].class, PackedOutput::ints, PackedInput::ints),
            long[].class, Form.of(long[].class, PackedOutput::longs, PackedInput::longs),
            String.class,
                    Form.of(
                            String.class,
                            (out, value) -> out.bytes(value.getBytes(UTF_8)),
                            in -> new String(in.bytes(), UTF_8))));
    private final List<String> names = new ArrayList<>();
    private final Form root = formOf(Message.class);

    private Packing() {}

    public static byte[] pack(Message message) {
        var out = new PackedOutput();
        MESSAGES.root.writer().accept(out, message);
        return out.take();
    }

    public static Message unpack(byte[] bytes) {
        var in = new PackedInput(bytes);
        var message = (Message) MESSAGES.root.reader().apply(in);
        in.expectEnd();
        return message;
    }

    private Form formOf(Type type) {
        names.add(type.getTypeName());
        Form form = forms.get(type);
        if (form == null) {
            // For a type that holds itself.
            forms.put(
                    type,
                    new Form(
                            (out, value) -> known(type).writer().accept(out, value),
                            in -> known(type).reader().apply(in)));
            form = derive(type);
            forms.put(type, form);
        }
        return form;
    }

    private Form known(Type type) {
        return Objects.requireNonNull(forms.get(type));
    }

    private Form derive(Type type) {
        return switch (type) {
            case ParameterizedType list
            when list.getRawType() == List.class -> ofList(formOf(list.getActualTypeArguments()[0]));
            case ParameterizedType map
            when map.getRawType() == SortedMap.class ->
                ofMap(formOf(map.getActualTypeArguments()[0]), formOf(map.getActualTypeArguments()[1]));
            case Class<?> plain when plain.isEnum() -> ofEnum(List.of((Object[]) plain.getEnumConstants()));
            case Class<?> plain when plain.isRecord() -> ofRecord(plain);
            case Class<?> plain
            when plain.isSealed() -> ofChoice(recordsOf(plain).toList());
            case Class<?> plain
            when plain == Integer.class || plain == Long.class ->
                known(MethodType.methodType(plain).unwrap().returnType());
            default -> throw new IllegalArgumentException("Packing has no form for " + type);
        };
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(Packing::recordsOf) : Stream.of(type);
    }

    private static Form ofList(Form element) {
        return new Form(
                (out, value) -> {
                    List<?> list = (List<?>) value;
                    out.number(list.size());
                    for (Object each : list) {
                        element.write(out, each);
                    }
                },
                in -> {
                    @Nullable Object[] items = new Object[in.count()];
                    for (int i = 0; i < items.length; i++) {
                        items[i] = element.read(in);
                    }
                    return Arrays.asList(items);
                });
    }

    private static Form ofMap(Form keys, Form values) {
        return new Form(
                (out, value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    out.number(map.size());
                    map.forEach((key, item) -> {
                        keys.writer().accept(out, key);
                        values.write(out, item);
                    });
                },
                in -> {
                    Map<Object, @Nullable Object> map = new TreeMap<>();
                    for (int left = in.count(); left > 0; left--) {
                        map.put(keys.reader().apply(in), values.read(in));
                    }
                    return map;
                });
    }

    private Form ofEnum(List<Object> constants) {
        names.add(constants.toString());
        return new Form((out, value) -> out.number(constants.indexOf(value)), in -> constants.get(in.smallNumber()));
    }

    private Form ofChoice(List<Class<?>> records) {
        List<Form> choices = records.stream().map(this::formOf).toList();
        return new Form(
                (out, value) -> {
                    int choice = records.indexOf(value.getClass());
                    out.number(choice);
                    choices.get(choice).writer().accept(out, value);
                },
                in -> choices.get(in.smallNumber()).reader().apply(in));
    }

    private Form ofRecord(Class<?> type) {
        RecordComponent[] parts = type.getRecordComponents();
        Field[] fields = new Field[parts.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.publicLookup();
            for (int i = 0; i < parts.length; i++) {
                names.add(parts[i].getName());
                fields[i] = new Field(
                        lookup.unreflect(parts[i].getAccessor()).asType(MethodType.genericMethodType(1)),
                        formOf(parts[i].getGenericType()),
                        parts[i].getType().isPrimitive());
            }
            MethodHandle maker = lookup.unreflectConstructor(type.getConstructor(
                            Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new)))
                    .asType(MethodType.genericMethodType(parts.length))
                    .asSpreader(Object[].class, parts.length)
                    .asType(MethodType.genericMethodType(1));
            return new Form((out, value) -> write(fields, out, value), in -> call(maker, read(fields, in)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("Packing cannot reach " + type, e);
        }
    }

    private static void write(Field[] fields, PackedOutput out, Object record) {
        for (Field field : fields) {
            Object value = call(field.getter(), record);
            if (field.primitive()) {
                field.form().writer().accept(out, value);
            } else {
                field.form().write(out, value);
            }
        }
    }

    private static @Nullable Object[] read(Field[] fields, PackedInput in) {
        @Nullable Object[] values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            Form form = fields[i].form();
            values[i] = fields[i].primitive() ? form.reader().apply(in) : form.read(in);
        }
        return values;
    }

    private static Object call(MethodHandle method, Object argument) {
        try {
            return (Object) method.invokeExact(argument);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}

package reckon.input.avro;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.Decoder;
import reckon.input.format.Layout;
import reckon.parquet.LegacyCalendar;
import reckon.plan.Lists;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;

/** Decodes one value, and adds it to a column whose type may be wider than the file's. */
interface ValueReader {
    void read(Decoder in) throws IOException;

    static ValueReader skipping(Schema schema) {
        return switch (schema.getType()) {
            case STRING, BYTES -> Decoder::skipBytes;
            case INT, LONG, ENUM -> Decoder::readLong;
            case NULL -> _ -> {};
            case DOUBLE -> Decoder::readDouble;
            case UNION -> {
                ValueReader[] branches =
                        schema.getTypes().stream().map(ValueReader::skipping).toArray(ValueReader[]::new);
                yield in -> branches[in.readIndex()].read(in);
            }
            default -> in -> GenericDatumReader.skip(schema, in);
        };
    }

    static ValueReader inTurn(List<ValueReader> readers) {
        ValueReader[] all = readers.toArray(ValueReader[]::new);
        return in -> {
            for (ValueReader each : all) {
                each.read(in);
            }
        };
    }

    static ValueReader of(Schema schema, Values target, LegacyCalendar calendar) {
        if (AvroTypes.of(schema).isEmpty()) {
            return _ -> {
                throw target.refusal(
                        "has a type that SQL lacks: a union of unlike types, or a record that is empty or holds"
                                + " itself. Leave it out of the pipeline, as with SELECT * EXCLUDE");
            };
        }
        Kind kind = target.type.kind();
        return switch (schema.getType()) {
            case NULL -> _ -> target.addNull();
            case UNION -> {
                ValueReader[] branches = schema.getTypes().stream()
                        .map(each -> branch(each, schema, target, calendar))
                        .toArray(ValueReader[]::new);
                yield in -> branches[in.readIndex()].read(in);
            }
            case RECORD -> kind == Kind.STRUCT ? struct(schema, target, calendar) : unlike(schema, target);
            case ARRAY -> kind == Kind.LIST ? list(schema, target, calendar) : unlike(schema, target);
            case MAP -> kind == Kind.MAP ? map(schema, target, calendar) : unlike(schema, target);
            default -> Scalars.of(schema, target, calendar).orElseGet(() -> unlike(schema, target));
        };
    }

    private static ValueReader branch(Schema branch, Schema union, Values target, LegacyCalendar calendar) {
        return AvroTypes.twinOf(branch, union)
                .<ValueReader>map(twin -> _ -> {
                    throw target.refusal("has a union in which " + branch.getFullName() + " and " + twin.getFullName()
                            + " could be read as the same value. Have the sender give each a field of its own,"
                            + " or leave the column out of the pipeline, as with SELECT * EXCLUDE");
                })
                .orElseGet(() -> of(branch, target, calendar));
    }

    private static ValueReader unlike(Schema schema, Values target) {
        return _ -> {
            throw target.refusal("has a value of type " + AvroTypes.of(schema).orElseThrow()
                    + " where other files have " + target.type + ". Read such files apart, and cast them");
        };
    }

    /** A field that only other files have is NULL. */
    private static ValueReader struct(Schema schema, Values target, LegacyCalendar calendar) {
        List<String> keys = Lists.map(Types.fieldNames(target.type), Layout::keyOf);
        Layout.checkDistinct(Lists.map(schema.getFields(), Schema.Field::name), "its record " + schema.getName());
        List<Values> absent = new ArrayList<>(target.children);
        List<ValueReader> steps = new ArrayList<>();
        for (Schema.Field field : schema.getFields()) {
            int place = keys.indexOf(Layout.keyOf(field.name()));
            if (place < 0) {
                return unlike(schema, target);
            }
            absent.remove(target.children.get(place));
            steps.add(of(field.schema(), target.children.get(place), calendar));
        }
        absent.forEach(field -> steps.add(_ -> field.addNull()));
        steps.add(_ -> target.addNested());
        return inTurn(steps);
    }

    private static ValueReader list(Schema schema, Values target, LegacyCalendar calendar) {
        ValueReader element = of(schema.getElementType(), target.children.getFirst(), calendar);
        return in -> {
            for (long some = in.readArrayStart(); some > 0; some = in.arrayNext()) {
                for (long i = 0; i < some; i++) {
                    element.read(in);
                }
            }
            target.addNested();
        };
    }

    private static ValueReader map(Schema schema, Values target, LegacyCalendar calendar) {
        ValueReader value = of(schema.getValueType(), target.children.getLast(), calendar);
        return in -> {
            Set<ByteBuffer> keys = new HashSet<>();
            for (long some = in.readMapStart(); some > 0; some = in.mapNext()) {
                for (long i = 0; i < some; i++) {
                    ByteBuffer key = in.readBytes(null);
                    if (!keys.add(key)) {
                        throw target.refusal("has a map with one key twice");
                    }
                    target.children.getFirst().add(key);
                    value.read(in);
                }
            }
            target.addNested();
        };
    }
}

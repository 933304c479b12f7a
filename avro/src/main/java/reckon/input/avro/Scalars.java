package reckon.input.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.io.Decoder;
import reckon.columns.Memory;
import reckon.parquet.Leaf;
import reckon.parquet.LegacyCalendar;
import reckon.parquet.MalformedParquetException;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Reads a value without parts, exactly or not at all. */
final class Scalars {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int THOUSAND = 1000;
    private static final int MOST_DECIMAL_BYTES = 1 << 16;

    private final Schema schema;
    private final Type own;
    private final Values target;
    private final LegacyCalendar calendar;
    private final Kind wanted;
    private final int fixedBytes;
    private final byte[] word = new byte[Long.BYTES];

    private Scalars(Schema schema, Values target, LegacyCalendar calendar) {
        this.calendar = calendar;
        this.schema = schema;
        this.target = target;
        own = AvroTypes.ofScalar(schema);
        wanted = target.type.kind();
        fixedBytes = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
    }

    /** Empty if it has no way to the target's type. */
    static Optional<ValueReader> of(Schema schema, Values target, LegacyCalendar calendar) {
        return new Scalars(schema, target, calendar).reader();
    }

    private Optional<ValueReader> reader() {
        boolean isSame = own.kind() == wanted;
        return switch (own.kind()) {
            case BOOLEAN -> when(isSame, in -> target.add(in.readBoolean() ? 1 : 0));
            case FLOAT -> when(target.type.isFloatingPoint(), in -> addDouble(in.readFloat()));
            case DOUBLE -> when(isSame, in -> addDouble(in.readDouble()));
            case VARCHAR, BLOB ->
                when(isSame, schema.getType() == Schema.Type.ENUM ? symbols() : in -> target.add(in, length(in)));
            case INTEGER, BIGINT, DECIMAL -> number();
            case DATE ->
                isSame
                        ? Optional.of(in -> target.add(day(in)))
                        : when(wanted == Kind.TIMESTAMP, in -> addTime(day(in), MICROS_PER_DAY));
            default -> when(isSame || (own.kind() == Kind.TIMESTAMP_NS && wanted == Kind.TIMESTAMP), time());
        };
    }

    private static Optional<ValueReader> when(boolean fits, ValueReader reader) {
        return fits ? Optional.of(reader) : Optional.empty();
    }

    private long day(Decoder in) throws IOException {
        return calendar.dates() ? calendar.meant(Leaf.DATE, in.readInt()) : in.readInt();
    }

    private long instant(long micros) {
        try {
            return calendar.meant(Leaf.INSTANT, micros);
        } catch (MalformedParquetException withoutZone) {
            throw target.refusal("cannot be read: " + withoutZone.getMessage());
        }
    }

    private void addDouble(double value) {
        target.add(Double.doubleToRawLongBits(value));
    }

    private long length(Decoder in) throws IOException {
        return fixedBytes >= 0 ? fixedBytes : in.readLong();
    }

    private ValueReader symbols() {
        List<ByteBuffer> symbols = Lists.map(schema.getEnumSymbols(), UTF_8::encode);
        return in -> target.add(symbols.get(in.readEnum()));
    }

    private Optional<ValueReader> number() {
        boolean isDecimal = own.kind() == Kind.DECIMAL;
        if (wanted == Kind.VARCHAR) {
            return Optional.of(
                    in -> target.add(UTF_8.encode(new BigDecimal(unscaled(in), own.scale()).toPlainString())));
        }
        if (wanted != Kind.DECIMAL) {
            return own.kind() == Kind.INTEGER && wanted != Kind.BIGINT
                    ? when(
                            wanted == Kind.INTEGER || wanted == Kind.DOUBLE,
                            wanted == Kind.DOUBLE ? in -> addDouble(in.readInt()) : in -> target.add(in.readInt()))
                    : when(!isDecimal && wanted == Kind.BIGINT, in -> target.add(in.readLong()));
        }
        BigInteger factor = BigInteger.TEN.pow(Math.max(0, target.type.scale() - own.scale()));
        BigInteger limit = BigInteger.TEN.pow(target.type.width());
        Consumer<BigInteger> add = digits -> {
            BigInteger value = digits.multiply(factor);
            if (value.abs().compareTo(limit) >= 0) {
                throw target.refusal("has the value " + new BigDecimal(value, target.type.scale()).toPlainString()
                        + ", which does not fit " + target.type);
            }
            target.add(value);
        };
        if (!isDecimal || own.scale() != target.type.scale()) {
            return when(own.scale() <= target.type.scale(), in -> add.accept(unscaled(in)));
        }
        long usualLimit = limit.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
        return Optional.of(in -> {
            long length = length(in);
            if (length < 1 || length > Long.BYTES) {
                add.accept(digits(in, length));
                return;
            }
            in.readFixed(word, 0, (int) length);
            long value = Long.reverseBytes(Memory.getLong(word, 0)) >> (Byte.SIZE * (Long.BYTES - length));
            if (value < usualLimit && value > -usualLimit) {
                target.add(value);
            } else {
                add.accept(BigInteger.valueOf(value));
            }
        });
    }

    private BigInteger unscaled(Decoder in) throws IOException {
        return own.kind() == Kind.DECIMAL ? digits(in, length(in)) : BigInteger.valueOf(in.readLong());
    }

    private static BigInteger digits(Decoder in, long length) throws IOException {
        if (length < 1 || length > MOST_DECIMAL_BYTES) {
            throw new IOException("a decimal has " + length + " bytes");
        }
        byte[] digits = new byte[(int) length];
        in.readFixed(digits);
        return new BigInteger(digits);
    }

    private ValueReader time() {
        String name = AvroTypes.logicalName(schema);
        if (!name.endsWith("nanos") || wanted == Kind.TIMESTAMP_NS) {
            long factor = name.endsWith("millis") ? THOUSAND : 1;
            return in -> addTime(in.readLong(), factor);
        }
        return in -> {
            long nanos = in.readLong();
            if (nanos % THOUSAND != 0) {
                throw target.refusal(
                        "has nanoseconds, which " + target.type + " cannot hold. Export it in microseconds");
            }
            target.add(nanos / THOUSAND);
        };
    }

    private void addTime(long count, long factor) {
        long ticks = count * factor;
        if (Math.multiplyHigh(count, factor) != ticks >> (Long.SIZE - 1)
                || ticks == Long.MIN_VALUE
                || (wanted == Kind.TIME && (ticks < 0 || ticks > MICROS_PER_DAY))) {
            throw target.refusal("has the value " + count + ", which is no " + target.type);
        }
        target.add(calendar.dates() && own.kind() == Kind.TIMESTAMPTZ ? instant(ticks) : ticks);
    }
}

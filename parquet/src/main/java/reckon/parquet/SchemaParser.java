package reckon.parquet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reckon.parquet.ParquetColumn.Flat;
import reckon.parquet.ParquetColumn.Stored;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Gives the common flat columns the types that DuckDB gives them, and leaves every other column to it. */
final class SchemaParser {
    static final int MAX_ELEMENTS = 20_000;

    /** DuckDB walks a schema by recursion, and its stack overflowing would end the process. */
    static final int MAX_DEPTH = 64;

    private static final int MAX_DIGITS = 38;
    private static final int MAX_WIDE_DIGITS = 100;

    /** What a wider decimal keeps after the point at least: as much as BigQuery's NUMERIC beside its BIGNUMERIC. */
    private static final int KEPT_SCALE = 9;

    private static final int ABSENT = -1;

    private static final int BOOLEAN = 0;
    private static final int INT32 = 1;
    private static final int INT64 = 2;
    private static final int INT96 = 3;
    private static final int FLOAT = 4;
    private static final int DOUBLE = 5;
    private static final int BYTE_ARRAY = 6;
    private static final int FIXED_LEN_BYTE_ARRAY = 7;

    private static final int OPTIONAL = 1;
    private static final int REPEATED = 2;

    private static final int UTF8 = 0;
    private static final int LIST = 3;
    private static final int DECIMAL = 5;
    private static final int DATE = 6;
    private static final int TIMESTAMP_MILLIS = 9;
    private static final int TIMESTAMP_MICROS = 10;
    private static final int UINT_8 = 11;
    private static final int UINT_16 = 12;
    private static final int UINT_32 = 13;
    private static final int UINT_64 = 14;
    private static final int INT_8 = 15;
    private static final int INT_16 = 16;
    private static final int INT_32 = 17;
    private static final int INT_64 = 18;

    private static final int LOGICAL_STRING = 1;
    private static final int LOGICAL_LIST = 3;
    private static final int LOGICAL_DECIMAL = 5;
    private static final int LOGICAL_DATE = 6;
    private static final int LOGICAL_TIME = 7;
    private static final int LOGICAL_TIMESTAMP = 8;
    private static final int LOGICAL_INTEGER = 10;
    private static final int LOGICAL_UNKNOWN = 11;
    private static final int LOGICAL_GEOMETRY = 17;
    private static final int LOGICAL_GEOGRAPHY = 18;

    private static final int MILLIS = 1;
    private static final int MICROS = 2;
    private static final int NANOS = 3;

    private String name = "";
    private int physical = ABSENT;
    private int width;
    private int repetition;
    private int children;
    private int converted = ABSENT;
    private int scale;
    private boolean hasScale;
    private int precision;
    private @Nullable Integer fieldId;
    private int logical = ABSENT;
    private boolean utc;
    private int unit;
    private boolean mayBeLegacyStruct;

    static List<ParquetColumn> parse(Thrift thrift) {
        int elementsLeft = thrift.list() - 1;
        if (elementsLeft > MAX_ELEMENTS) {
            throw new MalformedParquetException(
                    "it has " + elementsLeft + " columns, nested ones counted, and the limit is " + MAX_ELEMENTS);
        }
        int count = new SchemaParser(thrift).children;
        List<ParquetColumn> columns = new ArrayList<>();
        int firstLeaf = 0;
        while (columns.size() < count && elementsLeft > 0) {
            int start = thrift.position;
            SchemaParser top = new SchemaParser(thrift);
            List<Leaf> leaves = new ArrayList<>();
            List<Integer> ids = new ArrayList<>();
            elementsLeft -= top.readSubtree(thrift, leaves, ids, 0);
            CRC32C signature = new CRC32C();
            signature.update(thrift.bytes, start, thrift.position - start);
            columns.add(new ParquetColumn(
                    top.name, firstLeaf, List.copyOf(leaves), top.flat(), signature.getValue(), List.copyOf(ids)));
            firstLeaf += leaves.size();
        }
        if (elementsLeft != 0 || columns.size() != count) {
            throw new MalformedParquetException("its schema is not a tree");
        }
        return columns;
    }

    /** Returns the number of its elements, with this one. */
    private int readSubtree(Thrift thrift, List<Leaf> leaves, List<Integer> ids, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedParquetException("a column is nested more than " + MAX_DEPTH + " levels deep");
        }
        if (fieldId != null) {
            ids.add(fieldId);
        }
        if (children <= 0) {
            leaves.add(leaf());
        }
        int elements = 1;
        for (int child = 0; child < children && elements <= MAX_ELEMENTS; child++) {
            SchemaParser member = new SchemaParser(thrift);
            member.mayBeLegacyStruct = (converted == LIST || logical == LOGICAL_LIST)
                    && (member.name.equals("array") || member.name.equals(name + "_tuple"));
            int first = leaves.size();
            elements += member.readSubtree(thrift, leaves, ids, depth + 1);
            if (mayBeLegacyStruct && children == 1 && member.repetition != REPEATED) {
                Collections.fill(leaves.subList(first, leaves.size()), Leaf.IN_LEGACY_LIST);
            }
        }
        return elements;
    }

    private Leaf leaf() {
        if (physical == INT96) {
            return Leaf.INT96;
        }
        if (logical == LOGICAL_TIMESTAMP) {
            return !utc ? Leaf.ORDINARY : unit == NANOS ? Leaf.NANOSECOND_INSTANT : Leaf.INSTANT;
        }
        if (logical == LOGICAL_UNKNOWN) {
            return Leaf.NOTHING;
        }
        if (logical == LOGICAL_TIME && unit == NANOS) {
            return Leaf.NANOSECOND_TIME;
        }
        return switch (converted) {
            case DATE -> Leaf.DATE;
            case TIMESTAMP_MILLIS, TIMESTAMP_MICROS -> Leaf.OLD_INSTANT;
            case DECIMAL -> precision > MAX_DIGITS ? Leaf.WIDE_DECIMAL : Leaf.ORDINARY;
            default -> Leaf.ORDINARY;
        };
    }

    private SchemaParser(Thrift thrift) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> physical = thrift.integer();
                case 2 -> width = thrift.integer();
                case 3 -> repetition = thrift.integer();
                case 4 -> name = thrift.string();
                case 5 -> children = thrift.integer();
                case 6 -> converted = thrift.integer();
                case 7 -> {
                    scale = thrift.integer();
                    hasScale = true;
                }
                case 8 -> precision = thrift.integer();
                case 9 -> fieldId = (int) thrift.numberOr(ABSENT);
                case 10 -> readLogicalType(thrift);
                default -> thrift.skip();
            }
        }
    }

    private void readLogicalType(Thrift thrift) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            logical = id;
            switch (id) {
                case LOGICAL_TIME, LOGICAL_TIMESTAMP -> readTimestamp(thrift);
                case LOGICAL_DECIMAL -> readDecimal(thrift);
                default -> thrift.skip();
            }
        }
    }

    private void readDecimal(Thrift thrift) {
        int oldScale = hasScale && converted == DECIMAL ? scale : ABSENT;
        converted = DECIMAL;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> scale = thrift.integer();
                case 2 -> precision = thrift.integer();
                default -> thrift.skip();
            }
        }
        // No checksum covers a footer, and one bit here would multiply every amount.
        if (oldScale != ABSENT && oldScale != scale) {
            throw new MalformedParquetException(
                    "its footer gives the column " + name + " both the scale " + oldScale + " and " + scale);
        }
    }

    private void readTimestamp(Thrift thrift) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> utc = thrift.bool();
                case 2 -> {
                    for (int member = thrift.field(0); member != 0; member = thrift.field(member)) {
                        unit = member;
                        thrift.skip();
                    }
                }
                default -> thrift.skip();
            }
        }
        if ((converted == TIMESTAMP_MILLIS && unit != MILLIS) || (converted == TIMESTAMP_MICROS && unit != MICROS)) {
            throw new MalformedParquetException("its footer gives the column " + name + " two units of time");
        }
    }

    private @Nullable Flat flat() {
        if (children != 0 || repetition == REPEATED) {
            return null;
        }
        return switch (logical) {
            case ABSENT -> converted == ABSENT ? bare() : annotated();
            case LOGICAL_TIMESTAMP -> physical == INT64 ? timestamp() : null;
            case LOGICAL_STRING, LOGICAL_DECIMAL, LOGICAL_DATE, LOGICAL_INTEGER -> annotated();
            case LOGICAL_GEOMETRY, LOGICAL_GEOGRAPHY -> bare();
            default -> null;
        };
    }

    private @Nullable Flat bare() {
        return switch (physical) {
            case BOOLEAN -> as(Kind.BOOLEAN, Stored.BIT);
            case INT32 -> as(Kind.INTEGER, Stored.INT32);
            case INT64 -> as(Kind.BIGINT, Stored.INT64);
            case INT96 -> as(Kind.TIMESTAMPTZ, Stored.INT96);
            case FLOAT -> as(Kind.FLOAT, Stored.FLOAT);
            case DOUBLE -> as(Kind.DOUBLE, Stored.INT64);
            case BYTE_ARRAY -> as(Kind.BLOB, Stored.BYTES);
            default -> null;
        };
    }

    private @Nullable Flat annotated() {
        if (converted == DECIMAL) {
            return decimal();
        }
        return switch (physical) {
            case INT32 ->
                switch (converted) {
                    case DATE -> as(Kind.DATE, Stored.INT32);
                    case INT_8 -> as(Kind.TINYINT, Stored.INT32);
                    case INT_16 -> as(Kind.SMALLINT, Stored.INT32);
                    case INT_32 -> as(Kind.INTEGER, Stored.INT32);
                    case UINT_8 -> as(Kind.UTINYINT, Stored.UINT32);
                    case UINT_16 -> as(Kind.USMALLINT, Stored.UINT32);
                    case UINT_32 -> as(Kind.UINTEGER, Stored.UINT32);
                    default -> null;
                };
            case INT64 ->
                switch (converted) {
                    case INT_64 -> as(Kind.BIGINT, Stored.INT64);
                    case UINT_64 -> as(Kind.UBIGINT, Stored.INT64);
                    case TIMESTAMP_MILLIS -> as(Kind.TIMESTAMPTZ, Stored.MILLISECONDS);
                    case TIMESTAMP_MICROS -> as(Kind.TIMESTAMPTZ, Stored.INT64);
                    default -> null;
                };
            case BYTE_ARRAY -> converted == UTF8 ? as(Kind.VARCHAR, Stored.BYTES) : null;
            default -> null;
        };
    }

    private @Nullable Flat timestamp() {
        Kind kind = utc ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP;
        return switch (unit) {
            case MILLIS -> as(kind, Stored.MILLISECONDS);
            case MICROS -> as(kind, Stored.INT64);
            case NANOS -> utc ? as(kind, Stored.NANOSECONDS) : as(Kind.TIMESTAMP_NS, Stored.INT64);
            default -> null;
        };
    }

    private @Nullable Flat decimal() {
        if (precision < 1 || scale < 0 || scale > precision) {
            return null;
        }
        if (precision > MAX_DIGITS) {
            int kept = Math.min(scale, Math.max(KEPT_SCALE, MAX_DIGITS - (precision - scale)));
            return physical == FIXED_LEN_BYTE_ARRAY && width >= 1 && precision <= MAX_WIDE_DIGITS
                    ? as(Type.decimal(MAX_DIGITS, kept), Stored.RESCALED)
                    : null;
        }
        Type type = Type.decimal(precision, scale);
        return switch (physical) {
            case INT32 -> precision <= 9 ? as(type, Stored.INT32) : null;
            case INT64 -> precision <= 18 ? as(type, Stored.INT64) : null;
            case FIXED_LEN_BYTE_ARRAY ->
                width >= 1 && width <= (precision <= 18 ? 8 : 16) ? as(type, Stored.BIG_ENDIAN) : null;
            default -> null;
        };
    }

    private Flat as(Kind kind, Stored stored) {
        return as(Type.of(kind), stored);
    }

    private Flat as(Type type, Stored stored) {
        int bytes = switch (stored) {
            case BIT, BYTES -> 0;
            case INT32, UINT32, FLOAT -> Integer.BYTES;
            case INT64, MILLISECONDS, NANOSECONDS -> Long.BYTES;
            case INT96 -> Long.BYTES + Integer.BYTES;
            case BIG_ENDIAN, RESCALED -> width;
        };
        return new Flat(type, stored, bytes, repetition == OPTIONAL, scale);
    }
}

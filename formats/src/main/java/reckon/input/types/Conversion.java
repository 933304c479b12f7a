package reckon.input.types;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import reckon.parquet.Leaf;
import reckon.parquet.LegacyCalendar;
import reckon.parquet.ParquetColumn;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/** SQL that turns what DuckDB reads from a Parquet column into a type that it fits, exactly or not at all. */
public final class Conversion {
    /** What DuckDB's reader must be given, or it drops an INT96's nanoseconds unseen. */
    public static final String READER_OPTIONS = ", int96_as = 'struct'";

    /** From here on a DOUBLE stands for several whole numbers. */
    private static final long FIRST_INEXACT_DOUBLE = 1L << 53;

    private final String name;
    private final Iterator<Leaf> leaves;
    private final LegacyCalendar calendar;
    private int lambdas;
    private boolean onlyCasts = true;

    private Conversion(ParquetColumn column, LegacyCalendar calendar) {
        name = column.name();
        leaves = column.leaves().iterator();
        this.calendar = calendar;
    }

    /**
     * @param from its {@link StoredTypes stored type}
     * @param isRenamed whether the fields of that may have other names than in the file
     */
    public static String of(
            String value, ParquetColumn column, LegacyCalendar calendar, Type from, Type to, boolean isRenamed) {
        Conversion conversion = new Conversion(column, calendar);
        String sql = conversion.convert(value, from, to);
        return cast(conversion.onlyCasts && from.equals(to) && !isRenamed ? value : sql, to);
    }

    /** For a column without a stored type, which can be read only as long as it has no value. */
    public static String ofUntyped(String value, ParquetColumn column, Type to) {
        if (StoredTypes.holdsNothing(column) && !to.children().isEmpty()) {
            return cast(value, to);
        }
        String type = column.leaves().contains(Leaf.WIDE_DECIMAL)
                ? "decimals of more than 38 digits in a form"
                : column.leaves().contains(Leaf.IN_LEGACY_LIST)
                        ? "a list of structs of one field, in a legacy form"
                        : "a type, such as VARIANT,";
        String refusal = "the column " + column.name() + " has " + type
                + " that Reckon cannot read. Leave it out of the pipeline, as with SELECT * EXCLUDE.";
        return cast("CASE WHEN " + value + " IS NOT NULL THEN error(" + Sql.literal(refusal) + ") END", to);
    }

    private String convert(String value, Type from, Type to) {
        if (from.equals(StoredTypes.NOTHING)) {
            leaves.next();
            boolean mayLose = to.kind() == Kind.BOOLEAN || to.kind() == Kind.FLOAT;
            String changes = cast(cast(value, to), Type.BIGINT) + " <> " + value;
            return cast(mayLose ? unless(changes, value, "is no exact " + to) : value, to);
        }
        if (from.children().isEmpty()) {
            return cast(narrowed(meant(value, leaves.next(), from), from, to), to);
        }
        if (to.children().isEmpty()) {
            return cast(convert(value, from, from), to);
        }
        if (from.kind() == Kind.STRUCT) {
            return struct(value, from, to);
        }
        String item = "item" + lambdas++;
        if (from.kind() == Kind.MAP) {
            String key = convert(
                    item + "['key']", from.children().getFirst(), to.children().getFirst());
            String mapped = convert(
                    item + "['value']", from.children().getLast(), to.children().getLast());
            return "map_from_entries(list_transform(map_entries(%s), lambda %s: {'key': %s, 'value': %s}))"
                    .formatted(value, item, key, mapped);
        }
        return "list_transform(%s, lambda %s: %s)"
                .formatted(
                        value,
                        item,
                        convert(item, from.children().getFirst(), to.children().getFirst()));
    }

    private String struct(String value, Type from, Type to) {
        List<String> names = Types.fieldNames(to);
        List<String> keys = NestedTypes.fieldKeys(to);
        List<String> fields = new ArrayList<>();
        to.children().forEach(type -> fields.add(cast("NULL", type)));
        List<String> stored = NestedTypes.fieldKeys(from);
        for (int field = 0; field < stored.size(); field++) {
            int place = keys.indexOf(stored.get(field));
            String member = "struct_extract_at(" + value + ", " + (field + 1) + ")";
            Type own = from.children().get(field);
            // A field that its table has dropped has no place, but its leaves must be passed.
            String converted =
                    convert(member, own, place < 0 ? own : to.children().get(place));
            if (place >= 0) {
                fields.set(place, converted);
            }
        }
        Iterator<String> named = names.iterator();
        return "CASE WHEN " + value + " IS NOT NULL THEN struct_pack("
                + Sql.commas(fields, field -> Sql.identifier(named.next()) + " := " + field) + ") END";
    }

    /** What the writer meant, in the stored type. */
    private String meant(String value, Leaf leaf, Type type) {
        String exact = switch (leaf) {
            case ORDINARY, NOTHING, IN_LEGACY_LIST, DATE, INSTANT -> value;
            case OLD_INSTANT -> {
                onlyCasts = false;
                yield "timezone('UTC', " + value + ")";
            }
            case INT96 ->
                "make_timestamptz(epoch_us(%s['date'] + %s))"
                        .formatted(value, cast(inMicroseconds(value + "['time']", type), Type.of(Kind.TIME)));
            case NANOSECOND_INSTANT, NANOSECOND_TIME -> cast(inMicroseconds(value, type), type);
            case WIDE_DECIMAL ->
                unless(value + " IS NOT NULL", value, "has more than 38 digits. Export it as a narrower decimal");
        };
        OptionalLong agreed = calendar.agreesFrom(leaf);
        if (agreed.isEmpty()) {
            return exact;
        }
        String count = leaf == Leaf.DATE ? exact + " - DATE '1970-01-01'" : "epoch_us(" + exact + ")";
        return unless(
                count + " < " + agreed.getAsLong(),
                exact,
                "is in Spark's legacy calendar. Write the file again with Spark's rebase modes set to CORRECTED");
    }

    /** The few pairs that fit only value by value. */
    private String narrowed(String value, Type from, Type to) {
        // A table's file counts from the epoch in UTC, whatever the run's zone.
        if (to.kind() == Kind.TIMESTAMPTZ && !from.equals(to)) {
            Type clock = Type.of(Kind.TIMESTAMP);
            return "timezone('UTC', " + cast(narrowed(value, from, clock), clock) + ")";
        }
        if (from.kind() == Kind.TIMESTAMPTZ && (to.kind() == Kind.TIMESTAMP || to.kind() == Kind.TIMESTAMP_NS)) {
            return "timezone('UTC', " + value + ")";
        }
        if (from.kind() == Kind.TIMESTAMP_NS && to.kind() == Kind.TIMESTAMP) {
            return inMicroseconds(value, to);
        }
        if (from.kind() == Kind.DOUBLE && !to.isFloatingPoint() && to.kind() != Kind.VARCHAR) {
            String inexact = "%1$s %% 1 <> 0 OR abs(%1$s) >= %2$d".formatted(value, FIRST_INEXACT_DOUBLE);
            return cast(unless(inexact, value, "is a DOUBLE that is no exact " + to), Type.BIGINT);
        }
        if (from.isExact() && to.kind() == Kind.DECIMAL && from.scale() < to.scale()) {
            String tooLarge = "%1$s IS NOT NULL AND TRY_CAST(%1$s AS %2$s) IS NULL".formatted(value, to.sql());
            return unless(tooLarge, value, "does not fit " + to + ", and no decimal has more than 38 digits");
        }
        return from.kind() == Kind.BLOB && to.kind() == Kind.VARCHAR ? "decode(" + cast(value, from) + ")" : value;
    }

    private String inMicroseconds(String value, Type type) {
        return unless(
                "epoch_ns(" + value + ") % 1000 <> 0",
                value,
                "has nanoseconds, which " + type + " cannot hold. Export it in microseconds");
    }

    private String unless(String condition, String value, String cause) {
        onlyCasts = false;
        return "CASE WHEN %s THEN error(concat(%s, %s, %s)) ELSE %3$s END"
                .formatted(
                        condition,
                        Sql.literal("in column " + name + ", the value "),
                        value,
                        Sql.literal(" " + cause + "."));
    }

    private static String cast(String value, Type type) {
        return "CAST(" + value + " AS " + type.sql() + ")";
    }
}

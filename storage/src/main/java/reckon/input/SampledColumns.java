package reckon.input;

import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Source;
import reckon.plan.Type;

/** Which columns get samples of their own, and under which names. Ledgers store the names. */
public final class SampledColumns {
    private static final Set<Type.Kind> INTEGERS =
            EnumSet.of(Type.Kind.TINYINT, Type.Kind.SMALLINT, Type.Kind.INTEGER, Type.Kind.BIGINT);
    private static final Set<Type.Kind> OTHER_IDS = EnumSet.of(
            Type.Kind.UINTEGER,
            Type.Kind.UBIGINT,
            Type.Kind.HUGEINT,
            Type.Kind.UUID,
            Type.Kind.VARCHAR,
            Type.Kind.BLOB);

    private SampledColumns() {}

    public static boolean couldBeAnId(Type type) {
        return isInteger(type)
                || OTHER_IDS.contains(type.kind())
                || (type.kind() == Type.Kind.DECIMAL && type.scale() == 0);
    }

    /** Up to so many possible ids, and half as many times. Those that take the most room tell the most about a row. */
    static List<Source.Field> among(List<Source.Field> fields, int ids) {
        List<Source.Field> bySize = fields.stream()
                .sorted(Comparator.comparingLong((Source.Field field) -> -field.bytes())
                        .thenComparing(Source.Field::name))
                .toList();
        return Stream.concat(
                        bySize.stream()
                                .filter(field -> couldBeAnId(field.type()))
                                .limit(ids),
                        bySize.stream().filter(field -> isTime(field.type())).limit(ids / 2))
                .toList();
    }

    /** Integers hash alike whatever their width. */
    static String nameOf(String column, Type type) {
        return Layout.keyOf(column) + (isInteger(type) ? "" : " " + type.sql());
    }

    static boolean isInteger(Type type) {
        return INTEGERS.contains(type.kind());
    }

    static boolean isTime(Type type) {
        return type.kind() == Type.Kind.DATE || type.kind().name().startsWith("TIMESTAMP");
    }
}

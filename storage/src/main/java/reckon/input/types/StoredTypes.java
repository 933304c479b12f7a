package reckon.input.types;

import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.parquet.Leaf;
import reckon.parquet.ParquetColumn;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** The type in which plans hold a Parquet column that DuckDB reads. */
public final class StoredTypes {
    /** A quoted name, or a type that plans lack. A name without quotes has a space after it. */
    private static final Pattern FOREIGN = Pattern.compile(
            "\"[^\"]*+\"|\\b(?:(?<time>TIMESTAMPTZ|TIME)_NS|(?<shape>GEOMETRY)(?:\\((?:'[^']*+')++\\))?)(?![ \\w])");

    private static final Set<Leaf> TAKEN_FOR_LOCAL = Set.of(Leaf.INT96, Leaf.OLD_INSTANT);

    private StoredTypes() {}

    /** Whether a column can have no value but NULL, or lists and structs of that, and so says nothing of its type. */
    public static boolean holdsNothing(ParquetColumn column) {
        return column.leaves().stream().allMatch(Leaf.NOTHING::equals);
    }

    /**
     * @param described the type as DuckDB prints it
     * @return empty if there is none that holds its values
     */
    public static Optional<Type> of(ParquetColumn column, String described, Function<String, Type> parser) {
        Type type;
        try {
            type = parser.apply(FOREIGN.matcher(described)
                    .replaceAll(found -> found.group("time") != null
                            ? found.group("time")
                            : found.group("shape") != null ? "BLOB" : Matcher.quoteReplacement(found.group())));
        } catch (ReckonException unsupported) {
            return Optional.empty();
        }
        if (column.leaves().contains(Leaf.WIDE_DECIMAL)
                || column.leaves().contains(Leaf.IN_LEGACY_LIST)
                || NestedTypes.leaves(type) != column.leaves().size()) {
            return Optional.empty();
        }
        Iterator<Leaf> leaves = column.leaves().iterator();
        return Optional.of(NestedTypes.withLeaves(
                type, leaf -> TAKEN_FOR_LOCAL.contains(leaves.next()) ? Type.of(Type.Kind.TIMESTAMPTZ) : leaf));
    }
}

package reckon.input.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.parquet.Leaf;
import reckon.parquet.ParquetColumn;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.database.Types;

/** The type in which plans hold a Parquet column that DuckDB reads. */
public final class StoredTypes {
    /** A quoted name, or a type that plans lack. A name without quotes has a space after it. */
    private static final Pattern FOREIGN = Pattern.compile(
            "\"[^\"]*+\"|\\b(?:(?<time>TIMESTAMPTZ|TIME)_NS|(?<shape>GEOMETRY)(?:\\((?:'[^']*+')++\\))?)(?![ \\w])");

    private static final Set<Leaf> TAKEN_FOR_LOCAL = Set.of(Leaf.INT96, Leaf.OLD_INSTANT);

    /** Stands for a field that a file gives no type, since it is NULL as far as is known. DuckDB reads no Parquet as this type. */
    public static final Type NOTHING = Type.of(Type.Kind.UHUGEINT);

    /** What is left of a dropped field must not pass for a later one of its name. */
    public static final String DROPPED = "\u0001dropped ";

    private StoredTypes() {}

    /** With INTEGER, in which a bare NULL is held, for each part that is still without a type. */
    public static Type shown(Type type) {
        return withNothingAs(Type.INTEGER, type);
    }

    /** A column whose parts without a type are bound as bare NULLs, which go with any type. */
    public static Source.Field fieldOf(String name, Type type, long bytes) {
        Type shown = shown(type);
        return new Source.Field(
                name, shown, bytes, shown.equals(type) ? null : withNothingAs(Types.UNTYPED_NULL, type));
    }

    /** The type that {@link #fieldOf} was given. */
    public static Type of(Source.Field field) {
        return NestedTypes.withLeaves(field.boundType(), leaf -> leaf.equals(Types.UNTYPED_NULL) ? NOTHING : leaf);
    }

    private static Type withNothingAs(Type standIn, Type type) {
        return NestedTypes.withLeaves(type, leaf -> leaf.equals(NOTHING) ? standIn : leaf);
    }

    /** With the other's type for each field that has none, if it has such a field. */
    public static Type filled(Type type, Type other) {
        return merged(type, other, (own, others) -> own.equals(NOTHING) ? others : own);
    }

    /**
     * A bare NULL is published as an INTEGER, so that has no type of its own if it is declared as another. Nothing tells whether
     * one inside a list or struct has values, so it stays if it is declared as a number, beside which no text loses anything.
     */
    public static Type yieldingTo(Type declared, Type published) {
        boolean isNested = !published.children().isEmpty();
        return merged(
                published,
                declared,
                (own, others) -> own.equals(Type.INTEGER) && !others.equals(own) && !(isNested && isNumber(others))
                        ? NOTHING
                        : own);
    }

    /** Beside other nights' numbers, a published NULL counts as the INTEGER that it is stored as. */
    public static Type besideNulls(Type common, Collection<Type> published) {
        return published.contains(NOTHING) && !common.equals(NOTHING) && isNumber(common)
                ? Widening.common(List.of(common, Type.INTEGER), false).orElse(common)
                : common;
    }

    private static boolean isNumber(Type type) {
        return type.isExact() || type.isFloatingPoint();
    }

    /** @param choice is given each leaf that has a counterpart in the other type, and that counterpart */
    private static Type merged(Type type, Type other, BinaryOperator<Type> choice) {
        if (type.children().isEmpty()) {
            return choice.apply(type, other);
        }
        if (type.kind() != other.kind()) {
            return type;
        }
        List<Type> children = new ArrayList<>();
        for (Type child : type.children()) {
            int place = type.kind() == Type.Kind.STRUCT
                    ? NestedTypes.fieldKeys(other)
                            .indexOf(NestedTypes.fieldKeys(type).get(children.size()))
                    : children.size();
            children.add(place < 0 ? child : merged(child, other.children().get(place), choice));
        }
        return Types.withChildren(type, List.copyOf(children));
    }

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
        return Optional.of(NestedTypes.withLeaves(type, leaf -> {
            Leaf stored = leaves.next();
            return TAKEN_FOR_LOCAL.contains(stored)
                    ? Type.of(Type.Kind.TIMESTAMPTZ)
                    : stored == Leaf.NOTHING ? NOTHING : leaf;
        }));
    }

    /** The part of a stored type that is read. */
    public static Type withoutDropped(Type type) {
        if (!type.sql().contains(DROPPED)) {
            return type;
        }
        List<Type> children = Lists.map(type.children(), StoredTypes::withoutDropped);
        if (type.kind() != Type.Kind.STRUCT) {
            return Types.withChildren(type, children);
        }
        List<String> names = Types.fieldNames(type);
        List<String> kept = Lists.filter(names, name -> !name.startsWith(DROPPED));
        return Types.struct(kept, Lists.map(kept, name -> children.get(names.indexOf(name))));
    }
}

package reckon.input.format;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import reckon.input.types.StoredTypes;
import reckon.input.types.Widening;
import reckon.plan.Source;
import reckon.plan.Type;

/** A column that some of a source's files have, with the types that they give it. */
public final class SeenColumn {
    private final String name;
    private final Type firstType;
    private final SortedMap<Type, Integer> votes = new TreeMap<>(Comparator.comparing(Type::sql));
    private double bytes;

    public SeenColumn(String name, Type firstType) {
        this.name = name;
        this.firstType = firstType;
    }

    /** @param files how many have values of this type */
    public void add(Type type, int files, double moreBytes) {
        votes.merge(type, files, Integer::sum);
        bytes += moreBytes;
    }

    void borrow(Type type) {
        votes.put(type, 1);
    }

    public String name() {
        return name;
    }

    public long bytes() {
        return (long) bytes;
    }

    public SortedMap<Type, Integer> votes() {
        return Collections.unmodifiableSortedMap(votes);
    }

    /** @param common gives the type that holds several. Without one, that of most files wins, and a scan refuses the others. */
    public Type type(Function<List<Type>, Optional<Type>> common) {
        if (votes.size() <= 1) {
            return votes.isEmpty() ? firstType : votes.firstKey();
        }
        return common.apply(List.copyOf(votes.keySet()))
                .orElseGet(() -> Collections.max(votes.entrySet(), Map.Entry.comparingByValue())
                        .getKey());
    }

    Type storedType(boolean toText) {
        return type(types -> Widening.common(types, toText).map(type -> StoredTypes.besideNulls(type, types)));
    }

    /** @param declared by key, the types for what no file gives one */
    Source.Field asStored(boolean toText, Map<String, Type> declared) {
        Type otherwise = declared.getOrDefault(Layout.keyOf(name), StoredTypes.NOTHING);
        return StoredTypes.fieldOf(name, StoredTypes.filled(storedType(toText), otherwise), bytes());
    }

    /** Whether no file gives it a type, or one of its fields. */
    boolean lacksType() {
        Type type = storedType(false);
        return votes.isEmpty() || !StoredTypes.shown(type).equals(type);
    }
}

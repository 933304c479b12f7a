package reckon.input.folders;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.pin.Pins;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Type;

/** The types that some folders give the undeclared keys of one source. */
public final class KeyTypes {
    private final ReadOptions options;
    private final Map<String, Type> ofValue = new HashMap<>();

    public KeyTypes(ReadOptions options) {
        this.options = options;
    }

    /** The source's fields that only its folders give. */
    public static List<Source.Field> keysOf(Source source) {
        Set<String> names = FolderKeys.keysOf(source.files().getFirst().path()).keySet();
        if (names.isEmpty()) {
            return List.of();
        }
        Pins pins = new Pins(source);
        Layout stored = pins.get(0).layout();
        return Lists.filter(
                source.fields(),
                field -> pins.readsFolderKeys() && names.contains(field.name()) && stored.positionOf(field.name()) < 0);
    }

    public static Source.Field retyped(Source.Field key, Map<String, Type> types) {
        return new Source.Field(key.name(), types.getOrDefault(key.name(), key.type()), key.bytes());
    }

    public boolean isDeclared(String key) {
        return !options.flag("hive_types_autocast", true)
                || options.fields("hive_types").stream()
                        .anyMatch(field -> Layout.keyOf(field.name()).equals(Layout.keyOf(key)));
    }

    /** Its undeclared keys. */
    public Map<String, Type> detectedIn(Source source) {
        Map<String, Type> types = new TreeMap<>();
        keysOf(source).stream()
                .filter(key -> !isDeclared(key.name()))
                .forEach(key -> types.put(key.name(), key.type()));
        return types;
    }

    /** The types that a folder gives by itself. */
    public Map<String, Type> kindOf(String folder) {
        Map<String, Type> types = new TreeMap<>();
        HivePartitions.valuesOf(folder).forEach((key, value) -> types.put(key, typeOf(value)));
        return types;
    }

    /** The values that decide a key's type. A folder without a file has no say, which is asked once for all values of one type. */
    public Set<String> valuesOf(String key, KeyFolders folders) {
        return Lists.grouped(List.copyOf(folders.byValueOf(key).entrySet()), value -> typeOf(value.getKey())).stream()
                .filter(alike -> folders.haveFile(
                        alike.reversed().stream()
                                .flatMap(value -> value.getValue().stream())
                                .toList(),
                        key))
                .flatMap(alike -> alike.stream().map(Map.Entry::getKey))
                .collect(Collectors.toSet());
    }

    private Type typeOf(String value) {
        return ofValue.computeIfAbsent(value, _ -> HivePartitions.detected(Set.of(value), options));
    }

    public static Map<String, Set<String>> valuesIn(List<String> folders) {
        Map<String, Set<String>> values = new HashMap<>();
        folders.forEach(folder -> HivePartitions.valuesOf(folder)
                .forEach((key, value) ->
                        values.computeIfAbsent(key, _ -> new HashSet<>()).add(value)));
        return values;
    }
}

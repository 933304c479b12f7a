package reckon.iceberg.catalog;

import static org.apache.iceberg.types.Types.NestedField.optional;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import reckon.plan.Lists;

/**
 * The columns that one table has ever had, with their field ids. Published files have no ids, so readers get a mapping
 * from names, and a column is the same for as long as its name is.
 */
final class Fields {
    static final NestedField RUN_KEY = optional(1, "run_key", Types.StringType.get());

    private record Node(int id, Set<String> spellings, Map<String, Node> children) {
        Node(int id) {
            this(id, new LinkedHashSet<>(), new LinkedHashMap<>());
        }
    }

    /** How one run has a field. */
    private record Use(String run, String name, reckon.plan.Type type) {}

    private final List<History.TableLayout> layouts;
    private final Node root = new Node(0);
    private int lastId = RUN_KEY.fieldId();

    Fields(List<History.TableLayout> layouts, String table) {
        this.layouts = layouts;
        for (History.TableLayout layout : layouts) {
            if (History.fold(layout.table()).equals(table)) {
                add(root, new Use("", "", layout.row()));
            }
        }
    }

    private void add(Node node, Use use) {
        node.spellings.add(use.name);
        for (Use child : childrenOf(use)) {
            add(node.children.computeIfAbsent(History.fold(child.name), _ -> new Node(++lastId)), child);
        }
    }

    private static List<Use> childrenOf(Use use) {
        List<String> names = switch (use.type.kind()) {
            case STRUCT -> reckon.sql.database.Types.fieldNames(use.type);
            case LIST -> List.of("element");
            case MAP -> List.of("key", "value");
            default -> List.of();
        };
        List<Use> children = new ArrayList<>();
        names.forEach(
                name -> children.add(new Use(use.run, name, use.type.children().get(children.size()))));
        return children;
    }

    /** Those of a layout's columns that have a served type and are not nested, as its own files have them. */
    List<NestedField> flatColumnsOf(History.TableLayout layout) {
        return childrenOf(new Use("", "", layout.row())).stream()
                .flatMap(use -> ServedTypes.of(use.type).map(type -> optional(idOf(use.name), use.name, type)).stream())
                .toList();
    }

    int idOf(String column) {
        return Objects.requireNonNull(root.children.get(History.fold(column))).id;
    }

    int lastId() {
        return lastId;
    }

    NameMapping mapping() {
        // No snapshot is served in which a run has a column of that name itself.
        List<MappedField> own =
                Lists.filter(mappingOf(root).fields(), field -> !field.names().contains(RUN_KEY.name()));
        return NameMapping.of(Lists.join(own, List.of(MappedField.of(RUN_KEY.fieldId(), RUN_KEY.name()))));
    }

    private static MappedFields mappingOf(Node parent) {
        return MappedFields.of(parent.children.values().stream()
                .map(node -> MappedField.of(node.id, node.spellings, node.children.isEmpty() ? null : mappingOf(node)))
                .toList());
    }

    /** The schema in which all of these are read rightly. Throws {@link RefusedTable} if there is none. */
    Schema schemaOf(List<History.Share> shares) {
        Map<Integer, Use> rows = new LinkedHashMap<>();
        for (History.Share share : shares) {
            rows.computeIfAbsent(
                    share.part().layout(),
                    layout -> new Use(share.run().key(), "", layouts.get(layout).row()));
        }
        for (Use row : rows.values()) {
            if (childrenOf(row).stream()
                    .anyMatch(column -> History.fold(column.name).equals(RUN_KEY.name()))) {
                throw RefusedTable.of(
                        RUN_KEY.name(), row.run, "has the name of the column that the catalog adds", "Rename it");
            }
        }
        try {
            return new Schema(Lists.join(fieldsOf(root, "", List.copyOf(rows.values())), List.of(RUN_KEY)));
        } catch (ValidationException e) {
            throw new RefusedTable("%s. Rename one in the pipeline, and replace or retire the runs that have it."
                    .formatted(e.getMessage()));
        }
    }

    private static List<NestedField> fieldsOf(Node parent, String prefix, List<Use> uses) {
        for (Use use : uses) {
            for (List<Use> alike : Lists.grouped(childrenOf(use), child -> History.fold(child.name))) {
                if (alike.size() > 1) {
                    throw RefusedTable.of(
                            prefix + alike.getLast().name,
                            use.run,
                            "differs from " + alike.getFirst().name + " only in case",
                            "Rename it");
                }
            }
        }
        List<Use> all = uses.stream().flatMap(use -> childrenOf(use).stream()).toList();
        return Lists.map(Lists.grouped(all, use -> History.fold(use.name)), same -> {
            String name = same.getLast().name;
            Node node = Objects.requireNonNull(parent.children.get(History.fold(name)));
            return optional(node.id, name, typeOf(node, prefix + name, same));
        });
    }

    private static Type typeOf(Node node, String path, List<Use> uses) {
        Use widest = uses.getFirst();
        for (Use use : uses) {
            ServedTypes.check(use.type, path, use.run);
            if (fits(widest, use)) {
                widest = use;
            } else if (!fits(use, widest)) {
                // A cast to FLOAT would lose digits.
                throw use.type.kind() == reckon.plan.Type.Kind.DOUBLE && widest.type.isFloatingPoint()
                        ? misfit(path, widest, use)
                        : misfit(path, use, widest);
            }
        }
        List<NestedField> fields = fieldsOf(node, path + ".", uses);
        return switch (widest.type.kind()) {
            case STRUCT -> Types.StructType.of(fields);
            case LIST ->
                Types.ListType.ofOptional(
                        fields.getFirst().fieldId(), fields.getFirst().type());
            case MAP ->
                Types.MapType.ofOptional(
                        fields.getFirst().fieldId(),
                        fields.getLast().fieldId(),
                        fields.getFirst().type(),
                        fields.getLast().type());
            default -> ServedTypes.of(widest.type).orElseThrow();
        };
    }

    private static RefusedTable misfit(String path, Use use, Use kept) {
        return RefusedTable.of(
                path,
                use.run,
                "is %s, but %s in run '%s', and Iceberg has no type that reads both"
                        .formatted(use.type, kept.type, kept.run),
                "Cast it to " + kept.type);
    }

    /** Iceberg lets a FLOAT widen, but pyiceberg rounds a filter's value to each file's type. */
    private static boolean fits(Use narrow, Use wide) {
        if (narrow.type.isFloatingPoint()) {
            return narrow.type.equals(wide.type);
        }
        return ServedTypes.of(narrow.type)
                .flatMap(from -> ServedTypes.of(wide.type).map(to -> TypeUtil.isPromotionAllowed(from, to)))
                .orElse(narrow.type.kind() == wide.type.kind());
    }

    /** Whether each field that both have is as wide in the second. Readers bind filters to the current schema. */
    static boolean evolves(Schema earlier, Schema current) {
        return TypeUtil.indexById(earlier.asStruct()).values().stream().allMatch(field -> {
            Type now = current.findType(field.fieldId());
            return now == null
                    || (now.isPrimitiveType()
                            ? TypeUtil.isPromotionAllowed(field.type(), now.asPrimitiveType())
                            : now.typeId() == field.type().typeId());
        });
    }
}

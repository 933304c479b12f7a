package reckon.input.table;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import reckon.input.format.Layout;
import reckon.input.types.StoredTypes;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.database.Types;

/** Gives the columns of a table's file, and the fields within them, the names that their ids have in the table now. */
public final class FieldIds {

    private final boolean hasIds;
    private final Iterator<Integer> ids;

    private FieldIds(boolean hasIds, Layout.Field column) {
        this.hasIds = hasIds;
        ids = column.ids().iterator();
    }

    /** @param path of one of the files with this layout */
    static Layout resolve(Layout stored, List<TableField> table, String path) {
        boolean hasIds = areIn(stored);
        if (!hasIds && table.stream().allMatch(field -> field.mappedNames().isEmpty())) {
            throw new ReckonException(
                    DATA,
                    path + " has no field ids, and its table no schema.name-mapping.default to stand in for them.");
        }
        List<Layout.Field> columns = new ArrayList<>();
        for (Layout.Field column : stored.fields()) {
            if (hasIds
                    && (column.ids().isEmpty()
                            || (column.votes() > 0 && column.ids().size() != fieldsIn(column.type())))) {
                throw new ReckonException(DATA, path + " lacks a field id in its column " + column.name() + ".");
            }
            FieldIds walk = new FieldIds(hasIds, column);
            Optional<TableField> field = walk.next(column.name(), table);
            columns.add(column.as(
                    nameOf(field, columns.size()),
                    walk.renamed(column.type(), field),
                    field.map(TableField::id).stream().toList()));
        }
        Layout.checkDistinct(Lists.map(columns, Layout.Field::name), path);
        return new Layout(columns, stored.dialect());
    }

    static boolean areIn(Layout stored) {
        return stored.fields().stream().anyMatch(column -> !column.ids().isEmpty());
    }

    private static int fieldsIn(Type type) {
        return 1 + type.children().stream().mapToInt(FieldIds::fieldsIn).sum();
    }

    private Optional<TableField> next(String name, List<TableField> candidates) {
        int id = hasIds ? ids.next() : 0;
        return candidates.stream()
                .filter(field -> hasIds ? field.id() == id : field.mappedNames().contains(name))
                .findFirst();
    }

    private Type renamed(Type stored, Optional<TableField> field) {
        List<TableField> known = field.map(TableField::children).orElse(List.of());
        boolean isStruct = stored.kind() == Type.Kind.STRUCT;
        List<String> storedNames = isStruct ? Types.fieldNames(stored) : List.of();
        List<String> names = new ArrayList<>();
        List<Type> types = new ArrayList<>();
        for (int i = 0; i < stored.children().size(); i++) {
            Optional<TableField> named = next(isStruct ? storedNames.get(i) : "", known);
            Optional<TableField> child =
                    isStruct ? named : known.stream().skip(i).findFirst();
            names.add(nameOf(child, i));
            types.add(renamed(stored.children().get(i), child));
        }
        return isStruct ? Types.struct(names, types) : Types.withChildren(stored, types);
    }

    private static String nameOf(Optional<TableField> field, int position) {
        return field.map(TableField::name).orElse(StoredTypes.DROPPED + position);
    }
}

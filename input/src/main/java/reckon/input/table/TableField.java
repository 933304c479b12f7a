package reckon.input.table;

import java.util.List;
import reckon.plan.Type;

/**
 * A column, or a part of one. Files name it by its id, which outlasts a change of its name.
 *
 * @param mappedNames under which files without ids have it
 * @param children one for each of its type's
 */
public record TableField(int id, String name, Type type, List<String> mappedNames, List<TableField> children) {}

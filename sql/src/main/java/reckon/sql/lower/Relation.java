package reckon.sql.lower;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * Our operators for a part of DuckDB's plan.
 *
 * @param slots the column at each position of that part's result; one may stand at several
 * @param order the order in which one DuckDB process would deliver the rows, as far as SQL fixes it. Our operators keep
 *     none, so its columns travel along, also where SQL has dropped them, for a LIMIT or {@code list()} to sort by.
 */
public record Relation(Rel rel, List<Column> slots, List<SortKey> order) {
    /** DuckDB scans it when a query needs no column, as for {@code count(*)}. */
    static final Column ROW_ID = new Column(-1, "rowid", Type.BIGINT);

    public static Relation of(Rel rel) {
        return new Relation(rel, rel.columns(), List.of());
    }

    public static Column slot(List<Column> slots, int index) {
        Column column = slots.get(index);
        if (column.equals(ROW_ID)) {
            throw new Refusal("rowid is not supported; use row_number() with an ORDER BY");
        }
        return column;
    }

    Relation with(Rel newRel) {
        return new Relation(newRel, slots, order);
    }

    public Relation unordered() {
        return new Relation(rel, slots, List.of());
    }

    Relation withSlots(List<Column> newSlots) {
        return new Relation(rel, newSlots, order);
    }

    /** Applies one of DuckDB's projection maps, of which an empty one keeps everything. */
    Relation select(JsonNode positions) {
        return positions.isEmpty()
                ? this
                : withSlots(positions
                        .valueStream()
                        .map(position -> slots.get(position.asInt()))
                        .toList());
    }

    /** The columns of the slots and of the order, once each. */
    public SequencedSet<Column> needed() {
        SequencedSet<Column> needed = new LinkedHashSet<>(slots);
        order.forEach(key -> needed.add(key.column()));
        needed.remove(ROW_ID);
        return needed;
    }
}

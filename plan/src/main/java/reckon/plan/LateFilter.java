package reckon.plan;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A filter that has to wait for a dedup or a window, since a row that fails it may still displace one that passes. A run scans
 * for the passing rows first, and then for the others of their keys. It only says in which order rows are best stored, so no
 * name of stored work has it.
 *
 * @param filter cannot raise
 * @param keys those of the dedup or window that are columns of the scan
 */
public record LateFilter(Expr filter, List<Column> keys) {
    LateFilter map(UnaryOperator<Expr> renaming) {
        return new LateFilter(
                renaming.apply(filter),
                Lists.map(keys, key -> renaming.apply(key.ref()).reads().getFirst()));
    }
}

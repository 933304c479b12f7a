package reckon.task;

import java.util.List;
import java.util.Optional;
import reckon.columns.RowFilter;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.StableScan;

/**
 * How a scan stands to its source's {@link StableScan}. Stored rows can stand for it only if it tests the stable terms first and
 * reads no other columns. Then it would have met no value that the scan which stored them has not passed.
 *
 * @param columns the stable scan's, each with this scan's id if it has one
 * @param further the filters that stored rows have still to pass
 * @param isWorthStoring whether it is the stable scan itself, and that is likely to be much smaller than the files
 */
record StableUse(List<Column> columns, List<RowFilter> further, boolean isWorthStoring) {
    /** @param given those of the scan's columns that it gives */
    static Optional<StableUse> of(Source source, List<Column> scanned, List<RowFilter> filters, List<Column> given) {
        StableScan stable = source.stable();
        if (stable == null) {
            return Optional.empty();
        }
        List<Column> columns = Lists.map(
                stable.columns(),
                own -> scanned.stream()
                        .filter(column -> column.name().equals(own.name())
                                && column.type().equals(own.type()))
                        .findFirst()
                        .orElse(new Column(-1 - own.id(), own.name(), own.type())));
        List<Optional<Expr>> terms = Lists.map(filtersOf(stable, columns), RowFilter::predicate);
        List<RowFilter> tests = Lists.filter(filters, filter -> !filter.comesLater());
        List<Column> read = Layouts.union(given, Filters.reads(filters));
        if (tests.size() < terms.size()
                || !Lists.map(tests.subList(0, terms.size()), RowFilter::predicate)
                        .equals(terms)
                || !columns.containsAll(read)) {
            return Optional.empty();
        }
        List<RowFilter> further = tests.subList(terms.size(), tests.size());
        boolean shrinks = !terms.isEmpty() || source.spec().format().isText();
        return Optional.of(new StableUse(columns, further, shrinks && further.isEmpty() && read.containsAll(columns)));
    }

    /** The terms that stored rows have passed: those that a scan can test. */
    static List<RowFilter> filtersOf(StableScan stable, List<Column> columns) {
        return stable.dropsRows()
                ? Filters.of(Expr.and(stable.termsOver(columns))).compiled()
                : List.of();
    }
}

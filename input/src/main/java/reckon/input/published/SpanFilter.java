package reckon.input.published;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Vector;
import reckon.input.format.Layout;
import reckon.parquet.ParquetColumn;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Span;
import reckon.plan.TableOutline;
import reckon.plan.Type;

/** Tells from its outline whether a published table may have a row that passes a filter. Used by one thread. */
final class SpanFilter implements Predicate<TableOutline> {
    private final Map<String, Map<String, Type>> typesBySchema = new HashMap<>();
    private final Predicate<TableOutline> test;

    SpanFilter(Expr filter) {
        test = compile(filter);
    }

    @Override
    public boolean test(TableOutline table) {
        return table.rows() > 0 && test.test(table);
    }

    private Predicate<TableOutline> compile(Expr filter) {
        return switch (filter) {
            case Expr.And all ->
                anyIs(false, Lists.map(all.terms(), this::compile)).negate();
            case Expr.Or any -> anyIs(true, Lists.map(any.terms(), this::compile));
            case Expr _ when filter.reads().isEmpty() -> _ -> !filter.equals(Expr.Literal.FALSE);
            default ->
                RowFilters.compile(filter)
                        .<Predicate<TableOutline>>map(rows -> table -> mayPass(rows, table))
                        .orElse(_ -> true);
        };
    }

    private static Predicate<TableOutline> anyIs(boolean verdict, List<Predicate<TableOutline>> terms) {
        return table -> {
            for (Predicate<TableOutline> term : terms) {
                if (term.test(table) == verdict) {
                    return true;
                }
            }
            return false;
        };
    }

    private boolean mayPass(RowFilter rows, TableOutline table) {
        Map<String, Type> stored = typesBySchema.computeIfAbsent(table.schema(), SpanFilter::typesIn);
        List<Vector> bounds = new ArrayList<>();
        for (Column column : rows.columns()) {
            Span span = Span.of(column.name(), table.spans()).orElse(null);
            Type type = stored.get(Layout.keyOf(column.name()));
            if (span == null || type == null || !OutlinedFiles.countsAlike(type, column.type())) {
                return true;
            }
            bounds.add(OutlinedFiles.endsOf(span));
        }
        return rows.mayPass(new Batch(2, bounds));
    }

    static Map<String, Type> typesIn(String schema) {
        Map<String, Type> types = new HashMap<>();
        for (ParquetColumn column : OutlinedFiles.footerOf(schema).columns()) {
            if (column.flat() != null) {
                types.put(Layout.keyOf(column.name()), column.flat().type());
            }
        }
        return types;
    }
}

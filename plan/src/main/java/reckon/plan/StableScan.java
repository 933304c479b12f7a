package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline can need of each file of a source, whatever the other files hold and however the run is planned. It is
 * the part of a scan that can be done ahead and stored.
 *
 * @param columns sorted by name, each with its position as its id. They are those of every scan, and of the filter.
 * @param filter cannot raise. Every scan tests its terms first, so that it converts no value of a row that fails them.
 * @param late over these columns, if the pipeline has one
 */
public record StableScan(
        List<Column> columns,
        Expr filter,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LateFilter late) {
    /** Columns of one name are one, whatever their ids. */
    public static StableScan of(List<Column> read, Expr filter) {
        List<Column> sorted = Lists.join(read, List.copyOf(filter.reads())).stream()
                .map(column -> new Column(0, column.name(), column.type()))
                .distinct()
                .sorted(Comparator.comparing(Column::name))
                .toList();
        List<Column> columns = IntStream.range(0, sorted.size())
                .mapToObj(id ->
                        new Column(id, sorted.get(id).name(), sorted.get(id).type()))
                .toList();
        return new StableScan(columns, over(filter, columns), null);
    }

    /** @param other on any columns of the same names */
    public StableScan withLate(@Nullable LateFilter other) {
        return new StableScan(columns, filter, other == null ? null : other.map(expr -> over(expr, columns)));
    }

    public StableScan withColumns(List<Column> more) {
        return of(Lists.join(columns, more), filter).withLate(late);
    }

    /** The filter's terms, on a scan's columns of the same names. One that the scan lacks stays as it is. */
    public List<Expr> termsOver(List<Column> scanned) {
        return over(filter, scanned).conjuncts();
    }

    /** With only the terms that the other has too, and the columns of both. */
    public StableScan sharedWith(StableScan other) {
        List<Expr> theirs = other.termsOver(columns);
        return of(Lists.join(columns, other.columns), Expr.and(Lists.filter(filter.conjuncts(), theirs::contains)))
                .withLate(late);
    }

    public boolean dropsRows() {
        return !filter.equals(Expr.Literal.TRUE);
    }

    /** On the columns of the same names. */
    public static Expr over(Expr expr, List<Column> columns) {
        return expr.substitute(own -> columns.stream()
                .filter(column -> column.name().equals(own.name()))
                .findFirst()
                .orElse(own)
                .ref());
    }
}

package reckon.sql.reference;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.write.ExprWriter;
import reckon.sql.write.PublishedTypes;

/** Writes a table of the reference run, and proves that the file lost nothing, so that it can judge other writers. */
record ReferenceTable(Session session, String name) {
    void write(Path file) {
        List<Column> columns = columns();
        String items = Sql.commas(
                columns,
                column -> PublishedTypes.item(name, column.name(), Sql.identifier(column.name()), column.type()));
        session.execute("COPY (SELECT " + items + " FROM " + Sql.identifier(name) + ") TO "
                + Sql.literal(file.toString()) + " (FORMAT parquet" + PublishedTypes.keepingSigns(columns) + ")");
        String written = OutputComparison.files(
                file.resolveSibling(""), file.getFileName().toString());
        if (!digest(columns, Sql.identifier(name)).equals(digest(columns, written))) {
            throw new Refusal("the table " + name + " does not read back from Parquet as it was computed");
        }
    }

    List<Column> columns() {
        String described = " FROM (DESCRIBE " + Sql.identifier(name) + ")";
        List<@Nullable String> names = session.column("SELECT column_name" + described);
        List<@Nullable String> types = session.column("SELECT column_type" + described);
        return IntStream.range(0, names.size())
                .mapToObj(i -> new Column(
                        i,
                        String.valueOf(names.get(i)),
                        Types.parse(session.connection(), String.valueOf(types.get(i)))))
                .toList();
    }

    /** Of the values' text, which also tells apart those that compare as equal.  */
    private String digest(List<Column> columns, String rows) {
        String texts = Sql.commas(
                columns,
                column -> "CAST(" + ExprWriter.cast(Sql.identifier(column.name()), column.type()) + " AS VARCHAR)");
        return String.valueOf(session.evaluate("SELECT sum(hash(" + texts + ")) FROM " + rows));
    }
}

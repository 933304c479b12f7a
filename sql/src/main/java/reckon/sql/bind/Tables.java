package reckon.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.lower.Context;
import reckon.sql.lower.Relation;

/**
 * The sources and statements that a query can read. Each has an empty stand-in table in the binder's database: DuckDB
 * cannot serialise read_parquet, and would inline a view at each use.
 */
final class Tables {
    /** @param type as in CREATE TABLE. It may hold the type of a bare NULL, for which plans have INTEGER. */
    record Declared(String name, String type) {}

    private final Session session;
    private final Context context;
    private final Function<SourceSpec, Source> resolver;
    private final List<SourceSpec> specs = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final Map<String, Supplier<Relation>> readers = new HashMap<>();
    private final Map<String, List<Declared>> declared = new HashMap<>();

    Tables(Session session, Context context, Function<SourceSpec, Source> resolver) {
        this.session = session;
        this.context = context;
        this.resolver = resolver;
    }

    List<Source> sources() {
        return List.copyOf(sources);
    }

    Source source(SourceSpec spec) {
        if (!specs.contains(spec)) {
            Source source = resolver.apply(spec);
            if (spec instanceof SourceSpec.Files && spec.format().isText()) {
                source.fields().forEach(field -> context.zonedTimes().refuseColumn(field.name(), field.type()));
            }
            int index = sources.size();
            specs.add(spec);
            sources.add(source);
            define(
                    standIn(spec),
                    Lists.map(
                            source.fields(),
                            field ->
                                    new Declared(field.name(), field.boundType().sql())),
                    () -> Relation.of(new Rel.Scan(
                            index,
                            source.fields().stream()
                                    .map(field -> context.columns().create(field.name(), field.type()))
                                    .toList())));
        }
        return sources.get(specs.indexOf(spec));
    }

    String standIn(SourceSpec spec) {
        return standIn(specs.indexOf(spec));
    }

    static String standIn(int source) {
        return "input files " + (source + 1);
    }

    void define(String name, List<Declared> columns, Supplier<Relation> reader) {
        session.execute("CREATE OR REPLACE TEMP TABLE " + Sql.identifier(name) + " ("
                + Sql.commas(columns, column -> Sql.identifier(column.name()) + " " + column.type()) + ")");
        declared.put(name.toLowerCase(Locale.ROOT), columns);
        readers.put(name.toLowerCase(Locale.ROOT), reader);
    }

    List<Declared> columnsOf(String name) {
        return Objects.requireNonNull(declared.get(name.toLowerCase(Locale.ROOT)), name);
    }

    /** All its columns, under new ids. */
    Relation read(String name) {
        return Objects.requireNonNull(readers.get(name.toLowerCase(Locale.ROOT)), name)
                .get();
    }
}

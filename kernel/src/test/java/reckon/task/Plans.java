package reckon.task;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.ColumnFactory;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.RunSettings;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.write.SqlWriter;

/** Builds small stage plans by hand, and reads rows as DuckDB prints them. */
final class Plans {
    private final ColumnFactory columns = new ColumnFactory(0);
    private final List<Stage> stages = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private final List<StagePlan.Table> tables = new ArrayList<>();

    Column column(Type type) {
        return columns.create("column " + columns.nextId(), type);
    }

    /** Rows made from {@code i}, which counts from 0. */
    Rel generate(int rows, String select, Type... types) {
        String sql = "SELECT " + select + " FROM range(" + rows + ") t(i)";
        return new Rel.Opaque(
                sql, List.of(), List.of(), Stream.of(types).map(this::column).toList(), false, "test");
    }

    Rel extend(Rel input, Expr value) {
        Stream<Assignment> kept = input.columns().stream().map(Assignment::keep);
        return new Rel.Project(
                input,
                Stream.concat(kept, Stream.of(new Assignment(column(value.type()), value)))
                        .toList());
    }

    Rel read(Stage.Step step) {
        List<Column> origins = step.body().columns();
        return new Rel.Read(step.name(), origins.stream().map(columns::copy).toList(), origins);
    }

    Stage.Step write(String table, Rel body) {
        return new Stage.Step(table, body, List.of(table(table, body)));
    }

    Stage.Sink table(String name, Rel body) {
        tables.add(new StagePlan.Table(name, body.columns()));
        return new Stage.Sink.Write(name);
    }

    /** Adds a stage that sends the rows, and gives them as the next stage receives them. */
    Rel send(int tasks, Rel body, Edge.Routing routing, int partitions) {
        int edge = edges.size();
        edges.add(new Edge(edge, stages.size(), body.columns(), routing, partitions, Edge.Mode.STREAM, 0, 0));
        stage(tasks, new Stage.Step("sender", body, List.of(new Stage.Sink.Send(edge))));
        return new Rel.Receive(edge, body.columns());
    }

    StagePlan stage(int tasks, Stage.Step... steps) {
        stages.add(new Stage(stages.size(), "stage", tasks, List.of(), List.of(steps), 0));
        return new StagePlan(List.of(), List.copyOf(stages), List.copyOf(edges), List.of(), List.copyOf(tables));
    }

    /** What DuckDB alone makes of the operators. */
    static List<String> expected(Rel rel) {
        return rows(new SqlWriter(_ -> Optional.empty(), 0).select(rel), List.of());
    }

    static List<String> written(Path out, String table) {
        return rows("FROM read_parquet(" + Sql.literal(out.resolve(table) + "/*.parquet") + ")", List.of(out));
    }

    /** Sorted. */
    static List<String> rows(String sql, List<Path> folders) {
        try (Connection connection = Databases.open(Databases.Settings.reading(folders));
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'null') FROM ("
                                + sql + "))")) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(result.getString(1));
            }
            return rows.stream().sorted().toList();
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    /** For a test that makes its own {@link Task}. */
    Attempt anyAttempt(Path folder) {
        StagePlan plan = stage(1, write("unused", generate(0, "i", Type.BIGINT)));
        RunSettings run = new RunSettings("run", folder.toString(), folder.toString(), "UTC", new TreeMap<>(), 0);
        return new Attempt(
                plan, run, plan.stages().getFirst(), 0, "a", new MemoryExchange(plan, 1).ports(0, () -> false));
    }
}

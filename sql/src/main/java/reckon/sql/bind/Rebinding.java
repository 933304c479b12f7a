package reckon.sql.bind;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.sql.Nodes;
import reckon.sql.database.Session;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * Checks at admission that the SQL which workers will write for a plan binds. DuckDB rewrites some calls as it binds
 * them, into forms that it does not accept as input.
 */
final class Rebinding {
    /** Known to bind again, so that a statement with only these is not bound twice. */
    private static final Set<String> PLAIN = Set.of(
            "",
            "seq_scan",
            "__cast",
            "=",
            "!=",
            "<",
            "<=",
            ">",
            ">=",
            "+",
            "-",
            "*",
            "/",
            "||",
            "~~",
            "!~~",
            "round",
            "hash",
            "count",
            "count_star",
            "sum",
            "avg",
            "min",
            "max");

    /** The only window functions of which that is known. */
    private static final Set<String> RANKINGS =
            Set.of("WINDOW_ROW_NUMBER", "WINDOW_RANK", "WINDOW_RANK_DENSE", "WINDOW_NTILE");

    /** Every window function has these fields. They are null unless its frame is a RANGE with offsets. */
    private static final List<String> RANGE_OFFSETS = List.of("sql_range_start_boundary", "sql_range_end_boundary");

    private Rebinding() {}

    static boolean isPlain(JsonNode plan) {
        return Nodes.all(plan).stream()
                .allMatch(node -> RANGE_OFFSETS.stream().anyMatch(node::has)
                        ? RANKINGS.contains(Nodes.type(node))
                                && RANGE_OFFSETS.stream().noneMatch(node::hasNonNull)
                        : PLAIN.contains(Nodes.function(node)));
    }

    /** DuckDB's plan for the operators over empty inputs. */
    static JsonNode bind(Session session, Rel rel) {
        return session.plan(sql(rel), 0);
    }

    static String sql(Rel rel) {
        return new SqlWriter(Rebinding::serve, 0).select(rel);
    }

    private static Optional<String> serve(Rel rel) {
        SqlWriter writer = new SqlWriter(Rebinding::serve, 0);
        return switch (rel) {
            case Rel.Scan _, Rel.Read _ -> Optional.of(writer.select(new Rel.Values(rel.columns(), List.of())));
            case Rel.Numbering numbering ->
                Optional.of(writer.select(Rel.Project.extend(
                        numbering.input(), List.of(new Assignment(numbering.result(), Expr.bigint(0))))));
            default -> Optional.empty();
        };
    }
}

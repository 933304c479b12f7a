package reckon.sql.dialect;

import java.util.List;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/** A form that DuckDB computes wrongly and that its plan shows, with an equal one that it gets right. See {@link Mends}. */
interface Mend {
    /** Whether this node of a plan is the form. */
    boolean isFaulty(JsonNode node);

    /** Whether the plan with these nodes has the form. */
    default boolean isAmong(List<JsonNode> nodes) {
        return nodes.stream().anyMatch(this::isFaulty);
    }

    /** False if the query's text rules the form out, whatever its plan looks like. */
    default boolean mayBeIn(Mends.Query query) {
        return true;
    }

    /** Whether the query may have the form in a constant, which DuckDB computes as it binds and no plan shows. */
    default boolean hidesIn(Mends.Query query) {
        return false;
    }

    /** A query that means the same, whatever its types are. What has no exact rewrite stays as it is. */
    String rewritten(Fragment sql);

    /** The same for a whole statement, which can be bound on trial. */
    default String rewritten(Mends.Query query) {
        return rewritten(query.statement().body());
    }

    /** What is wrong, and what to write instead. */
    String refusal();
}

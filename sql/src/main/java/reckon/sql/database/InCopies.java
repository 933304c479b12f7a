package reckon.sql.database;

import java.util.List;
import reckon.sql.Nodes;
import tools.jackson.databind.JsonNode;

/**
 * Unless an IN has many candidates, all constant, DuckDB's optimiser compares a copy of the value with each. It runs on the
 * leader and the workers, beyond the limits of binding, so those copies are counted in the bound plan.
 *
 * @param copied how many of the terms are such copies
 */
record InCopies(double terms, double copied, boolean readsColumn) {
    private static final int FEW = 4;

    static InCopies of(JsonNode node) {
        String type = Nodes.type(node);
        boolean isIn = type.equals("COMPARE_IN") || type.equals("COMPARE_NOT_IN");
        List<InCopies> parts = (isIn ? node.path("children") : node)
                .valueStream()
                .filter(JsonNode::isContainer)
                .map(InCopies::of)
                .toList();
        double copies =
                isIn && (parts.size() - 1 <= FEW || parts.stream().skip(1).anyMatch(InCopies::readsColumn))
                        ? (parts.size() - 2) * parts.getFirst().terms()
                        : 0;
        InCopies own = new InCopies((node.has("expression_class") ? 1 : 0) + copies, copies, type.endsWith("_REF"));
        return parts.stream().reduce(own, InCopies::plus);
    }

    private InCopies plus(InCopies other) {
        return new InCopies(terms + other.terms, copied + other.copied, readsColumn || other.readsColumn);
    }
}

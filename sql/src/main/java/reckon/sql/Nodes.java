package reckon.sql;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ContainerNode;

/** Reads the JSON in which DuckDB describes queries. It leaves out fields that have their default value. */
public final class Nodes {
    private Nodes() {}

    public static String text(JsonNode node, String field) {
        JsonNode value = node.path(field);
        return value.isString() ? value.stringValue() : "";
    }

    public static boolean flag(JsonNode node, String field) {
        return node.path(field).asBoolean(false);
    }

    public static String type(JsonNode node) {
        return text(node, "type");
    }

    /** The name of the scalar, aggregate or table function that the node calls, or empty. */
    public static String function(JsonNode node) {
        JsonNode path = node.path("qname").path("path");
        return path.isEmpty() ? "" : path.get(path.size() - 1).asString();
    }

    public static JsonNode child(JsonNode node, int index) {
        return node.path("children").path(index);
    }

    public static List<JsonNode> list(JsonNode node, String field) {
        return node.path(field).valueStream().toList();
    }

    /** Equal for a node of a plan and the node of the syntax tree that it was made from. */
    public static String position(JsonNode node) {
        return node.path("query_location") + "+"
                + node.path("query_location_length").asInt(0);
    }

    /** Every object in the tree, parents first. */
    public static List<JsonNode> all(JsonNode root) {
        List<JsonNode> objects = new ArrayList<>();
        collect(root, objects);
        return objects;
    }

    private static void collect(JsonNode node, List<JsonNode> objects) {
        if (node.isObject()) {
            objects.add(node);
        }
        for (JsonNode child : node) {
            if (child instanceof ContainerNode) {
                collect(child, objects);
            }
        }
    }
}

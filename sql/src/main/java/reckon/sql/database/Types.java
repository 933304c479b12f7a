package reckon.sql.database;

import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads DuckDB's types. JSON is a VARCHAR, a TUPLE is a STRUCT, and the type of a bare NULL is INTEGER. */
public final class Types {
    private static final Type JSON = new Type(Kind.VARCHAR, "JSON", 0, 0, List.of());
    public static final Type UNTYPED_NULL = new Type(Kind.INTEGER, "\"NULL\"", 0, 0, List.of());

    private Types() {}

    /** The type that DuckDB prints like this. One that plans cannot hold is a USAGE error. */
    public static Type parse(Connection connection, String text) {
        try {
            Session session = new Session(connection);
            if (!aroundTheType(session, text).equals(aroundTheType(session, "INTEGER"))) {
                throw new Refusal("it is more than a type");
            }
            return of(session.plan(nullOf(text), 1).path("expressions").path(0));
        } catch (Refusal | Untranslatable e) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the type " + text + " is not supported", e);
        }
    }

    private static String nullOf(String type) {
        return "SELECT CAST(NULL AS " + type + "\n)";
    }

    /** The text may come from a variable, so it must change nothing else in the query. Parsing binds and runs nothing. */
    private static JsonNode aroundTheType(Session session, String type) {
        JsonNode tree = session.syntaxTree(nullOf(type), 1);
        if (tree.at("/statements/0/node/select_list/0") instanceof ObjectNode cast) {
            cast.retain("class", "alias", "child");
        }
        return tree;
    }

    /** The type of a bound expression. */
    public static Type of(JsonNode expression) {
        return read(declared(expression));
    }

    public static boolean isTuple(Type type) {
        return type.kind() == Kind.STRUCT && type.sql().startsWith("TUPLE");
    }

    /** Of a STRUCT; those of a TUPLE are the ones that it gets in a file. */
    public static List<String> fieldNames(Type struct) {
        if (isTuple(struct)) {
            return IntStream.rangeClosed(1, struct.children().size())
                    .mapToObj(position -> "element" + position)
                    .toList();
        }
        return Lists.map(
                new Fragment(struct.sql(), Lexer.tokens(struct.sql())).items(1),
                field -> field.at(0).text());
    }

    /** The same type with other types in it. */
    public static Type withChildren(Type type, List<Type> children) {
        return switch (type.kind()) {
            case LIST -> Type.listOf(children.getFirst());
            case ARRAY ->
                array(
                        children.getFirst(),
                        type.sql().substring(type.children().getFirst().sql().length()));
            case MAP -> map(children);
            case STRUCT -> isTuple(type) ? tuple(children) : struct(fieldNames(type), children);
            default -> type;
        };
    }

    public static Type tuple(List<Type> fields) {
        return new Type(Kind.STRUCT, "TUPLE(" + Sql.commas(fields, Type::sql) + ")", 0, 0, fields);
    }

    public static JsonNode declared(JsonNode expression) {
        return expression.has("return_type")
                ? expression.path("return_type")
                : expression.path("value").path("type");
    }

    public static Type read(JsonNode type) {
        return read(type, Type.INTEGER);
    }

    /** For the binder's own tables, where a column of bare NULLs must still go with any type. */
    public static String spelling(JsonNode type) {
        return read(type, UNTYPED_NULL).sql();
    }

    private static Type read(JsonNode type, Type bareNull) {
        String id = Nodes.text(type, "id");
        JsonNode details = type.path("type_info");
        if (!Nodes.text(details, "collation").isEmpty()) {
            throw new Untranslatable("a collation");
        }
        return switch (id) {
            case "NULL" -> bareNull;
            case "VARCHAR" -> Nodes.text(details, "alias").equals("JSON") ? JSON : Type.VARCHAR;
            case "DECIMAL" ->
                Type.decimal(
                        details.path("width").asInt(0), details.path("scale").asInt(0));
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMP_TZ" -> Type.of(Kind.TIMESTAMPTZ);
            case "TIME WITH TIME ZONE", "TIME_TZ" -> Type.of(Kind.TIMETZ);
            case "TIMESTAMP_SEC" -> Type.of(Kind.TIMESTAMP_S);
            case "LIST" -> Type.listOf(read(details.path("child_type"), bareNull));
            case "ARRAY" ->
                array(
                        read(details.path("child_type"), bareNull),
                        "[" + details.path("size").asInt(0) + "]");
            case "MAP" -> map(read(details.path("child_type"), bareNull).children());
            case "STRUCT", "TUPLE" -> struct(id, details, bareNull);
            default ->
                Arrays.stream(Kind.values())
                        .filter(kind -> kind.name().equals(id))
                        .findFirst()
                        .map(Type::of)
                        .orElseThrow(() -> new Untranslatable("the type " + id));
        };
    }

    private static Type array(Type element, String size) {
        return new Type(Kind.ARRAY, element.sql() + size, 0, 0, List.of(element));
    }

    private static Type map(List<Type> entry) {
        return new Type(Kind.MAP, "MAP(" + Sql.commas(entry, Type::sql) + ")", 0, 0, entry);
    }

    private static Type struct(String id, JsonNode details, Type bareNull) {
        List<JsonNode> fields = Nodes.list(details, "child_types");
        if (fields.isEmpty()) {
            throw new Untranslatable("a STRUCT without fields");
        }
        List<Type> types = Lists.map(fields, field -> read(field.path("second"), bareNull));
        return id.equals("TUPLE")
                ? tuple(types)
                : struct(Lists.map(fields, field -> Nodes.text(field, "first")), types);
    }

    public static Type struct(List<String> names, List<Type> fields) {
        List<String> spellings = IntStream.range(0, fields.size())
                .mapToObj(
                        i -> Sql.identifier(names.get(i)) + " " + fields.get(i).sql())
                .toList();
        return new Type(Kind.STRUCT, "STRUCT(" + String.join(", ", spellings) + ")", 0, 0, fields);
    }

    /** DuckDB's names for the expression's type and all types within it, outer ones first. */
    public static List<String> idsIn(JsonNode expression) {
        return Nodes.all(declared(expression)).stream()
                .filter(type -> type.has("id"))
                .map(type -> Nodes.text(type, "id"))
                .toList();
    }
}

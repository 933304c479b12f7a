package reckon.sql.script;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Sql;
import reckon.sql.builtin.TimeGuards;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * One statement of a pipeline.
 *
 * @param columns the names in its column list, if it has one
 * @param body its query, or all that follows a macro's name
 * @param warns whether it is the table of a check that only warns
 * @param partitionedBy the names in its PARTITIONED BY, as they are written
 */
public record Definition(
        Kind kind,
        String name,
        List<String> columns,
        boolean replaces,
        Fragment body,
        int line,
        boolean warns,
        List<String> partitionedBy) {
    public Definition(Kind kind, String name, List<String> columns, boolean replaces, Fragment body, int line) {
        this(kind, name, columns, replaces, body, line, false, List.of());
    }

    public enum Kind {
        VIEW,
        TEMP_TABLE,
        TABLE,
        MACRO,
        CHECK,
        /** Its columns are the key, and its body is the name of its table. */
        INDEX
    }

    public static Definition check(Fragment query) {
        return new Definition(Kind.CHECK, "check at line " + query.line(), List.of(), false, query, query.line());
    }

    /** The names that Reckon gives to other checks have spaces. */
    static boolean isNameOfACheck(String text) {
        return text.matches("\\w{1,100}");
    }

    public boolean isNamedCheck() {
        return kind == Kind.CHECK && isNameOfACheck(name);
    }

    /** Includes the key of everything that these statements read. */
    public static Set<String> mentionedIn(List<Definition> definitions) {
        return definitions.stream()
                .flatMap(definition -> definition.body().tokens().stream())
                .map(token -> token.text().toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The same statement with another query, at the same place in the file and with the names of the plan's columns. */
    public Definition with(JsonNode plan, String query) {
        List<String> columnNames = Lists.map(
                Nodes.list(plan, "expressions"), column -> HidingMacros.asWritten(Nodes.text(column, "alias")));
        return new Definition(kind, name, columnNames, replaces, inPlaceOfBody(query), line, warns, partitionedBy);
    }

    public Definition withBody(String text) {
        return renamed(name, text);
    }

    public Definition withEdits(List<Fragment.Edit> edits) {
        return edits.isEmpty() ? this : withBody(body.text(edits));
    }

    /** Another statement at the same place in the file. */
    public Definition renamed(String otherName, String text) {
        return new Definition(kind, otherName, columns, replaces, inPlaceOfBody(text), line, warns, partitionedBy);
    }

    private Fragment inPlaceOfBody(String text) {
        String before = body.file()
                .substring(0, place())
                .replaceAll("[\\x{10000}-\\x{10FFFF}]", "  ")
                .replaceAll("[^\n]", " ");
        return Fragment.of(before + text);
    }

    /** Differs between the statements of a file. */
    public int place() {
        return body.at(0).start();
    }

    /** Names are not case-sensitive. */
    public String key() {
        return name.toLowerCase(Locale.ROOT);
    }

    public String createMacro(String text) {
        return "CREATE OR REPLACE TEMP MACRO " + Sql.identifier(name) + TimeGuards.withWholeUnits(text);
    }

    /** The query with the column list applied, and with repeated names told apart as a table would. */
    public String select(String query) {
        return "SELECT * FROM (" + query + "\n) statement"
                + (columns.isEmpty() ? "" : "(" + Sql.commas(columns, Sql::identifier) + ")");
    }

    public boolean isTableOrView() {
        return switch (kind) {
            case VIEW, TEMP_TABLE, TABLE -> true;
            case MACRO, CHECK, INDEX -> false;
        };
    }

    /** Of an index. */
    public String indexedTable() {
        return body.at(0).text();
    }
}

package reckon.sql.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import reckon.plan.Lists;
import reckon.plan.Spelling;
import reckon.sql.Limits;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.Token;

/** Splits a pipeline file into statements, and reads what each one defines. */
public final class Script {
    /** How a path starts that reads the tables of earlier runs. */
    public static final String PUBLISHED = "published/";

    private static final Set<String> QUERY_WORDS = Set.of("select", "from", "with", "values", "pivot", "unpivot");
    private static final Pattern FOLDER_NAME = Pattern.compile("[\\p{L}\\p{N}_]([\\p{L}\\p{N}_ .-]*[\\p{L}\\p{N}_])?");
    private static final int FOLDER_NAME_BYTES = 128;
    private static final String STATEMENTS =
            "a pipeline has only CREATE VIEW, CREATE [TEMP] TABLE ... AS, CREATE MACRO, CREATE UNIQUE INDEX, CREATE CHECK and SELECT";
    private static final String INDEX_FORM =
            "an index has the form CREATE UNIQUE INDEX name ON table (column, ...); compute any formula in the table";
    private static final Pattern INDEX_NAME = Pattern.compile("\\w{1,100}");

    private final Fragment statement;
    private int next;

    private Script(Fragment statement) {
        this.statement = statement;
    }

    /** A named check is a table of its rows, and unless it only warns, also a check that reads that table. */
    public static List<Definition> parse(String text) {
        List<Definition> definitions = new ArrayList<>();
        Set<String> checks = new HashSet<>();
        for (Fragment statement : statementsOf(text)) {
            Script script = new Script(statement);
            List<Definition> own = script.isNamedCheck() ? script.namedCheck() : List.of(script.read());
            Definition first = own.getFirst();
            if (script.isNamedCheck()) {
                checks.add(first.key());
            } else if (first.replaces() && first.isTableOrView() && checks.contains(first.key())) {
                throw new Refusal(first.line(), first.name() + " is a check, so it cannot be replaced");
            }
            definitions.addAll(own);
            if (!first.partitionedBy().isEmpty()) {
                definitions.add(PartitionedBy.boundOf(first, statement));
            }
        }
        if (definitions.size() > Limits.STATEMENTS) {
            throw new Refusal(
                    "the pipeline has " + definitions.size() + " statements; the limit is " + Limits.STATEMENTS);
        }
        Lists.filter(definitions, each -> each.kind() == Definition.Kind.INDEX)
                .forEach(index -> checkIndex(index, definitions));
        return definitions;
    }

    /** The names of the checks that only warn, or of those that fail the run. */
    public static List<String> namedChecks(String text, boolean warning) {
        return statementsOf(text).stream()
                .map(Script::new)
                .filter(Script::isNamedCheck)
                .map(script -> script.namedCheck().getFirst())
                .filter(rows -> (rows.kind() == Definition.Kind.TABLE) == warning)
                .map(Definition::name)
                .toList();
    }

    private static List<Fragment> statementsOf(String text) {
        if (text.length() > Limits.CHARACTERS) {
            throw new Refusal("the pipeline has " + text.length() + " characters; the limit is " + Limits.CHARACTERS);
        }
        Fragment file = new Fragment(text, Lexer.tokens(text));
        List<Fragment> statements = new ArrayList<>();
        int start = 0;
        for (int end = 0; end <= file.size(); end++) {
            if (end == file.size() || file.at(end).is(";")) {
                if (start < end) {
                    statements.add(file.slice(start, end));
                }
                start = end + 1;
            }
        }
        return statements;
    }

    private static void checkIndex(Definition index, List<Definition> all) {
        String name = index.indexedTable();
        Definition table = null;
        for (Definition other : all) {
            if (other.kind() == Definition.Kind.INDEX
                    && other.key().equals(index.key())
                    && other.place() < index.place()) {
                throw new Refusal(
                        index.line(), "the index " + index.key() + " is already defined at line " + other.line());
            }
            table = other.isTableOrView() && Spelling.same(other.name(), name) ? other : table;
        }
        if (table == null || table.place() > index.place()) {
            throw new Refusal(index.line(), "an index must follow the last statement that creates its table, " + name);
        }
        if (table.kind() == Definition.Kind.VIEW) {
            throw new Refusal(index.line(), "an index cannot be on a view; write CREATE TEMP TABLE " + name);
        }
    }

    private Definition read() {
        checkBrackets();
        int line = statement.line();
        Token first = statement.at(0);
        if (first.is("(") || QUERY_WORDS.contains(first.name())) {
            return Definition.check(statement);
        }
        if (!accept("create")) {
            throw new Refusal(line, upper(first) + " is not supported: " + STATEMENTS);
        }
        boolean replaces = accept("or") && expect("replace");
        Definition.Kind kind = kind();
        if (statement.at(next + 1).is("not") && accept("if")) {
            expect("not");
            expect("exists");
        }
        String name = name(kind);
        if (kind == Definition.Kind.INDEX) {
            return index(name, line);
        }
        if (kind == Definition.Kind.MACRO) {
            return new Definition(kind, name, List.of(), replaces, statement.slice(next, statement.size()), line);
        }
        List<String> columns = statement.at(next).is("(") ? columns() : List.of();
        List<String> partitionedBy = List.of();
        if (accept("partitioned") || accept("partition")) {
            partitionedBy = PartitionedBy.namesIn(statement, next, kind);
            next = statement.closing(next + 1) + 1;
        }
        expect("as");
        if (next == statement.size()) {
            throw new Refusal(line, "expected a query after AS");
        }
        return new Definition(
                kind, name, columns, replaces, statement.slice(next, statement.size()), line, false, partitionedBy);
    }

    private boolean isNamedCheck() {
        return statement.at(0).is("create") && statement.at(1).is("check");
    }

    private List<Definition> namedCheck() {
        checkBrackets();
        int line = statement.line();
        Token name = statement.at(2);
        next = 3;
        boolean warns = accept("warn");
        if (name.name().isEmpty()
                || !Definition.isNameOfACheck(name.text())
                || !accept("as")
                || next >= statement.size()) {
            throw new Refusal(
                    line,
                    "a named check has the form CREATE CHECK name [WARN] AS SELECT ..., with up to 100 letters, digits and _ in its name");
        }
        Definition rows = new Definition(
                warns ? Definition.Kind.TABLE : Definition.Kind.TEMP_TABLE,
                name.text(),
                List.of(),
                false,
                statement.slice(next, statement.size()),
                line,
                warns,
                List.of());
        return warns
                ? List.of(rows)
                : List.of(
                        rows,
                        new Definition(
                                        Definition.Kind.CHECK,
                                        name.text(),
                                        List.of(),
                                        false,
                                        statement.slice(0, 1),
                                        line)
                                .withBody("FROM " + Sql.identifier(name.text())));
    }

    private Definition index(String name, int line) {
        if (!INDEX_NAME.matcher(name).matches()) {
            throw new Refusal(line, "the name of an index has up to 100 of the characters a to z, 0 to 9 and _");
        }
        if (!statement.at(1).is("unique") || !accept("on")) {
            throw new Refusal(line, INDEX_FORM);
        }
        var _ = name(Definition.Kind.INDEX);
        boolean endsWithList = statement.at(next).is("(") && statement.closing(next) == statement.size() - 1;
        List<String> columns = endsWithList
                ? Lists.map(
                        statement.items(next),
                        item -> item.size() == 1 && !item.at(0).name().isEmpty()
                                ? item.at(0).text()
                                : "")
                : List.of();
        if (columns.isEmpty() || columns.contains("")) {
            throw new Refusal(line, INDEX_FORM);
        }
        if (columns.stream()
                        .map(column -> column.toLowerCase(Locale.ROOT))
                        .distinct()
                        .count()
                < columns.size()) {
            throw new Refusal(line, "the index " + name + " has a column twice");
        }
        return new Definition(Definition.Kind.INDEX, name, columns, false, statement.slice(next - 1, next), line);
    }

    private Definition.Kind kind() {
        if ((accept("unique") && expect("index")) || accept("index")) {
            return Definition.Kind.INDEX;
        }
        boolean temporary = accept("temp") || accept("temporary");
        Token word = statement.at(next++);
        return switch (word.name()) {
            case "view" -> Definition.Kind.VIEW;
            case "table" -> temporary ? Definition.Kind.TEMP_TABLE : Definition.Kind.TABLE;
            case "macro", "function" -> Definition.Kind.MACRO;
            default ->
                throw new Refusal(statement.line(), "CREATE " + upper(word) + " is not supported: " + STATEMENTS);
        };
    }

    private String name(Definition.Kind kind) {
        if (statement.at(next).is("main") && statement.at(next + 1).is(".")) {
            next += 2;
        }
        Token name = statement.at(next++);
        if (name.name().isEmpty() || statement.at(next).is(".")) {
            throw new Refusal(statement.line(), "expected a name without a schema, not " + name.text());
        }
        if (kind == Definition.Kind.TABLE
                && (!FOLDER_NAME.matcher(name.text()).matches()
                        || name.text().getBytes(UTF_8).length > FOLDER_NAME_BYTES)) {
            throw new Refusal(
                    name.line(),
                    "the table name " + Sql.identifier(name.text()) + " cannot be a folder's: use up to "
                            + FOLDER_NAME_BYTES + " bytes of letters, digits and _, with . - or spaces between them");
        }
        return name.text();
    }

    private List<String> columns() {
        List<String> names = new ArrayList<>();
        for (Fragment item : statement.items(next)) {
            if (item.size() != 1 || item.at(0).name().isEmpty()) {
                throw new Refusal(
                        item.line(), "a column list has only names: write CREATE TABLE ... AS SELECT, with casts");
            }
            names.add(item.at(0).text());
        }
        next = statement.closing(next) + 1;
        return names;
    }

    private void checkBrackets() {
        Deque<Token> open = new ArrayDeque<>();
        for (Token token : statement.tokens()) {
            if (token.nesting() > 0) {
                open.push(token);
            } else if (token.nesting() < 0 && open.poll() == null) {
                throw new Refusal(token.line(), "this " + token.text() + " closes nothing");
            }
            if (open.size() > Limits.BRACKET_DEPTH) {
                throw new Refusal(token.line(), "brackets are nested more than " + Limits.BRACKET_DEPTH + " deep");
            }
        }
        if (!open.isEmpty()) {
            throw new Refusal(open.getFirst().line(), "this " + open.getFirst().text() + " is never closed");
        }
    }

    private boolean accept(String word) {
        boolean found = statement.at(next).is(word);
        next += found ? 1 : 0;
        return found;
    }

    private boolean expect(String word) {
        if (!accept(word)) {
            Token found = statement.at(next);
            throw new Refusal(
                    Math.max(statement.line(), found.line()),
                    "expected " + word.toUpperCase(Locale.ROOT) + ", not " + found.text());
        }
        return true;
    }

    private static String upper(Token token) {
        return token.text().toUpperCase(Locale.ROOT);
    }
}

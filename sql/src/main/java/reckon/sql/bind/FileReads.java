package reckon.sql.bind;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.Format;
import reckon.plan.SourceSpec;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.lower.Clock;
import reckon.sql.script.Definition;
import reckon.sql.script.Script;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.MacroBody;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/** Finds where a statement reads files, and evaluates the arguments. No path can lead out of the run's input. */
public record FileReads(Session session) {

    /**
     * The tokens from {@code first} to {@code last} read a source.
     *
     * @param alias to follow whatever stands for them; empty if the user gave one
     */
    public record FileRead(SourceSpec spec, int first, int last, String alias) {
        public Fragment.Edit replaceWith(String table) {
            return new Fragment.Edit(first, last, table + alias);
        }
    }

    /** In the order written, calls first. */
    public List<FileRead> in(Definition definition) {
        Fragment body = definition.body();
        List<FileRead> reads = new ArrayList<>();
        boolean namesFile = false;
        int index = 0;
        while (index < body.size()) {
            boolean isTable = body.callAt(index).equals(SourceSpec.Table.FUNCTION);
            Format format =
                    isTable ? Format.PARQUET : Format.readBy(body.callAt(index)).orElse(null);
            if (format != null) {
                int last = body.closing(index + 1);
                SourceSpec spec =
                        call(format, body.items(index + 1), body.at(index).line());
                reads.add(new FileRead(isTable ? asTable(spec) : spec, index, last, ""));
                index = last;
            }
            namesFile |= Format.ofTableNamed(body.at(index).text()).isPresent();
            index++;
        }
        if (namesFile && definition.kind() == Definition.Kind.MACRO) {
            MacroBody.allIn(body, 0).forEach(macro -> addNamedFiles(body, macro, reads));
        } else if (namesFile) {
            addNamedFiles(body, body.at(0).start(), body.text(), reads);
        }
        return reads;
    }

    private void addNamedFiles(Fragment text, MacroBody body, List<FileRead> reads) {
        int end = Math.min(body.end(), text.at(text.size() - 1).end());
        String query = body.opening() + text.file().substring(body.start(), end);
        if (Lexer.tokens(query).stream().anyMatch(token -> token.is("from"))) {
            addNamedFiles(text, body.start() - body.opening().length(), query, reads);
        }
    }

    /**
     * Only the parser can tell {@code FROM t, 'x.csv'} from {@code SELECT t, 'x.csv'}.
     *
     * @param offset where the text starts in the file
     */
    private void addNamedFiles(Fragment query, int offset, String text, List<FileRead> reads) {
        for (JsonNode table : Nodes.all(session.syntaxTree(text, query.line()))) {
            String path = table.path("table_name").asString("");
            Format format = Format.ofTableNamed(path).orElse(null);
            if (!Nodes.type(table).equals("BASE_TABLE") || format == null) {
                continue;
            }
            int start = offset
                    + Session.before(text, table.path("query_location").asInt(0))
                            .length();
            int index = 0;
            while (index < query.size()
                    && (query.at(index).start() < start
                            || !query.at(index).text().equals(path))) {
                index++;
            }
            if (index == query.size()) {
                throw new Refusal("read " + path + " with " + format.function());
            }
            String stem = path.substring(path.lastIndexOf('/') + 1).split("\\.", 2)[0];
            boolean named = stem.isEmpty() || !table.path("alias").asString("").isEmpty();
            SourceSpec spec =
                    spec(format, List.of(path), new TreeMap<>(), query.at(index).line());
            reads.add(new FileRead(spec, index, index, named ? "" : " AS " + Sql.identifier(stem)));
        }
    }

    private SourceSpec call(Format format, List<Fragment> arguments, int line) {
        if (arguments.isEmpty()) {
            throw new Refusal(line, "the path of the files is missing");
        }
        SortedMap<String, String> options = new TreeMap<>();
        for (Fragment argument : arguments.subList(1, arguments.size())) {
            int value = argument.at(1).is("=") && !argument.at(2).is(">") ? 2 : 3;
            if (argument.at(0).name().isEmpty()
                    || !(argument.at(1).is("=") || argument.at(2).is("="))) {
                throw new Refusal(line, "expected name = value after the path, not " + argument.text());
            }
            options.put(argument.at(0).name(), constant(argument.slice(value, argument.size())));
        }
        return spec(format, paths(arguments.getFirst()), options, line);
    }

    private static SourceSpec asTable(SourceSpec call) {
        if (call.globs().size() != 1 || call.published()) {
            throw new Refusal("iceberg_scan reads one table of the run's input");
        }
        return new SourceSpec.Table(call.globs().getFirst(), call.options());
    }

    private List<String> paths(Fragment argument) {
        if (argument.size() == 1 && argument.at(0).kind() != Token.Kind.WORD) {
            return List.of(argument.at(0).text());
        }
        String type = typeOf(argument);
        if (!type.startsWith("VARCHAR")) {
            throw new Refusal(argument.line(), "a path is text or a list of texts, not " + type);
        }
        String list = type.equals("VARCHAR") ? "[" + argument.text() + "]" : argument.text();
        return session.column("SELECT unnest(" + list + ")").stream()
                .map(path -> path == null ? "" : path)
                .toList();
    }

    private String constant(Fragment value) {
        Token only = value.at(0);
        // DuckDB takes a bare word for a string here, as in compression = gzip.
        if (value.size() == 1 && only.name().matches("(?!true$|false$|null$)\\D.*")) {
            return Sql.literal(only.text());
        }
        String type = typeOf(value);
        String text = session.evaluate(value.text());
        if (text == null) {
            throw new Refusal(value.line(), "the argument " + value.text() + " is NULL");
        }
        return switch (type) {
            case "BOOLEAN", "INTEGER" -> text;
            case "VARCHAR" -> Sql.literal(text);
            default -> "CAST(" + Sql.literal(text) + " AS " + type + ")";
        };
    }

    /** Refuses an argument that is no constant. */
    private String typeOf(Fragment argument) {
        try {
            if (!new Clock(Instant.EPOCH).edits(argument).isEmpty()) {
                throw new Refusal("it reads the clock; pass the value with --set");
            }
            Restrictions.checkArgument(session.plan("SELECT (" + argument.text() + ")", argument.line()));
            return String.valueOf(session.evaluate("typeof(" + argument.text() + ")"));
        } catch (Refusal e) {
            throw new Refusal(
                    argument.line(), "the argument " + argument.text() + " must be a constant: " + e.getMessage());
        }
    }

    private static SourceSpec spec(Format format, List<String> paths, SortedMap<String, String> options, int line) {
        List<String> globs = paths.stream().map(path -> relative(path, line)).toList();
        long published =
                globs.stream().filter(glob -> glob.startsWith(Script.PUBLISHED)).count();
        if (globs.isEmpty()) {
            throw new Refusal(line, "the list of paths is empty");
        }
        if (published == 0) {
            return SourceSpec.inInput(format, globs, options);
        }
        if (published < globs.size() || format != Format.PARQUET) {
            throw new Refusal(line, "tables under " + Script.PUBLISHED + " need a read_parquet of their own");
        }
        return SourceSpec.inWarehouse(
                globs.stream()
                        .map(glob -> glob.substring(Script.PUBLISHED.length()))
                        .toList(),
                options);
    }

    private static String relative(String path, int line) {
        List<String> parts = Arrays.stream(path.split("/"))
                .filter(part -> !part.isEmpty() && !part.equals("."))
                .toList();
        if (parts.isEmpty()
                || parts.contains("..")
                || path.matches("(?s)([/~]|[A-Za-z][A-Za-z0-9+.-]*:/).*")
                // A run's key is no path on a disk, and may hold any character.
                || (!path.startsWith(Script.PUBLISHED) && path.matches("(?s).*[\\\\\\x00].*"))) {
            throw new Refusal(
                    line,
                    "the path " + Sql.literal(path)
                            + " is not under the run's input: write it relative to --input, with / and without ..");
        }
        return String.join("/", parts);
    }
}

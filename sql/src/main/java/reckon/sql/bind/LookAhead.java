package reckon.sql.bind;

import java.util.List;
import java.util.Map;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;
import reckon.plan.SourceSpec;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.bind.FileReads.FileRead;
import reckon.sql.database.Session;
import reckon.sql.database.SideSessions;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;

/** What can be done before the columns of any source are known. It only saves time, so it reports no mistake. */
final class LookAhead {
    /** Their trees are held until they are bound. */
    private static final int MOST_TOKENS = 10_000;

    private record Statement(Definition definition, List<FileRead> reads) {}

    private final Session session;
    private final List<Statement> statements;

    LookAhead(Session session, List<Definition> definitions, Map<String, String> variables) {
        this.session = session;
        this.statements = Lists.map(definitions, definition -> new Statement(definition, reads(definition, variables)));
    }

    /** None if an argument needs an earlier macro, or is wrong; binding the statement will tell which. */
    private List<FileRead> reads(Definition definition, Map<String, String> variables) {
        try {
            Restrictions.checkText(definition.body(), variables);
            return new FileReads(session).in(definition);
        } catch (Refusal e) {
            return List.of();
        }
    }

    List<SourceSpec> sources() {
        return statements.stream()
                .flatMap(statement -> statement.reads().stream())
                .map(FileRead::spec)
                .distinct()
                .toList();
    }

    /** Has each query parsed in the two forms that binding will ask for. */
    void parse(SideSessions side) {
        List<SourceSpec> sources = sources();
        int tokens = 0;
        for (Statement statement : statements) {
            PlanningThread.checkpoint();
            Definition definition = statement.definition();
            tokens += definition.body().size();
            if (tokens <= MOST_TOKENS
                    && definition.kind() != Definition.Kind.MACRO
                    && definition.kind() != Definition.Kind.INDEX) {
                List<Fragment.Edit> standIns = Lists.map(
                        statement.reads(),
                        read -> read.replaceWith(Sql.identifier(Tables.standIn(sources.indexOf(read.spec())))));
                session.parseAhead(definition.body().text(), side);
                session.parseAhead(definition.select(definition.body().text(standIns)), side);
            }
        }
    }
}

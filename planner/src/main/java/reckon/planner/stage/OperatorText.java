package reckon.planner.stage;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.WindowCall;
import reckon.planner.ExprText;

/** Operators in an analyst's words. */
final class OperatorText {
    private OperatorText() {}

    /** One operator, without those below it. */
    static String of(Rel operator, List<Source> sources) {
        return switch (operator) {
            case Rel.Scan scan -> "scan " + globs(scan, sources);
            case Rel.Values _ -> "constant rows";
            case Rel.Read read -> "read " + read.step();
            case Rel.Filter filter ->
                "filter" + listed(" on ", List.copyOf(filter.predicate().reads()));
            case Rel.Project project ->
                "compute"
                        + listed(
                                " ",
                                Lists.map(
                                        Lists.filter(
                                                project.assignments(), made -> !(made.value() instanceof Expr.Ref)),
                                        Assignment::column));
            case Rel.Join join ->
                join.kind().name().toLowerCase(Locale.ROOT) + " join" + listed(" on ", join.leftKeys());
            case Rel.Aggregate aggregate ->
                (aggregate.calls().isEmpty() ? "distinct" : "aggregate") + listed(" by ", aggregate.keys());
            case Rel.Window window ->
                String.join(", ", Lists.distinct(Lists.map(window.calls(), WindowCall::function)))
                        + listed(" by ", window.keys());
            case Rel.Dedup dedup -> "dedup" + listed(" by ", dedup.keys());
            case Rel.Union _ -> "union all";
            case Rel.Limit limit ->
                limit.count() == Long.MAX_VALUE ? "offset " + limit.offset() : "limit " + limit.count();
            case Rel.Unnest _ -> "unnest";
            case Rel.Numbering _ -> "next_number";
            case Rel.Opaque _ -> "query";
            case Rel.SieveBits bits -> "summarise keys" + listed(" ", bits.keys());
            case Rel.Sieve sieve ->
                "sieve" + listed(" by ", sieve.keys())
                        + sieve.shape()
                                .spared(sieve.keys())
                                .map(spared -> ", unless " + ExprText.of(spared))
                                .orElse("");
            case Rel.Lookup lookup -> "look up the claims" + listed(" of ", lookup.leftKeys());
            case Rel.Receive _ -> "receive";
            case Rel.AssignRange _ -> "assign ranges";
            case Rel.Sample _ -> "sample";
        };
    }

    /** What a stage's name says of an operator, if it is worth a word. */
    static Optional<String> verb(Rel operator) {
        return Optional.ofNullable(
                switch (operator) {
                    case Rel.Scan _ -> "scan";
                    case Rel.Join _ -> "join";
                    case Rel.Aggregate _ -> "aggregate";
                    case Rel.Window _ -> "rank";
                    case Rel.Dedup _ -> "dedup";
                    case Rel.Limit _ -> "limit";
                    case Rel.Numbering _ -> "number";
                    case Rel.Lookup _ -> "look up";
                    case Rel.Opaque _ -> "run";
                    case Rel.SieveBits _ -> "summarise keys of";
                    case Rel.Values _, Rel.Read _, Rel.Filter _, Rel.Project _, Rel.Union _, Rel.Unnest _ -> null;
                    case Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> null;
                });
    }

    static String globs(Rel.Scan scan, List<Source> sources) {
        List<String> globs = sources.get(scan.source()).spec().globs();
        return globs.size() <= 2 ? String.join(", ", globs) : globs.getFirst() + " and " + (globs.size() - 1) + " more";
    }

    private static String listed(String before, List<Column> columns) {
        return columns.isEmpty() ? "" : before + ExprText.names(columns);
    }
}

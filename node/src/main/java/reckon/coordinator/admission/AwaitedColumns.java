package reckon.coordinator.admission;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.records.AdmittedPlan;
import reckon.ledger.Execution;
import reckon.ledger.Run;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Spelling;
import reckon.plan.StagePlan;
import reckon.plan.Type;
import reckon.sql.database.Types;

/**
 * Tells a reader that lacks only what an open run is the first to publish from one with a mistake, which is refused at once.
 * It is such a reader if it names one of those columns, or if the run has no plan yet.
 * A wrong yes only puts the refusal off until the reader's turn.
 */
record AwaitedColumns(Majority majority, PublishedView view, PipelineRequest request) {
    boolean mayComeFrom(List<Run> open) {
        return open.stream().anyMatch(this::mayComeFrom);
    }

    private boolean mayComeFrom(Run writer) {
        List<PublishedView.Columns> reads =
                Lists.filter(view.columnsRead(), read -> view.runs().wouldShow(writer, read.path()));
        return !reads.isEmpty()
                && tablesOf(writer)
                        .map(tables -> reads.stream()
                                .flatMap(read -> newNamesIn(tables, read))
                                .anyMatch(this::isNamed))
                        .orElse(true);
    }

    private static Stream<String> newNamesIn(List<StagePlan.Table> tables, PublishedView.Columns read) {
        return tables.stream()
                .filter(table -> read.path().mayMatchTable(table.name()))
                .flatMap(table -> table.columns().stream())
                .flatMap(column -> newNamesIn(column, read.fields()));
    }

    /** Empty if it has no plan yet, or has been published since. */
    private Optional<List<StagePlan.Table>> tablesOf(Run writer) {
        return majority.read(now -> now.runById(writer.id())
                        .filter(run -> !run.isUnplanned())
                        .flatMap(run -> now.execution(run.id())))
                .map(Execution::plan)
                .filter(AdmittedPlan::isOfThisRelease)
                .map(plan -> AdmittedPlan.decode(plan).stages().tables());
    }

    /** Its own, or those of the fields that it has gained. */
    private static Stream<String> newNamesIn(Column column, List<Source.Field> known) {
        return known.stream()
                .filter(field -> Spelling.same(field.name(), column.name()))
                .findFirst()
                .map(field -> fieldsOf(column.type())
                        .filter(name -> fieldsOf(field.type()).noneMatch(Spelling.like(name))))
                .orElseGet(() -> Stream.of(column.name()));
    }

    /** At any depth. */
    private static Stream<String> fieldsOf(Type type) {
        return Stream.concat(
                type.kind() == Type.Kind.STRUCT && !Types.isTuple(type)
                        ? Types.fieldNames(type).stream()
                        : Stream.empty(),
                type.children().stream().flatMap(AwaitedColumns::fieldsOf));
    }

    private boolean isNamed(String name) {
        return Pattern.compile(
                        "(?<!\\w)" + Pattern.quote(name) + "(?!\\w)",
                        Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS)
                .matcher(request.sql() + " " + request.variables().values())
                .find();
    }
}

package reckon.cli;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StagePlan;

/**
 * What a run reads of one source.
 *
 * @param names of the columns
 * @param filter passes the rows that any of its scans' filters does
 * @param opens leaves out the files of earlier runs whose bounds rule out the filter
 */
record PlannedScans(Set<String> names, Expr filter, Predicate<Source.PinnedFile> opens) {
    /** Empty if the pipeline has no plan. */
    static Optional<PlannedScans> of(SourceSpec spec, Supplier<StagePlan> planning) {
        StagePlan plan;
        try {
            plan = planning.get();
        } catch (ReckonException refused) {
            return Optional.empty();
        }
        List<Rel> operators = plan.stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .toList();
        List<Rel> scans = Lists.filter(
                operators,
                rel -> rel instanceof Rel.Scan scan
                        && plan.sources().get(scan.source()).spec().equals(spec));
        List<Expr> filters = operators.stream()
                .flatMap(rel -> rel instanceof Rel.Filter above && scans.contains(above.input())
                        ? Stream.of(above.predicate())
                        : Stream.empty())
                .toList();
        Expr filter = !scans.isEmpty() && filters.size() == scans.size() ? Expr.or(filters) : Expr.Literal.TRUE;
        return Optional.of(new PlannedScans(
                scans.stream()
                        .flatMap(scan -> scan.columns().stream())
                        .map(Column::name)
                        .collect(Collectors.toSet()),
                filter,
                opened(spec, plan)));
    }

    private static Predicate<Source.PinnedFile> opened(SourceSpec spec, StagePlan plan) {
        List<Source> sources =
                Lists.filter(plan.sources(), source -> source.spec().equals(spec));
        if (!spec.published() || spec instanceof SourceSpec.Claimed || sources.isEmpty()) {
            return _ -> true;
        }
        Set<String> paths = sources.stream()
                .flatMap(source -> source.files().stream())
                .map(Source.PinnedFile::path)
                .collect(Collectors.toSet());
        return file -> paths.contains(file.path());
    }

    /** At least one, since a file cannot have only rows. */
    List<Column> among(List<Column> columns) {
        List<Column> read = Lists.filter(columns, column -> names.contains(column.name()));
        return read.isEmpty() ? columns.subList(0, 1) : read;
    }
}

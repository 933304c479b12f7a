package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/** The promises of a plan that running its SQL would not test, because DuckDB adds casts and renames duplicates. */
final class PlanChecker {
    private PlanChecker() {}

    static void check(Rel body, Pipeline pipeline) {
        List<Column> defined = new ArrayList<>();
        body.operators().forEach(rel -> {
            List<Column> inherited = rel.inputs().stream()
                    .flatMap(input -> input.columns().stream())
                    .toList();
            assertThat(rel.columns()).doesNotHaveDuplicates().allMatch(column -> column.id() < pipeline.nextColumnId());
            rel.columns().stream().filter(column -> !inherited.contains(column)).forEach(defined::add);
            checkTypes(rel);
        });
        assertThat(defined).doesNotHaveDuplicates();
    }

    private static void checkTypes(Rel rel) {
        switch (rel) {
            case Rel.Project project ->
                assertThat(project.assignments()).isNotEmpty().allSatisfy(assignment -> {
                    assertThat(assignment.value().type())
                            .isEqualTo(assignment.column().type());
                    checkTypes(assignment.value());
                });
            case Rel.Filter filter -> checkTypes(filter.predicate());
            case Rel.Join join ->
                assertThat(join.keys())
                        .allMatch(key -> key.left().type().equals(key.right().type()));
            case Rel.Union union ->
                union.branches()
                        .forEach(branch -> assertThat(branch.columns().stream().map(Column::type))
                                .isEqualTo(union.columns().stream()
                                        .map(Column::type)
                                        .toList()));
            default -> {}
        }
    }

    private static void checkTypes(Expr expr) {
        if (expr instanceof Expr.Compare compare) {
            assertThat(compare.left().type()).isEqualTo(compare.right().type());
        }
        expr.operands().forEach(PlanChecker::checkTypes);
    }
}

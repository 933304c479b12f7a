package reckon.plan.published;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.Provenance;
import reckon.plan.PublishedPath;
import reckon.plan.TableOutline;
import reckon.plan.TaskReport;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexUse;
import reckon.plan.night.Night;

/**
 * How a run bears on other runs. It is settled at admission, and the ledger and the warehouse keep it for good.
 *
 * @param recorded false for a run of stored format 1, which may have read and written any table
 * @param tables the names of its outputs
 * @param reads its paths under {@code published/}
 * @param replaces the key of the run that it corrects
 * @param night what it was asked to do; null for a run of stored format 1
 * @param indexes null up to stored format 3, and while the run has no plan
 * @param contents of its tables, from the commit on; empty up to stored format 4
 * @param provenance null up to stored format 7, and while the run has no plan
 * @param project it meets only the runs of this one; {@link Project#NONE} up to stored format 8
 * @param warnings those of its tables that are the rows of {@code WARN} checks; empty up to stored format 9
 */
public record RunProfile(
        boolean recorded,
        List<String> tables,
        List<String> reads,
        @Nullable String replaces,
        @Nullable Night night,
        @Nullable IndexUse indexes,
        List<TableOutline> contents,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Provenance provenance,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String project,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
    public static final RunProfile UNRECORDED = new RunProfile(false, List.of(), List.of(), null);

    /** The table of the rows that {@code store_rejects} has left out. */
    public static final String REJECTS_TABLE = "reject_errors";

    public RunProfile {
        contents = Objects.requireNonNullElse(contents, List.of());
        warnings = Objects.requireNonNullElse(warnings, List.of());
        project = Objects.requireNonNullElse(project, Project.NONE);
    }

    public RunProfile(
            boolean recorded,
            List<String> tables,
            List<String> reads,
            @Nullable String replaces,
            @Nullable Night night,
            @Nullable IndexUse indexes) {
        this(recorded, tables, reads, replaces, night, indexes, List.of(), null, Project.NONE, List.of());
    }

    public RunProfile(boolean recorded, List<String> tables, List<String> reads, @Nullable String replaces) {
        this(recorded, tables, reads, replaces, null, null);
    }

    public RunProfile billing(@Nullable Night billed) {
        return new RunProfile(
                recorded, tables, reads, replaces, billed, indexes, contents, provenance, project, warnings);
    }

    public RunProfile in(String owner) {
        return new RunProfile(recorded, tables, reads, replaces, night, indexes, contents, provenance, owner, warnings);
    }

    public RunProfile with(Provenance known) {
        return new RunProfile(recorded, tables, reads, replaces, night, indexes, contents, known, project, warnings);
    }

    public RunProfile warningIn(List<String> checks) {
        return new RunProfile(recorded, tables, reads, replaces, night, indexes, contents, provenance, project, checks);
    }

    public RunProfile inTurn(long number) {
        return new RunProfile(
                recorded,
                tables,
                reads,
                replaces,
                night,
                indexes == null ? null : indexes.inTurn(number),
                contents,
                provenance,
                project,
                warnings);
    }

    /** With the claims and the contents that these files of the run hold. */
    public RunProfile writtenAs(List<TaskReport.OutputFile> files) {
        List<TableOutline> outlines = Lists.grouped(files, TaskReport.OutputFile::table).stream()
                .flatMap(own -> TableOutline.of(own).stream())
                .filter(outline -> !Claims.isTable(outline.table()))
                .toList();
        return new RunProfile(
                recorded,
                tables,
                reads,
                replaces,
                night,
                indexes == null ? null : indexes.writtenAs(files),
                outlines,
                provenance,
                project,
                warnings);
    }

    /** Whether two executions of a run have left the same claims and contents. */
    public boolean hasRowsOf(RunProfile other) {
        return use().claims().equals(other.use().claims()) && contents.equals(other.contents);
    }

    /** Those by which its pipeline can be told. Any pipeline may have rejects, or a check of the same name. */
    public List<String> tellingTables() {
        return Lists.filter(ownTables(), name -> !warnings.contains(name));
    }

    /** Without the one that Reckon adds. */
    public List<String> ownTables() {
        return Lists.filter(tables, name -> !name.equals(REJECTS_TABLE));
    }

    /** For a run that the leader submits itself. */
    public RunProfile buildingClaims() {
        return new RunProfile(
                recorded,
                tables,
                reads,
                replaces,
                night,
                use().buildingClaims(),
                contents,
                provenance,
                project,
                warnings);
    }

    public IndexUse use() {
        return indexes == null ? IndexUse.NONE : indexes;
    }

    public List<PublishedPath> paths() {
        return Lists.map(reads, text -> new PublishedPath(project, text));
    }
}

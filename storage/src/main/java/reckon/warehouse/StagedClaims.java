package reckon.warehouse;

import java.util.List;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/** Finishes a run whose hidden tables of claims are no longer staged. Calls block. */
public record StagedClaims(Warehouse warehouse) {
    /** As {@link Warehouse#missing}, without the claims that {@link ClaimFiles} has taken over already. */
    public List<OutputFile> missing(String runId, List<OutputFile> files) {
        List<OutputFile> missing = warehouse.missing(runId, files);
        List<String> kept = Lists.filter(
                claimTablesOf(missing),
                table -> warehouse
                        .claims()
                        .filesIn(Claims.folderOf(
                                Lists.filter(files, file -> file.table().equals(table))))
                        .isPresent());
        return Lists.filter(missing, file -> !kept.contains(file.table()));
    }

    /** A visible run can be neither made again nor void. Its lost claims then stop only the runs that need them. */
    public Receipt publish(Publication run) {
        try {
            return warehouse.publish(run);
        } catch (ReckonException e) {
            List<OutputFile> claims = Lists.filter(run.files(), file -> Claims.isTable(file.table()));
            List<String> lost = claims.isEmpty()
                    ? List.of()
                    : claimTablesOf(missing(run.receipt().runId(), claims));
            if (lost.isEmpty() || !warehouse.shows(run.receipt())) {
                throw e;
            }
            return warehouse.publish(
                    new Publication(run.receipt(), Lists.filter(run.files(), file -> !lost.contains(file.table()))));
        }
    }

    private static List<String> claimTablesOf(List<OutputFile> files) {
        return files.stream()
                .map(OutputFile::table)
                .filter(Claims::isTable)
                .distinct()
                .toList();
    }
}

package reckon.warehouse;

import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.TaskReport.OutputFile;
import reckon.warehouse.Warehouse.Published;

/**
 * The checksums of a run whose manifest has none, as those of release 0.1.0 have not. They are taken once, by the first
 * leader that meets the run, and so show only later damage. The record is a second manifest, in the same order.
 */
public record LateChecksums(Records records) {
    public static boolean areLacking(Published run) {
        return run.files().stream().anyMatch(file -> file.checksum() == null);
    }

    public void keep(Published run, List<OutputFile> summed) {
        records.add(nameOf(run), new Manifest(run.receipt(), summed).bytes());
    }

    Published addTo(Published run) {
        if (!areLacking(run)) {
            return run;
        }
        return records.parse(nameOf(run), in -> Manifest.read(in, Records.FOLDER + "/" + nameOf(run), true))
                .map(Manifest::files)
                .filter(summed -> summed.size() == run.files().size())
                .map(summed -> IntStream.range(0, summed.size())
                        .mapToObj(i -> summed.get(i).at(run.files().get(i).location()))
                        .toList())
                .map(files -> new Published(run.location(), run.receipt(), files))
                .orElse(run);
    }

    private static String nameOf(Published run) {
        return "checksums-" + Names.encode(run.receipt().runId()) + ".json";
    }
}

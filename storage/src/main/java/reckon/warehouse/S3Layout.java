package reckon.warehouse;

import java.util.List;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;

/** The places of a warehouse on an object store. Files stay where attempts put them, and only manifests are inside. */
record S3Layout(S3Address warehouse) {
    static S3Layout of(String address) {
        S3Address warehouse = S3Address.parse(address);
        if (warehouse.key().isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A warehouse keeps its files beside itself, so it needs a prefix, such as "
                            + warehouse.resolve("warehouse"));
        }
        if (warehouse.bucket().endsWith("--x-s3")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A warehouse cannot lie in the directory bucket " + warehouse.bucket()
                            + ", which lists in no order and checks no MD5. Use a general purpose bucket.");
        }
        return new S3Layout(warehouse);
    }

    S3Address data() {
        return new S3Address(warehouse.bucket(), warehouse.key() + ".data");
    }

    S3Address shelf() {
        return new S3Address(warehouse.bucket(), warehouse.key() + ".work");
    }

    S3Address data(String runId) {
        return data().resolve(Names.encode(runId));
    }

    /** Where a run's files are in this copy of the warehouse, whichever one they were written to. */
    List<OutputFile> here(List<OutputFile> files) {
        return files.stream()
                .map(file -> {
                    List<String> parts = List.of(file.location().split("/", -1));
                    List<String> runTableAndName = parts.subList(Math.max(0, parts.size() - 3), parts.size());
                    return file.at(
                            data().resolve(String.join("/", runTableAndName)).toString());
                })
                .toList();
    }

    /** Beside the runs' files, so that a listing of the warehouse shows nothing but manifests. */
    S3Address records() {
        return data().resolve(Records.FOLDER);
    }

    S3Address manifest(String key) {
        return warehouse.resolve(Names.encode(key) + "/" + Manifest.FILE_NAME);
    }
}

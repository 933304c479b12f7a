package reckon.warehouse;

import java.util.List;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** The store itself copies claims out of their run's prefix, so no byte passes through this process. */
record S3Claims(S3Store store, S3Address records) implements ClaimFiles.Place {
    @Override
    public void copy(List<OutputFile> files, String folder) {
        var _ = Requests.forEach(files, file -> {
            S3Address to = records.resolve(folder + ClaimFiles.nameOf(file));
            store.copy(S3Address.parse(file.location()), to);
            return to;
        });
    }

    @Override
    public String locationOf(String name) {
        return records.resolve(name).toString();
    }

    @Override
    public void delete(String folder) {
        var _ = Requests.forEach(
                store.list(records.bucket(), records.resolve(folder).key()), object -> {
                    store.delete(object.address());
                    return object;
                });
    }
}

package reckon.input.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.input.facts.VerifiedChecksums;
import reckon.input.scan.Digests;
import reckon.input.store.Checksums;
import reckon.plan.Source.PinnedFile;

/**
 * Has listed checksums taken by scans that read the files anyway, and stores those that are right. A wrong one is left for
 * {@link ListedChecksums} to find and to word. Safe for any thread.
 */
public final class ScannedChecksums {
    private final InputFiles files;
    private final Map<String, String> listed;
    private @Nullable VerifiedChecksums verified;

    /** @param listed by path */
    ScannedChecksums(InputFiles files, Map<String, String> listed) {
        this.files = files;
        this.listed = listed;
    }

    /** By path, the algorithm of each checksum that is not verified yet. To be asked before the files are read. */
    public synchronized Map<String, String> wantedOf(List<PinnedFile> batch) {
        Map<String, String> algorithms = new HashMap<>();
        for (PinnedFile file : batch) {
            String checksum = listed.get(file.path());
            if (checksum != null && !verified().has(file, checksum)) {
                algorithms.put(file.path(), Checksums.algorithmsOf(checksum));
            }
        }
        return algorithms;
    }

    public synchronized void note(String path, Digests.@Nullable Digest digest) {
        if (digest != null && digest.checksum().equals(listed.get(path))) {
            verified().confirm(path, digest.version());
        }
    }

    /** Blocks until they are stored. */
    public synchronized void keep() {
        if (verified != null) {
            verified.keep();
        }
    }

    private VerifiedChecksums verified() {
        if (verified == null) {
            verified = new VerifiedChecksums(files.shared().shelf(), files.root());
        }
        return verified;
    }
}

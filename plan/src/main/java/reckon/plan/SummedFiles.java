package reckon.plan;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import reckon.plan.Source.PinnedFile;

/**
 * A source's files, with their rows added up once. Planning asks for that sum thousands of times, and a night has 100,000 files.
 * Until it is asked for, no file is looked at, since a worker decodes only its own.
 */
final class SummedFiles extends AbstractList<PinnedFile> implements RandomAccess {
    private final List<PinnedFile> files;
    private volatile long rows = -1;

    private SummedFiles(List<PinnedFile> files) {
        this.files = files;
    }

    /** @param files must not change */
    static SummedFiles of(List<PinnedFile> files) {
        return files instanceof SummedFiles summed ? summed : new SummedFiles(files);
    }

    long rows() {
        if (rows < 0) {
            rows = files.stream().mapToLong(PinnedFile::rows).sum();
        }
        return rows;
    }

    @Override
    public PinnedFile get(int index) {
        return files.get(index);
    }

    @Override
    public int size() {
        return files.size();
    }
}

package reckon.input.table;

import java.util.List;

/** A run's input. Paths are relative to it, and one that the node may not read is refused. Any thread may call. */
public interface TableStore {
    /** As in {@link reckon.plan.Mounts#root}. */
    String root();

    /** The paths of the files that lie directly in a folder. */
    List<String> list(String folder);

    byte[] read(String path);

    /** As {@link reckon.input.site.InputSite#makeRoom}. */
    void makeRoom(int files);
}

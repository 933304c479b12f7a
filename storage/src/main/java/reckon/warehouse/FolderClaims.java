package reckon.warehouse;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.List;
import reckon.plan.TaskReport.OutputFile;

/** Claims are hard links, which cost no copy and stay when the other name is deleted. */
record FolderClaims(FolderLayout layout, Disk disk) implements ClaimFiles.Place {
    @Override
    public void copy(List<OutputFile> files, String folder) throws IOException {
        Path target = layout.records().resolve(folder);
        disk.createFolders(target);
        for (OutputFile file : files) {
            try {
                disk.link(target.resolve(ClaimFiles.nameOf(file)), Path.of(file.location()));
            } catch (FileAlreadyExistsException _) {
                // Another publisher has come this far.
            }
        }
        for (Path each = target; each != null && each.startsWith(layout.records()); each = each.getParent()) {
            disk.sync(each);
        }
    }

    @Override
    public String locationOf(String name) {
        return layout.records().resolve(name).toString();
    }

    @Override
    public void delete(String folder) throws IOException {
        disk.deleteTree(layout.records().resolve(folder));
    }
}

package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.published.Publication;

/**
 * The keys that runs have claimed. They lie among the {@link Records}, so they outlive their runs' tables. Each folder
 * has the Parquet files of one run and index, and a list of their checksums, which is written last. Calls block.
 */
public final class ClaimFiles {
    private static final StoredFormat FORMAT = new StoredFormat(2, 1);
    private static final String LIST = "_files";

    /** What differs between a folder and an object store. Names are those of records. */
    interface Place {
        /** Durably, under their own file names. It can be repeated. */
        void copy(List<OutputFile> files, String folder) throws IOException;

        String locationOf(String name);

        void delete(String folder) throws IOException;
    }

    private final Records records;
    private final Place place;

    ClaimFiles(Records records, Place place) {
        this.records = records;
        this.place = place;
    }

    /**
     * Keeps a run's hidden tables, and returns what is left to publish.
     *
     * @param staged its files, where they are now
     */
    Publication takeFrom(Publication publication, List<OutputFile> staged) {
        var _ = Requests.forEach(
                Lists.grouped(Lists.filter(staged, file -> Claims.isTable(file.table())), OutputFile::table), files -> {
                    keep(Claims.folderOf(files), files);
                    return files;
                });
        return new Publication(
                publication.receipt(), Lists.filter(publication.files(), file -> !Claims.isTable(file.table())));
    }

    public void keep(String folder, List<OutputFile> files) {
        if (records.exists(pathOf(folder) + LIST)) {
            return;
        }
        try {
            place.copy(files, pathOf(folder));
        } catch (IOException e) {
            throw ReckonException.of("write " + locationOf(folder), e);
        }
        var _ = records.create(pathOf(folder) + LIST, FORMAT.pack(Lists.map(files, file -> file.at(nameOf(file)))));
    }

    /** Empty if the list is missing or damaged. */
    public Optional<List<OutputFile>> filesIn(String folder) {
        return records.parse(pathOf(folder) + LIST, InputStream::readAllBytes)
                .flatMap(ClaimFiles::unpack)
                .map(files ->
                        Lists.map(List.of(files), file -> file.at(place.locationOf(pathOf(folder) + file.location()))));
    }

    private static Optional<OutputFile[]> unpack(byte[] list) {
        try {
            return Optional.of(FORMAT.unpack(list, OutputFile[].class, LIST));
        } catch (ReckonException damaged) {
            return Optional.empty();
        }
    }

    public void delete(String folder) {
        try {
            place.delete(pathOf(folder));
        } catch (IOException e) {
            throw ReckonException.of("delete " + locationOf(folder), e);
        }
    }

    public String locationOf(String folder) {
        return place.locationOf(pathOf(folder));
    }

    static String nameOf(OutputFile file) {
        return String.valueOf(Path.of(file.location()).getFileName());
    }

    private static String pathOf(String folder) {
        return "claims/" + folder + "/";
    }
}

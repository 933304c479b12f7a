package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a source's files are read, as admission has settled it. Every task gets all of it and needs little, so what grows with
 * the files stays packed in texts, which {@code reckon.input.pin.Pins} reads.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Pinning {
    Pinning NONE = new Outline(false);

    /** Only its columns are known. */
    record Outline(boolean guessesIntegers) implements Pinning {}

    /** That of a source whose files are pinned one by one. */
    sealed interface OfFiles extends Pinning {
        Index index();

        OfFiles with(Index other);
    }

    /** @param whyText a sentence for each column that was guessed to be text */
    record Delivered(Index index, List<String> whyText, boolean guessesIntegers) implements OfFiles {
        @Override
        public Delivered with(Index other) {
            return new Delivered(other, whyText, guessesIntegers);
        }
    }

    /**
     * @param checksums for each file that of its manifest, or blanks if that has none
     * @param footers likewise, of its footer
     * @param runs for each folder of files, the key of its run
     */
    record FromRuns(Index index, String checksums, String footers, SortedMap<String, String> runs) implements OfFiles {
        @Override
        public FromRuns with(Index other) {
            return new FromRuns(other, checksums, footers, runs);
        }
    }

    /**
     * @param table what the pipeline names
     * @param extras by a file's number, its constant columns and its deletes if it has any, as JSON
     * @param sharedDeletes the files of deletes that many data files use, each as JSON
     */
    record Snapshot(
            Index index,
            String table,
            String metadataFile,
            SortedMap<Integer, String> extras,
            List<String> sharedDeletes)
            implements OfFiles {
        @Override
        public Snapshot with(Index other) {
            return new Snapshot(other, table, metadataFile, extras, sharedDeletes);
        }
    }

    /**
     * The claims of earlier runs, whose files only a scan finds.
     *
     * @param pages by name, the list of the pages of each kind of claims, and each page's packed lines
     * @param greatest of the first column of all keys, if it is known
     */
    record ClaimPages(
            SortedMap<String, String> pages, @Nullable String greatest) implements Pinning {}

    /**
     * @param layouts the different ones, each as JSON
     * @param files for each, the number of its layout and the time of its newest copy, in digits of a fixed width
     * @param filename the column that has each file's path, if there is one
     * @param hive whether folders such as {@code day=1} give columns
     */
    record Index(
            List<String> layouts,
            String files,
            @Nullable String filename,
            boolean hive,
            boolean unionByName,
            Copies copies) {
        public Index with(Copies others) {
            return new Index(layouts, files, filename, hive, unionByName, others);
        }
    }

    /**
     * Which copies of the files may be read.
     *
     * @param older for each file, by how much its other copies are older than the newest. Empty if none is.
     * @param stamps a hash of the stamps of the files that a fingerprint covers only in part
     * @param anyWillDo whether what is read will be compared with a record
     * @param vouched by the number of a file whose copy here was vouched for, the time that this copy had then
     * @param vouchers by path, a reading of all of a pinned copy as JSON, where admission has taken one
     * @param compared by the path of a large file on the workers' disks, its listed checksums and the copies that had them
     */
    record Copies(
            String older,
            String stamps,
            boolean anyWillDo,
            SortedMap<Integer, Long> vouched,
            SortedMap<String, String> vouchers,
            SortedMap<String, Compared> compared) {
        public Copies(String older, String stamps) {
            this(older, stamps, false, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        }
    }

    /** @param stamps hashes of those under which copies had the checksums, in ascending order */
    record Compared(String checksums, List<Long> stamps) {}
}

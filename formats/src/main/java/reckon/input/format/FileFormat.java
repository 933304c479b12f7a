package reckon.input.format;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.Database;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source;

/**
 * Reads one file format, in the steps of a run: sites survey their files, the leader settles the source's columns, and samples
 * and scans open the pinned files. Listing, pinning, folder keys and filters are the same for all formats. Any thread may call it.
 */
public interface FileFormat extends Format.Reader {
    static FileFormat of(Format format) {
        return (FileFormat) format.reader();
    }

    /** The named arguments that its function takes, besides those of every source. */
    Set<String> options();

    /** A sentence to end the refusal of another one, or nothing. */
    default String adviceOn(String option) {
        return "";
    }

    /** The record in which its layouts say how their files are read. */
    Class<? extends Dialect> dialect();

    /**
     * @param entries sorted by path
     * @param voters if the site has only a share of the files, those that {@link #surveyInShares} has named
     * @param database may read the scratch folder
     * @param onFile is to be told of each file that has been read
     */
    record Surveying(
            Store store,
            List<Store.Entry> entries,
            ReadOptions options,
            @Nullable Set<String> voters,
            Database database,
            Runnable onFile) {}

    /** Describes some files of one site, and reads as little of each as it can. */
    Survey survey(Surveying files);

    /** @param all surveys the files in shares, and is given the only ones whose values need be looked at, or null */
    default Survey surveyInShares(List<String> paths, Function<@Nullable Set<String>, Survey> all) {
        return all.apply(null);
    }

    /**
     * The source's stored columns. Files with types of their own get the narrowest that holds them all.
     *
     * @param seen every column that one of the files has
     */
    default List<Source.Field> columns(List<SeenColumn> seen, List<AgreedFile> files, ReadOptions options) {
        var published = options.publishedTypes();
        return Lists.map(seen, column -> column.asStored(options.unionByName(), published));
    }

    /**
     * Checks the files against the source's columns.
     *
     * @param fields with those that the paths give
     * @param trustsGuesses whether a scan takes every value that fits a guessed type
     */
    default Settled settle(
            List<AgreedFile> files, List<Source.Field> fields, ReadOptions options, boolean trustsGuesses) {
        return () -> files;
    }

    /** It must fail unless the file is still the pinned one: see {@link Pin#requireVersion}. */
    Pieces open(Pin pin, OpenFile file);

    /** @param database is opened with {@link Sampler#settings} */
    default Sample sample(SampleRequest request, OpenFile file, Supplier<Database> database) {
        return new Sampler(request, database.get()).take(0, () -> open(request.pin(), file));
    }

    /** The same rows, if it has a quicker way that may take as much memory as a scan. Only workers ask. */
    default Optional<Sample> sampleQuickly(SampleRequest request, OpenFile file) {
        return Optional.empty();
    }
}

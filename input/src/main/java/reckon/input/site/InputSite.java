package reckon.input.site;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.PublishedFile;
import reckon.input.store.Origin;
import reckon.input.store.Store;
import reckon.plan.SourceSpec;
import reckon.work.Shelf;

/** A place that holds input files. Requests and replies are plain records, so it can be on another machine. */
public interface InputSite {
    /** Describes the files that match. Having none is no error, since another site may have them. */
    Survey survey(SurveyRequest request);

    /** @param onFirst may be given the survey of the first file alone, if that comes much sooner */
    default Survey survey(SurveyRequest request, Consumer<Survey> onFirst) {
        return survey(request);
    }

    /**
     * Waits until the asker has room for more files, or refuses them. A survey does that itself for the files that it has
     * to find, and whoever learns of files in another way calls this.
     */
    default void makeRoom(int files) {}

    /** @param spec with one glob */
    Store.Level levelOf(String root, SourceSpec spec, String folder);

    Sample sample(SampleRequest request);

    /** Where its asker keeps what it has found out about these files. */
    default Shelf shelf() {
        return Shelf.none();
    }

    /** Those of the files that it has. */
    List<Inspection.Found> inspect(Inspection inspection);

    /**
     * @param root a folder or an {@code s3://} address
     * @param published the files of a source that reads earlier runs, each once and sorted by path
     * @param listed if the asker has made the listing, the files of it to describe, sorted by path
     * @param folders if only these are to be listed
     * @param voters if the asker has made the listing, the only files whose values need be looked at
     * @param only if it is settled which paths the run has, those. Any other file is as if it were not there.
     */
    record SurveyRequest(
            String root,
            SourceSpec spec,
            List<PublishedFile> published,
            @Nullable List<ListedFile> listed,
            @Nullable List<String> folders,
            @Nullable Set<String> voters,
            @Nullable Set<String> only) {
        public SurveyRequest(String root, SourceSpec spec) {
            this(root, spec, List.of());
        }

        public SurveyRequest(String root, SourceSpec spec, List<PublishedFile> published) {
            this(root, spec, published, null, null, null, null);
        }

        /** A table's request names all of its files, which a share has no use for. */
        SurveyRequest of(List<ListedFile> objects) {
            SourceSpec own = spec instanceof SourceSpec.TableFiles ? new SourceSpec.TableFiles(List.of()) : spec;
            return new SurveyRequest(root, own, published, objects, null, voters, null);
        }

        SurveyRequest withVoters(@Nullable Set<String> likely) {
            return new SurveyRequest(root, spec, published, listed, folders, likely, only);
        }

        public SurveyRequest within(@Nullable List<String> some) {
            return new SurveyRequest(root, spec, published, listed, some, voters, only);
        }

        public SurveyRequest keptTo(@Nullable Set<String> paths) {
            return new SurveyRequest(root, spec, published, listed, folders, voters, paths);
        }

        boolean wants(String path) {
            return only == null || only.contains(path);
        }
    }

    /** A {@link Store.Entry} without its place, which can differ from machine to machine. */
    record ListedFile(String path, long bytes, long modifiedMillis, String version, Origin origin) {
        static ListedFile of(Store.Entry entry) {
            return new ListedFile(entry.path(), entry.bytes(), entry.modifiedMillis(), entry.version(), entry.origin());
        }

        Store.Entry entry() {
            return new Store.Entry(path, bytes, modifiedMillis, version, origin, null);
        }
    }
}

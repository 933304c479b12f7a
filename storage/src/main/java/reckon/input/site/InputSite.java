package reckon.input.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.input.catalog.PublishedFile;
import reckon.input.pin.Pin;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** A place that holds input files. Requests and replies are plain records, so it can be on another machine. */
public interface InputSite {
    /** Describes the files that match. Having none is no error, since another site may have them. */
    Survey survey(SurveyRequest request);

    Sample sample(SampleRequest request);

    /** Those of the files that it has. */
    List<Inspection.Found> inspect(Inspection inspection);

    /**
     * @param root a folder or an {@code s3://} address
     * @param spec of a table, one that has the paths of its files for globs
     * @param published the files of a source that reads earlier runs, each once and sorted by path
     * @param listed if the asker has made the listing, the objects of it to describe, sorted by path
     */
    record SurveyRequest(
            String root,
            SourceSpec spec,
            List<PublishedFile> published,
            @Nullable List<ListedObject> listed) {
        public SurveyRequest(String root, SourceSpec spec) {
            this(root, spec, List.of());
        }

        public SurveyRequest(String root, SourceSpec spec, List<PublishedFile> published) {
            this(root, spec, published, null);
        }

        SurveyRequest of(List<ListedObject> objects) {
            return new SurveyRequest(root, spec, published, objects);
        }
    }

    /** @param version its ETag */
    record ListedObject(String path, long bytes, String version) {}

    /** @param files sorted by path */
    record Survey(List<SurveyedFile> files, List<Layout> layouts, List<Unreadable> unreadable) {
        public Survey(List<SurveyedFile> files, List<Layout> layouts) {
            this(files, layouts, List.of());
        }

        Survey after(List<Unreadable> earlier) {
            return new Survey(files, layouts, Lists.join(earlier, unreadable));
        }
    }

    /** @param layout an index into the survey's layouts, since most files share theirs */
    record SurveyedFile(
            String path,
            long bytes,
            long modifiedMillis,
            String fingerprint,
            long rows,
            int pieces,
            int layout,
            Origin origin) {
        public SurveyedFile(
                String path, long bytes, long modifiedMillis, String fingerprint, long rows, int pieces, int layout) {
            this(path, bytes, modifiedMillis, fingerprint, rows, pieces, layout, Origin.NONE);
        }

        public boolean isLike(SurveyedFile copy) {
            return bytes == copy.bytes && fingerprint.equals(copy.fingerprint);
        }
    }

    /** Asks for the first {@code rows} rows from the start of one piece on, as the source's fields, or fewer in {@code bytes}. */
    record SampleRequest(
            String root, boolean published, Pin pin, List<Source.Field> fields, int piece, int rows, long bytes) {}

    /** @param parquet a whole Parquet file */
    record Sample(byte[] parquet) {}
}

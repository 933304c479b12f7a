package reckon.work;

import java.util.List;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/**
 * All that the rows of a source depend on. Its files have their fingerprints or ETags, and its pinning their times, their stamps
 * in a folder, how they are read and a table's deletes.
 */
public record SourceVersion(
        String root, SourceSpec spec, List<Source.Field> fields, List<Source.PinnedFile> files, Pinning pinning) {
    /** It walks over all files. */
    public static Name of(Shelf shelf, String root, Source source) {
        return shelf.name(
                new SourceVersion(root, source.spec(), source.fields(), source.files(), source.pinning()),
                part -> part instanceof Source.Field field ? List.of(field.name(), field.type()) : part);
    }
}

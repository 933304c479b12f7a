package reckon.work;

import java.util.List;
import java.util.stream.Gatherers;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/**
 * All that the rows of a source depend on. Its files have their fingerprints or ETags, and its pinning their times, their stamps
 * in a folder, how they are read and a table's deletes.
 *
 * @param files the name of each stretch of them, so that a long list is hashed side by side
 */
public record SourceVersion(
        String root, SourceSpec spec, List<Source.Field> fields, List<Name> files, Pinning pinning) {
    private static final int FILES_A_STRETCH = 4096;

    private record Stretch(List<Source.PinnedFile> files) {}

    /** It walks over all files. */
    public static Name of(Shelf shelf, String root, Source source) {
        List<Name> stretches = Lists.map(
                        source.files().stream()
                                .gather(Gatherers.windowFixed(FILES_A_STRETCH))
                                .toList(),
                        Stretch::new)
                .parallelStream()
                .map(shelf::name)
                .toList();
        return shelf.name(
                new SourceVersion(root, source.spec(), source.fields(), stretches, source.pinning()),
                part -> part instanceof Source.Field field ? List.of(field.name(), field.type()) : part);
    }
}

package reckon.input.published;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reckon.input.pin.PublishedFile;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TableOutline;

/** Says which files a source under {@code published/} has. The warehouse is never listed. */
public interface EarlierRuns {
    /**
     * @param wanted is asked about the source's tables, and about their sums. A run is opened only if one of its tables is
     *     wanted or has no outline.
     */
    List<PublishedFile> filesOf(SourceSpec spec, Predicate<TableOutline> wanted);

    /** At least those of the newest table of each {@link TableOutline#kind}, ordered by the first path that has their kind. */
    default List<PublishedFile> examplesOf(SourceSpec spec) {
        return filesOf(spec, _ -> true).stream()
                .sorted(Comparator.comparing(PublishedFile::path))
                .toList();
    }

    /** Empty unless the source reads the claims of an index. */
    default Optional<Source> claimsOf(SourceSpec spec) {
        return Optional.empty();
    }
}

package reckon.plan.index;

import java.util.List;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;

/**
 * What the rules of unique indexes need to know of a run. It is a stored format.
 *
 * @param claims one for each index that it declares
 * @param claimed the indexes that it reads through {@code claimed}
 * @param series those that its SQL names by constants
 * @param seriesPrefixes for each series that it computes from its rows, the constant start of the name, which may be empty
 */
public record IndexUse(
        List<Claims> claims,
        List<String> claimed,
        List<String> series,
        List<String> seriesPrefixes,
        IndexHistory.Waivers waivers) {
    public static final IndexUse NONE =
            new IndexUse(List.of(), List.of(), List.of(), List.of(), IndexHistory.Waivers.NONE);

    /** The names of its indexes, sorted. */
    public List<String> declared() {
        return claims.stream().map(Claims::index).sorted().toList();
    }

    /** @param files all that the run commits */
    public IndexUse writtenAs(List<OutputFile> files) {
        return new IndexUse(Lists.map(claims, own -> own.writtenAs(files)), claimed, series, seriesPrefixes, waivers);
    }
}

package reckon.plan.index;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;

/**
 * What the rules of unique indexes need to know of a run. It is a stored format.
 *
 * @param claims one for each index that it declares
 * @param claimed the indexes that it reads through {@code claimed}
 * @param series those that its SQL names by constants
 * @param seriesPrefixes for each series that it computes from its rows, the constant start of the name, which may be empty
 * @param turn rises from commit to commit, since a higher run can pass one that was admitted before it; 0 until the commit,
 *     and up to stored format 4
 * @param buildsClaims whether the leader has submitted it for an adoption; null up to stored format 5
 */
public record IndexUse(
        List<Claims> claims,
        List<String> claimed,
        List<String> series,
        List<String> seriesPrefixes,
        IndexHistory.Waivers waivers,
        Long turn,
        @Nullable Boolean buildsClaims) {
    public static final IndexUse NONE =
            new IndexUse(List.of(), List.of(), List.of(), List.of(), IndexHistory.Waivers.NONE);

    public IndexUse {
        turn = Objects.requireNonNullElse(turn, 0L);
    }

    public IndexUse(
            List<Claims> claims,
            List<String> claimed,
            List<String> series,
            List<String> seriesPrefixes,
            IndexHistory.Waivers waivers) {
        this(claims, claimed, series, seriesPrefixes, waivers, 0L, false);
    }

    public IndexUse inTurn(long number) {
        return new IndexUse(claims, claimed, series, seriesPrefixes, waivers, number, buildsClaims);
    }

    public IndexUse buildingClaims() {
        return new IndexUse(claims, claimed, series, seriesPrefixes, waivers, turn, true);
    }

    /** The names of its indexes, sorted. */
    public List<String> declared() {
        return claims.stream().map(Claims::index).sorted().toList();
    }

    public boolean namesSeries() {
        return !series.isEmpty() || !seriesPrefixes.isEmpty();
    }

    public boolean mayShareASeriesWith(IndexUse other) {
        return !Collections.disjoint(series, other.series) || beginsANameOf(other) || other.beginsANameOf(this);
    }

    /** For a run that draws numbers. */
    public boolean mayDrawFrom(String name) {
        return !namesSeries()
                || series.contains(name)
                || seriesPrefixes.stream().anyMatch(name::startsWith);
    }

    private boolean beginsANameOf(IndexUse other) {
        return Lists.join(other.series, other.seriesPrefixes).stream()
                .anyMatch(name -> seriesPrefixes.stream().anyMatch(name::startsWith));
    }

    /** @param files all that the run commits */
    public IndexUse writtenAs(List<OutputFile> files) {
        return new IndexUse(
                Lists.map(claims, own -> own.writtenAs(files)),
                claimed,
                series,
                seriesPrefixes,
                waivers,
                turn,
                buildsClaims);
    }
}

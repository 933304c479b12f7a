package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyedFile;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;

/**
 * A file on which all sites that hold it agree.
 *
 * @param layout one object for all files of a source with an equal one, since comparing layouts is slow
 */
record AgreedFile(PinnedFile file, long modifiedMillis, Layout layout) {
    /**
     * Merges the sites' surveys, sorted by path.
     *
     * @param machines the name of each survey's site, or none for one shared site
     */
    static List<AgreedFile> of(List<Survey> surveys, List<String> machines) {
        Map<String, Copies> files = new HashMap<>();
        Map<Layout, Layout> shared = new HashMap<>();
        for (int site = 0; site < surveys.size(); site++) {
            // Sizes and votes differ from site to site, and would keep equal layouts from being stored once.
            List<Layout> layouts = surveys.get(site).layouts().stream()
                    .map(layout -> shared.computeIfAbsent(withoutCounts(layout), plain -> plain))
                    .toList();
            for (SurveyedFile found : surveys.get(site).files()) {
                Copies copies =
                        files.computeIfAbsent(found.path(), _ -> new Copies(found, layouts.get(found.layout())));
                if (!machines.isEmpty()) {
                    copies.add(found, machines.get(site));
                }
            }
        }
        return files.values().stream()
                .sorted(Comparator.comparing(copies -> copies.first.path()))
                .map(Copies::agreed)
                .toList();
    }

    boolean hasRows() {
        return file.rows() > 0;
    }

    /** For each layout the first file with rows, and the first without. */
    static List<AgreedFile> examples(List<AgreedFile> files) {
        Set<Layout> withRows = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<Layout> without = Collections.newSetFromMap(new IdentityHashMap<>());
        return files.stream()
                .filter(file -> (file.hasRows() ? withRows : without).add(file.layout))
                .toList();
    }

    private static Layout withoutCounts(Layout layout) {
        return layout.withFields(field -> field.withCounts(Math.min(1, field.votes()), 0));
    }

    private static final class Copies {
        private final SurveyedFile first;
        private final Layout layout;
        private final List<String> holders = new ArrayList<>();
        private long modifiedMillis;

        Copies(SurveyedFile first, Layout layout) {
            this.first = first;
            this.layout = layout;
            modifiedMillis = first.modifiedMillis();
        }

        void add(SurveyedFile copy, String machine) {
            if (first.bytes() != copy.bytes() || !first.fingerprint().equals(copy.fingerprint())) {
                throw new ReckonException(
                        DATA,
                        "The copies of " + first.path() + " on " + holders.getFirst() + " and " + machine
                                + " differ. Remove the wrong one, or copy the file again.");
            }
            holders.add(machine);
            modifiedMillis = Math.max(modifiedMillis, copy.modifiedMillis());
        }

        AgreedFile agreed() {
            PinnedFile file = new PinnedFile(
                    first.path(),
                    first.bytes(),
                    first.fingerprint(),
                    first.rows(),
                    first.pieces(),
                    List.copyOf(holders));
            return new AgreedFile(file, modifiedMillis, layout);
        }
    }
}

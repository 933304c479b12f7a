package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.input.InputSite.Survey;
import reckon.input.InputSite.SurveyedFile;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;

/** A file on which all sites that hold it agree. */
record AgreedFile(PinnedFile file, long modifiedMillis, Layout layout) {
    /**
     * Merges the sites' surveys, sorted by path.
     *
     * @param machines the name of each survey's site, or none for one shared site
     */
    static Collection<AgreedFile> of(List<Survey> surveys, List<String> machines) {
        SortedMap<String, AgreedFile> files = new TreeMap<>();
        for (int site = 0; site < surveys.size(); site++) {
            List<String> holder = machines.isEmpty() ? List.of() : List.of(machines.get(site));
            // Sizes and votes differ from site to site, and would keep equal layouts from being stored once.
            List<Layout> layouts = surveys.get(site).layouts().stream()
                    .map(AgreedFile::withoutCounts)
                    .toList();
            for (SurveyedFile found : surveys.get(site).files()) {
                PinnedFile file = new PinnedFile(
                        found.path(), found.bytes(), found.fingerprint(), found.rows(), found.pieces(), holder);
                files.merge(
                        found.path(),
                        new AgreedFile(file, found.modifiedMillis(), layouts.get(found.layout())),
                        AgreedFile::withCopy);
            }
        }
        return files.values();
    }

    private static Layout withoutCounts(Layout layout) {
        return layout.withFields(field -> new Layout.Field(field.name(), field.type(), Math.min(1, field.votes()), 0));
    }

    private AgreedFile withCopy(AgreedFile copy) {
        if (file.bytes() != copy.file.bytes() || !file.fingerprint().equals(copy.file.fingerprint())) {
            throw new ReckonException(
                    DATA,
                    "The copies of " + file.path() + " on " + file.holders().getFirst() + " and "
                            + copy.file.holders().getFirst()
                            + " differ. Remove the wrong one, or copy the file again.");
        }
        List<String> holders = new ArrayList<>(file.holders());
        holders.addAll(copy.file.holders());
        return new AgreedFile(
                new PinnedFile(
                        file.path(),
                        file.bytes(),
                        file.fingerprint(),
                        file.rows(),
                        file.pieces(),
                        List.copyOf(holders)),
                Math.max(modifiedMillis, copy.modifiedMillis),
                layout);
    }
}

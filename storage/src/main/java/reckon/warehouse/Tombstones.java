package reckon.warehouse;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import reckon.plan.Retention;
import reckon.plan.published.Receipt;

/** What is left of the runs that are retired or void: a manifest without files, among the records. */
record Tombstones(Records records) {
    private static final String RETIRED = "retired-";
    private static final String VOID = "void-";
    private static final String SUFFIX = ".json";

    void add(Receipt receipt) {
        String kind = receipt.retention() == Retention.VOID ? VOID : RETIRED;
        var _ = records.create(nameOf(kind, receipt), new Manifest(receipt, List.of()).bytes());
    }

    Contents contents() {
        return retiredBeyond(List.of()).plus(contentsOf(VOID, Set.of()));
    }

    Contents retiredBeyond(Collection<String> keys) {
        return contentsOf(RETIRED, Contents.namesOf(keys));
    }

    private Contents contentsOf(String kind, Set<String> known) {
        List<String> keyNames = records.names(kind).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .map(name -> name.substring(kind.length(), name.length() - SUFFIX.length()))
                .filter(keyName -> !known.contains(keyName))
                .toList();
        return Contents.read(keyNames, keyName -> {
            String name = kind + keyName + SUFFIX;
            return records.parse(name, in -> Manifest.read(in, Records.FOLDER + "/" + name, false));
        });
    }

    private static String nameOf(String kind, Receipt receipt) {
        return kind + Names.encode(receipt.key()) + SUFFIX;
    }
}

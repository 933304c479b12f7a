package reckon.warehouse;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.plan.Receipt;
import reckon.plan.Retention;

/** What is left of the runs that are retired or void: a manifest without files, among the records. */
record Tombstones(Records records) {
    private static final String RETIRED = "retired-";
    private static final String VOID = "void-";

    void add(Receipt receipt) {
        String kind = receipt.retention() == Retention.VOID ? VOID : RETIRED;
        var _ = records.create(nameOf(kind, receipt), new Manifest(receipt, List.of()).bytes());
    }

    boolean has(Receipt receipt) {
        return records.exists(nameOf(RETIRED, receipt)) || records.exists(nameOf(VOID, receipt));
    }

    List<Receipt> receipts() {
        List<String> names = Stream.of(RETIRED, VOID)
                .flatMap(kind -> records.names(kind).stream())
                .toList();
        return Requests.forEach(names, name -> records.parse(name, in -> Manifest.read(in, name, false))).stream()
                .flatMap(Optional::stream)
                .map(Manifest::receipt)
                .toList();
    }

    private static String nameOf(String kind, Receipt receipt) {
        return kind + Names.encode(receipt.key()) + ".json";
    }
}

package reckon.acceptance.faults;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a folder of shipments holds at one time. The history records it, and both the files and the right bill follow from
 * it. Every night has the same customers and weights.
 */
record Delivery(String folder, List<Depot> depots, int rate) {
    /** @param correction kilos added to the shipment in the middle of the file, which keeps its size */
    record Depot(String file, long firstShipment, int correction) {
        /** About 400 kB, of which a few probes see little. */
        static final int SHIPMENTS = 12_000;

        private <T> Stream<T> each(LongFunction<T> row) {
            return LongStream.range(firstShipment, firstShipment + SHIPMENTS).mapToObj(row);
        }

        private long kilosOf(long shipment) {
            return 10 + shipment % 40 + (shipment == firstShipment + SHIPMENTS / 2 ? correction : 0);
        }

        private String text() {
            return each(shipment ->
                            "%d,%d,%d,delivered intact\n".formatted(shipment, customerOf(shipment), kilosOf(shipment)))
                    .collect(Collectors.joining("", "shipment,customer,kilos,status\n", ""));
        }
    }

    record Charge(long shipment, long customer, long cents) {}

    Delivery in(String newFolder) {
        return new Delivery(newFolder, depots, rate);
    }

    Delivery with(Depot late) {
        return new Delivery(
                folder, Stream.concat(depots.stream(), Stream.of(late)).toList(), rate);
    }

    Delivery withoutOne() {
        return new Delivery(folder, depots.subList(1, depots.size()), rate);
    }

    Delivery renamed() {
        return new Delivery(
                folder,
                depots.stream()
                        .map(depot -> new Depot(
                                depot.file().replace(".csv", "-resent.csv"), depot.firstShipment(), depot.correction()))
                        .toList(),
                rate);
    }

    Delivery corrected(int kilos) {
        Depot first = depots.getFirst();
        return withoutOne().with(new Depot(first.file(), first.firstShipment(), kilos));
    }

    Delivery withAnotherRate() {
        return new Delivery(folder, depots, rate + 1);
    }

    /** The text of each path. */
    SortedMap<String, String> files() {
        SortedMap<String, String> files = new TreeMap<>();
        depots.forEach(depot -> files.put(depot.file(), depot.text()));
        files.put("rates.csv", "rate\n" + rate + "\n");
        return files;
    }

    Stream<Charge> charges() {
        return depots.stream()
                .flatMap(depot -> depot.each(
                        shipment -> new Charge(shipment, customerOf(shipment), depot.kilosOf(shipment) * rate)));
    }

    boolean sharesAShipmentWith(Delivery other) {
        List<Long> firsts = other.depots.stream().map(Depot::firstShipment).toList();
        return depots.stream().map(Depot::firstShipment).anyMatch(firsts::contains);
    }

    private static long customerOf(long shipment) {
        return shipment % 50;
    }
}

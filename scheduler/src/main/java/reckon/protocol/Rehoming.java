package reckon.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Phase;

/**
 * The homes after workers have come, gone or proved slow. Stages that share partitions share homes, and what happens to those depends
 * on how far their input is:
 *
 * <ul>
 *   <li>If none has been made, they are dealt anew over the whole roster.
 *   <li>If it is being made, as few move as even the shares out, and producers send those partitions again.
 *   <li>If it is being read, they stay. An absent worker's tasks pull it elsewhere, or find it there if the worker returns.
 * </ul>
 */
final class Rehoming {
    private final RunShape shape;
    private final int[] shares;

    /** @param shape with the new roster, and the homes that it had before */
    Rehoming(RunShape shape, Map<String, Integer> unusualShares) {
        this.shape = shape;
        Set<String> avoided = Set.copyOf(shape.avoided());
        shares = shape.roster().stream()
                .map(RunShape.Peer::address)
                .mapToInt(address ->
                        avoided.contains(address) ? 0 : unusualShares.getOrDefault(address, Homes.USUAL_SHARE))
                .toArray();
    }

    List<Homes> homes() {
        List<Homes> homes = new ArrayList<>(shape.homes());
        Map<List<Integer>, List<Integer>> families = new LinkedHashMap<>();
        for (int stage = 0; stage < homes.size(); stage++) {
            families.computeIfAbsent(
                            List.of(homes.get(stage).offset(), homes.get(stage).tasks()), _ -> new ArrayList<>())
                    .add(stage);
        }
        for (List<Integer> family : families.values()) {
            Homes next = next(family, homes.get(family.getFirst()));
            family.forEach(stage -> homes.set(stage, next));
        }
        return homes;
    }

    private Homes next(List<Integer> family, Homes before) {
        if (family.stream()
                .anyMatch(stage -> phase(stage) != Phase.CLOSED
                        && pushedInputs(stage).findAny().isPresent())) {
            return before;
        }
        boolean isUnderWay =
                family.stream().flatMap(this::pushedInputs).anyMatch(edge -> phase(edge.producer()) == Phase.BEGUN);
        return (isUnderWay
                        ? before
                        : Homes.inTurn(
                                before.tasks(), before.offset(), shape.roster().size()))
                .sharedBy(shares);
    }

    private Stream<EdgeShape> pushedInputs(int stage) {
        return shape.stages().get(stage).inputs().stream()
                .map(shape.edges()::get)
                .filter(EdgeShape::goesToHomes);
    }

    private Phase phase(int stage) {
        return shape.phases().get(stage);
    }
}

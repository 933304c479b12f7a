package reckon.schedule.policy;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What is known of the links between live workers. A link is <i>suspected</i> after an unanswered push or pull, and
 * <i>cut</i> once both of its ends have pinged the other in vain. Only a cut gets anybody blamed, but all the evidence
 * decides which end.
 */
public final class CutGraph<W> {
    private final Map<W, SequencedSet<W>> suspected = new LinkedHashMap<>();
    private final Map<W, SequencedSet<W>> silent = new LinkedHashMap<>();

    public void suspect(W one, W other) {
        setOf(suspected, one).add(other);
        setOf(suspected, other).add(one);
    }

    /** A worker that reached all whom it tried was only busy, so its other suspicions go too. */
    public void tested(W worker, Collection<W> peers, Predicate<W> wasSilent) {
        for (W peer : peers) {
            remove(suspected, worker, peer);
            if (wasSilent.test(peer)) {
                setOf(silent, worker).add(peer);
                if (!silentTo(peer).contains(worker)) {
                    setOf(suspected, peer).addFirst(worker);
                }
            } else {
                remove(silent, worker, peer);
                remove(silent, peer, worker);
                remove(suspected, peer, worker);
            }
        }
        if (peers.stream().noneMatch(wasSilent)) {
            List.copyOf(suspectsOf(worker)).stream()
                    .filter(peer -> !silentTo(peer).contains(worker))
                    .forEach(peer -> remove(suspected, worker, peer));
        }
    }

    public void forget(W worker) {
        for (Map<W, SequencedSet<W>> links : List.of(suspected, silent)) {
            links.remove(worker);
            links.values().removeIf(peers -> peers.remove(worker) && peers.isEmpty());
        }
    }

    /** The workers that have a link to test. */
    public List<W> suspicious() {
        return List.copyOf(suspected.keySet());
    }

    public Set<W> suspectsOf(W worker) {
        return suspected.getOrDefault(worker, new LinkedHashSet<>());
    }

    public Set<W> silentTo(W worker) {
        return silent.getOrDefault(worker, new LinkedHashSet<>());
    }

    public boolean isCut(W one, W other) {
        return silentTo(one).contains(other) && silentTo(other).contains(one);
    }

    /**
     * Few workers without which no cut is left: a vertex cover, found greedily.
     *
     * @param spared never blamed, so a cut between two of them stays
     * @param worse decides between workers with equally many bad links
     */
    public SequencedSet<W> blame(Set<W> spared, Comparator<W> worse) {
        Map<W, Set<W>> cuts = new LinkedHashMap<>();
        Map<W, Set<W>> bad = new HashMap<>();
        silent.forEach((worker, peers) -> {
            if (!spared.contains(worker)) {
                cuts.put(
                        worker,
                        new LinkedHashSet<>(peers.stream()
                                .filter(peer -> isCut(worker, peer))
                                .toList()));
                bad.put(
                        worker,
                        new LinkedHashSet<>(Stream.concat(peers.stream(), suspectsOf(worker).stream())
                                .toList()));
            }
        });
        SequencedSet<W> blamed = new LinkedHashSet<>();
        cuts.values().removeIf(Set::isEmpty);
        while (!cuts.isEmpty()) {
            W worst = Collections.max(
                    cuts.keySet(),
                    Comparator.<W>comparingInt(
                                    worker -> bad.getOrDefault(worker, Set.of()).size())
                            .thenComparing(worse));
            blamed.add(worst);
            cuts.remove(worst);
            cuts.values().removeIf(peers -> peers.remove(worst) && peers.isEmpty());
            bad.values().forEach(peers -> peers.remove(worst));
        }
        // Those that were chosen later may explain all that an earlier one was blamed for.
        for (W worker : List.copyOf(blamed)) {
            if (blamed.containsAll(silentTo(worker))) {
                blamed.remove(worker);
            }
        }
        return blamed;
    }

    private SequencedSet<W> setOf(Map<W, SequencedSet<W>> links, W worker) {
        return links.computeIfAbsent(worker, _ -> new LinkedHashSet<>());
    }

    private void remove(Map<W, SequencedSet<W>> links, W worker, W peer) {
        links.computeIfPresent(worker, (_, peers) -> peers.remove(peer) && peers.isEmpty() ? null : peers);
    }
}

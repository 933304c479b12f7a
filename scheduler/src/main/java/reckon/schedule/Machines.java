package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import reckon.plan.Lists;
import reckon.protocol.RunShape.Peer;
import reckon.schedule.policy.Heartbeats;

/** The live workers by machine. */
final class Machines {
    private final Map<String, List<Member>> workers = new HashMap<>();

    /** The machines whose several workers have more slots than cores. */
    private final Set<String> overbooked = new HashSet<>();

    void add(Member member) {
        workers.computeIfAbsent(member.info.machine(), _ -> new ArrayList<>()).add(member);
        countSlots(member.info.machine());
    }

    void remove(Member member) {
        workersOf(member.info.machine()).remove(member);
        workers.remove(member.info.machine(), List.of());
        countSlots(member.info.machine());
    }

    private void countSlots(String machine) {
        List<Member> own = workersOf(machine);
        int slots = own.stream().mapToInt(worker -> worker.info.slots()).sum();
        if (own.size() > 1 && own.stream().anyMatch(worker -> worker.info.cores() < slots)) {
            overbooked.add(machine);
        } else {
            overbooked.remove(machine);
        }
    }

    boolean isAnyOverbooked() {
        return !overbooked.isEmpty();
    }

    List<Member> workersOf(String machine) {
        return workers.getOrDefault(machine, List.of());
    }

    List<List<Heartbeats>> heartbeats() {
        return workers.values().stream()
                .map(own -> Lists.map(own, worker -> worker.heartbeats))
                .toList();
    }

    /** With the workers of one machine as far apart as they can be. */
    List<Peer> roster(Predicate<Member> isWelcome) {
        List<Peer> roster = new ArrayList<>();
        List<String> names = workers.keySet().stream().sorted().toList();
        int most = workers.values().stream().mapToInt(List::size).max().orElse(0);
        for (int index = 0; index < most; index++) {
            for (String machine : names) {
                if (index < workersOf(machine).size()
                        && isWelcome.test(workersOf(machine).get(index))) {
                    roster.add(workersOf(machine).get(index).peer(0));
                }
            }
        }
        return List.copyOf(roster);
    }
}

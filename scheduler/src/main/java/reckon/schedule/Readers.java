package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Trees of the workers that pull a broadcast, in the order in which they came. Only the roots ask its producers. */
final class Readers {
    private final int roots;
    private final int fanOut;
    private final List<Member> members = new ArrayList<>();
    private final Map<Member, Integer> places = new HashMap<>();

    Readers(int roots, int fanOut) {
        this.roots = roots;
        this.fanOut = fanOut;
    }

    void add(Member member) {
        if (places.putIfAbsent(member, members.size()) == null) {
            members.add(member);
        }
    }

    @Nullable
    Member above(Member member, Predicate<Member> isUsable) {
        for (int place = places.getOrDefault(member, 0); place >= roots; ) {
            place = (place - roots) / fanOut;
            if (isUsable.test(members.get(place))) {
                return members.get(place);
            }
        }
        return null;
    }
}

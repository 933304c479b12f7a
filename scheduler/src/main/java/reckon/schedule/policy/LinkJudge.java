package reckon.schedule.policy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A source does not deliver to a reader, though the {@link CutGraph} blames neither: the link is very slow, or passes only
 * small messages. Moving the reader's task is cheap, so that comes first. If it happens again one end is excluded for a
 * while, or every later stage would wait for the same silence.
 */
public final class LinkJudge {
    /** One end of a cut is among a few machines. If more miss more, the cluster is only slow, and moves would add work. */
    private static final int MOST_ENDS_OF_CUTS = 3;

    private static final int COMPLAINTS_WHEN_SLOW = 3;
    private static final long MEMORY_MILLIS = 30_000;

    /** @param exclusions how many it has behind it */
    public record End(String address, String machine, int exclusions) {}

    /**
     * @param source the reader itself if its disk does not take what arrives
     * @param assignedMillis when the reader was given its attempt
     * @param times how often that attempt has said so, with this time
     */
    public record Complaint(End reader, End source, long assignedMillis, int times) {}

    public enum Verdict {
        /** The reader goes on asking. */
        WAIT,
        MOVE,
        EXCLUDE_READER,
        EXCLUDE_SOURCE
    }

    // When each machine was last named.
    private final Map<String, Long> readers = new HashMap<>();
    private final Map<String, Long> sources = new HashMap<>();

    /** By reader, the machines that it could not hear. */
    private final Map<String, Set<String>> unheard = new HashMap<>();

    /** By source, the machines that could not hear it, and when each first said so. */
    private final Map<String, Map<String, Long>> witnesses = new HashMap<>();

    public Verdict judge(Complaint complaint, long now) {
        End reader = complaint.reader();
        End source = complaint.source();
        int ends = Math.min(name(readers, reader, now), name(sources, source, now));
        if (ends > MOST_ENDS_OF_CUTS && complaint.times() < COMPLAINTS_WHEN_SLOW) {
            return Verdict.WAIT;
        }
        if (reader.equals(source)) {
            return Verdict.EXCLUDE_READER;
        }
        remember(reader, source);
        // A worker whose links are still bad after its exclusion must not get a sound one excluded.
        if (unheard.getOrDefault(reader.address(), Set.of()).size() > 1 || reader.exclusions() > source.exclusions()) {
            return Verdict.EXCLUDE_READER;
        }
        return source.exclusions() > reader.exclusions() || isConfirmed(complaint, now)
                ? Verdict.EXCLUDE_SOURCE
                : Verdict.MOVE;
    }

    /** Takes a complaint that needs no verdict as evidence for the reader's next. */
    public void remember(End reader, End source) {
        unheard.computeIfAbsent(reader.address(), _ -> new HashSet<>()).add(source.machine());
    }

    /** Returns how many machines were named lately. */
    private static int name(Map<String, Long> named, End end, long now) {
        named.values().removeIf(millis -> now - millis > MEMORY_MILLIS);
        named.put(end.machine(), now);
        return named.size();
    }

    /** Attempts that waited side by side on one machine are one witness, and it may be the one that is cut off. */
    private boolean isConfirmed(Complaint complaint, long now) {
        Map<String, Long> machines =
                witnesses.computeIfAbsent(complaint.source().address(), _ -> new HashMap<>());
        Long earlierMillis = machines.putIfAbsent(complaint.reader().machine(), now);
        return machines.size() > 1 || (earlierMillis != null && complaint.assignedMillis() >= earlierMillis);
    }

    /** The worker's exclusion has ended. */
    public void forget(String address) {
        unheard.remove(address);
        witnesses.remove(address);
    }
}

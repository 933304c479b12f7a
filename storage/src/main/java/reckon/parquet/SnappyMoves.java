package reckon.parquet;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Turns a stretch of Snappy into a list of equal moves within one array, and makes them. Tags are found and decoded a
 * vector at a time, so nothing waits for the tag before it, and nothing branches on a tag's kind or size (see
 * journal/sparse-snappy.md). It can only be used once the {@link VectorApi} is loaded.
 *
 * <p>The loops pass no vector to a method of ours, since the compiler would put it on the heap. They make their
 * constants themselves, since it would load a field's again in every round.
 */
final class SnappyMoves {
    /** Every move takes so many bytes. The next one overwrites those beyond its tag's length. */
    static final int MOVE_BYTES = 16;
    /** A stretch is a whole number of these, and one more must follow it. No vector is wider. */
    static final int BLOCK_BYTES = 64;
    /** With its lists, a stretch of this size fits the processor's first cache. */
    static final int STRETCH_BYTES = 32 * BLOCK_BYTES;

    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > BLOCK_BYTES ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
    private static final int LANES = BYTES.length();
    private static final int WORDS = INTS.length();
    /** A longer one has its length outside the tag, or can pass over a whole vector. */
    private static final int LONGEST_LITERAL = Math.min(60, LANES - 1);

    private static final int LONGEST_MOVE = Math.min(MOVE_BYTES, LONGEST_LITERAL);
    private static final int MOST_TAGS = STRETCH_BYTES / 2 + BLOCK_BYTES;
    /** One sum counts the bytes written in its low bits, and those read above them. */
    private static final int READ_SHIFT = 18;

    private final byte[] output;
    private final int outputStart;
    /** Where the stretch is copied to, at the end of the output's array, so that a literal is a move as a copy is. */
    private final int literals;
    /** Four bytes for each tag, from the tag on. */
    private final byte[] tags = new byte[Integer.BYTES * MOST_TAGS];
    /** By tag: where its bytes come from. If a move will not do, the complement of where a literal's would. */
    private final int[] sources = new int[MOST_TAGS];
    /** By tag, and after the last: where its bytes go. */
    private final int[] targets = new int[MOST_TAGS];

    private int count;
    private int foundBytes;

    SnappyMoves(byte[] output, int outputStart) {
        this.output = output;
        this.outputStart = outputStart;
        literals = output.length - STRETCH_BYTES - 2 * BLOCK_BYTES;
    }

    /** Whether the list goes on rightly after such a tag. A long literal or a far copy ends it. */
    static boolean canPass(byte tag) {
        return (tag & 3) == 0 ? (tag & 0xff) >> 2 < LONGEST_LITERAL : (tag & 3) != 3;
    }

    /** Lists the tags that start in a stretch. Returns false if they would write too far, and must not be moved. */
    boolean list(byte[] input, int start, int length, int written, int outputEnd) {
        find(input, start, length);
        plan(written);
        if (targets[count] > Math.min(outputEnd, literals - MOVE_BYTES)) {
            return false;
        }
        System.arraycopy(input, start, output, literals, foundBytes);
        return true;
    }

    int count() {
        return count;
    }

    /** Where in the stretch a tag is at which {@link #move} stopped. */
    int place(int tag) {
        return tag == count ? foundBytes : ~sources[tag] - literals - 1;
    }

    int target(int tag) {
        return targets[tag];
    }

    /**
     * Each byte is taken for a tag and points at the next, while places beyond the vector point at themselves. Looking
     * that table up in itself doubles its steps, and the nth tag is reached by the steps that make up n.
     */
    private void find(byte[] input, int start, int length) {
        byte[] tags = this.tags;
        ByteVector lane = ByteVector.zero(BYTES).addIndex(1);
        ByteVector following = lane.add((byte) 1);
        ByteVector beyond = lane.add((byte) LANES);
        ByteVector byteOfWord = lane.and((byte) 3);
        VectorMask<Byte> one = lane.and((byte) 4).eq((byte) 4);
        VectorMask<Byte> two = lane.and((byte) 8).eq((byte) 8);
        VectorMask<Byte> four = lane.and((byte) 16).eq((byte) 16);
        VectorMask<Byte> eight = lane.and((byte) 32).eq((byte) 32);
        ByteVector entry = ByteVector.zero(BYTES);
        int filled = 0;
        for (int base = start; base < start + length; base += LANES) {
            ByteVector bytes = ByteVector.fromArray(BYTES, input, base);
            ByteVector after = ByteVector.fromArray(BYTES, input, base + LANES);
            ByteVector kind = bytes.and((byte) 3);
            ByteVector size =
                    bytes.reinterpretAsInts().lanewise(LSHR, 2).and(0x3f3f3f3f).reinterpretAsBytes();
            ByteVector steps = kind.add(size.add((byte) 1), kind.eq((byte) 0)).add(following);
            ByteVector first = entry.blend(entry.selectFrom(steps), one);
            steps = steps.selectFrom(steps, beyond);
            first = first.blend(first.selectFrom(steps, beyond), two);
            steps = steps.selectFrom(steps, beyond);
            if (WORDS > 4) {
                first = first.blend(first.selectFrom(steps, beyond), four);
                steps = steps.selectFrom(steps, beyond);
            }
            if (WORDS > 8) {
                first = first.blend(first.selectFrom(steps, beyond), eight);
                steps = steps.selectFrom(steps, beyond);
            }
            // A tag has two bytes or more, so two vectors of words hold them all.
            ByteVector second = first.selectFrom(steps, beyond);
            entry = entry.selectFrom(steps.selectFrom(steps, beyond)).and((byte) (LANES - 1));
            first.add(byteOfWord).selectFrom(bytes, after).intoArray(tags, filled);
            second.add(byteOfWord).selectFrom(bytes, after).intoArray(tags, filled + LANES);
            filled +=
                    first.lt((byte) LANES).trueCount() + second.lt((byte) LANES).trueCount();
        }
        count = filled / Integer.BYTES;
        foundBytes = length + entry.lane(0);
    }

    /** Sums the tags' sizes, and marks those that are long, overlap their source, reach before the output or are far. */
    private void plan(int written) {
        byte[] tags = this.tags;
        int[] sources = this.sources;
        int[] targets = this.targets;
        int count = this.count;
        int outputStart = this.outputStart;
        int literals = this.literals;
        IntVector lane = IntVector.zero(INTS).addIndex(1);
        IntVector oneBack = lane.sub(1);
        IntVector twoBack = lane.sub(2);
        IntVector fourBack = lane.sub(4);
        IntVector eightBack = lane.sub(8);
        IntVector before = IntVector.zero(INTS);
        for (int i = 0; i <= count; i += WORDS) {
            IntVector tag = ByteVector.fromArray(BYTES, tags, Integer.BYTES * i).reinterpretAsInts();
            IntVector kind = tag.and(3);
            VectorMask<Integer> literal = kind.eq(0);
            VectorMask<Integer> near = kind.eq(1);
            IntVector size = tag.lanewise(LSHR, 2).and(63);
            IntVector length = size.lanewise(AND, 7, near).add(3, near).add(1);
            IntVector offset = tag.lanewise(LSHR, 8);
            IntVector nearDistance = offset.and(0xff).or(tag.lanewise(LSHL, 3).and(0x700));
            IntVector distance = offset.and(0xffff).blend(nearDistance, near);
            IntVector own = kind.blend(length, literal)
                    .add(1)
                    .lanewise(LSHL, READ_SHIFT)
                    .or(length);
            IntVector sum = own.add(oneBack.selectFrom(own), oneBack.compare(GE, 0));
            sum = sum.add(twoBack.selectFrom(sum), twoBack.compare(GE, 0));
            sum = sum.add(fourBack.selectFrom(sum), fourBack.compare(GE, 0));
            sum = sum.add(eightBack.selectFrom(sum), eightBack.compare(GE, 0));
            IntVector start = sum.sub(own).add(before);
            before = before.add(IntVector.broadcast(INTS, WORDS - 1).selectFrom(sum));
            IntVector target = start.and((1 << READ_SHIFT) - 1).add(written);
            IntVector place = start.lanewise(LSHR, READ_SHIFT).add(literals + 1);
            IntVector source = target.sub(distance).blend(place, literal);
            IntVector faults = distance.blend(length, literal)
                    .min(LONGEST_MOVE)
                    .sub(length)
                    .or(source.sub(outputStart))
                    .or(IntVector.broadcast(INTS, 2).sub(kind));
            source.blend(place.not(), faults.lt(0)).intoArray(sources, i);
            target.intoArray(targets, i);
        }
    }

    /** Makes the moves from one tag on. Returns the first that needs more than a move, or {@link #count}. */
    int move(int from) {
        byte[] output = this.output;
        int[] sources = this.sources;
        int[] targets = this.targets;
        int count = this.count;
        for (int i = from; i < count; i++) {
            int source = sources[i];
            if (source < 0) {
                return i;
            }
            ByteVector.fromArray(ByteVector.SPECIES_128, output, source).intoArray(output, targets[i]);
        }
        return count;
    }
}

package reckon.parquet;

import static jdk.incubator.vector.ByteVector.SPECIES_128;
import static jdk.incubator.vector.ByteVector.SPECIES_512;
import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULT;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Turns a stretch of Snappy into a list of equal moves within one array, and makes them. Tags are found and decoded a
 * vector at a time, so nothing waits for the tag before it, and nothing branches on a tag's kind or size (see
 * journal/sparse-snappy.md). It can only be used once the {@link VectorApi} is loaded.
 *
 * <p>The loops pass no vector to a method of ours, since the compiler would put it on the heap. It would do the same to
 * one that is carried from round to round and has {@code add} called on it, so those are arguments. They make their
 * constants themselves, since it would load a field's again in every round.
 */
final class SnappyMoves {
    /** Every move takes so many bytes. The next one overwrites those beyond its tag's length. */
    static final int MOVE_BYTES = 16;
    /** A stretch is a whole number of these, and one more must follow it. No vector is wider. */
    static final int BLOCK_BYTES = 64;
    /** With its lists, a stretch of this size fits the processor's first cache. */
    static final int STRETCH_BYTES = 64 * BLOCK_BYTES;

    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() > 16 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = INTS.withLanes(short.class);
    private static final int TAGS = SHORTS.length();
    /** A longer one has its length outside the tag. */
    private static final int LONGEST_LITERAL = 60;

    private static final int MOST_TAGS = STRETCH_BYTES / 2 + BLOCK_BYTES;
    /** Moves are worked out in pairs, so their lists have those of the even tags first, and the others from here on. */
    private static final int ODD = MOST_TAGS / 2;

    /** The lists are as large as a small page. */
    private static final ThreadLocal<SnappyMoves> KEPT = ThreadLocal.withInitial(SnappyMoves::forThisProcessor);

    /** In the low byte. */
    private final short[] tags = new short[MOST_TAGS];
    /** By tag: the two bytes after it. */
    private final short[] offsets = new short[MOST_TAGS];
    /** By tag, and after the last: where in the stretch it is. */
    private final short[] places = new short[MOST_TAGS];
    /** For each vector of tags, a bit for those that are long, overlap their source or are far. */
    private final int[] misfits = new int[MOST_TAGS / TAGS];

    private final int[] sources = new int[MOST_TAGS];
    private final int[] targets = new int[MOST_TAGS];
    private final SnappyChoice forNumbers = new SnappyChoice();
    private final SnappyChoice forText = new SnappyChoice();
    private final boolean findsByBlocks;
    private int count;

    /** @param findsByBlocks either way is right on any processor, but this one is quick only where a vector is a block */
    SnappyMoves(boolean findsByBlocks) {
        this.findsByBlocks = findsByBlocks;
    }

    static SnappyMoves forThisProcessor() {
        return new SnappyMoves(2 * TAGS == BLOCK_BYTES);
    }

    static SnappyMoves ofThisThread() {
        return KEPT.get();
    }

    SnappyChoice choice(boolean numbers) {
        return numbers ? forNumbers : forText;
    }

    /** Whether the list goes on rightly after such a tag. A long literal or a far copy ends it. */
    static boolean canPass(byte tag) {
        return (tag & 3) == 0 ? (tag & 0xff) >> 2 < LONGEST_LITERAL : (tag & 3) != 3;
    }

    /** Lists the tags that start in a stretch. Returns false if any reaches outside the page, and none may be moved. */
    boolean list(byte[] input, int start, int length, byte[] output, int outputStart, int written, int outputEnd) {
        // The stretch is copied to the end of the output's array, so that a literal is a move as a copy is.
        int literals = output.length - length - 2 * BLOCK_BYTES;
        if (findsByBlocks) {
            findByBlocks(input, start, length);
        } else {
            findBySixteens(input, start, length);
        }
        // What follows the last tag is planned too, as harmless literals.
        ShortVector.zero(SHORTS).intoArray(tags, count);
        if (!plan(outputStart, written, literals + 1) || target(count) > Math.min(outputEnd, literals - MOVE_BYTES)) {
            return false;
        }
        System.arraycopy(input, start, output, literals, places[count]);
        return true;
    }

    int count() {
        return count;
    }

    int place(int tag) {
        return places[tag];
    }

    int target(int tag) {
        return targets[slot(tag)];
    }

    private static int slot(int tag) {
        return (tag >> 1) + (tag & 1) * ODD;
    }

    /**
     * Each byte is taken for a tag and points at the next, and the last in a block at itself. Looking that table up
     * in itself doubles its steps, and the nth tag is reached by the steps that make up n.
     */
    private void findByBlocks(byte[] input, int start, int length) {
        short[] tags = this.tags;
        short[] offsets = this.offsets;
        short[] places = this.places;
        ByteVector lane = ByteVector.zero(SPECIES_512).addIndex(1);
        ByteVector following = lane.add((byte) 1);
        ByteVector byteOfOffset = lane.and((byte) 1).add((byte) 1);
        VectorMask<Byte> one = lane.and((byte) 2).eq((byte) 2);
        VectorMask<Byte> two = lane.and((byte) 4).eq((byte) 4);
        VectorMask<Byte> four = lane.and((byte) 8).eq((byte) 8);
        VectorMask<Byte> eight = lane.and((byte) 16).eq((byte) 16);
        VectorMask<Byte> sixteen = lane.and((byte) 32).eq((byte) 32);
        ByteVector entry = ByteVector.zero(SPECIES_512);
        int found = 0;
        for (int base = 0; base < length; base += BLOCK_BYTES) {
            ByteVector bytes = ByteVector.fromArray(SPECIES_512, input, start + base);
            ByteVector after = ByteVector.fromArray(SPECIES_512, input, start + base + BLOCK_BYTES);
            ByteVector kind = bytes.and((byte) 3);
            ByteVector size =
                    bytes.reinterpretAsInts().lanewise(LSHR, 2).and(0x3f3f3f3f).reinterpretAsBytes();
            ByteVector next = kind.add(size.add((byte) 1), kind.eq((byte) 0)).add(following);
            ByteVector steps = lane.blend(next, next.compare(ULT, (byte) BLOCK_BYTES));
            ByteVector at = entry.blend(entry.selectFrom(steps), one);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), two);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), four);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), eight);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), sixteen);
            ByteVector last = entry.selectFrom(steps.selectFrom(steps));
            entry = last.selectFrom(next).and((byte) (BLOCK_BYTES - 1));
            at.selectFrom(bytes).reinterpretAsShorts().intoArray(tags, found);
            at.add(byteOfOffset).selectFrom(bytes, after).reinterpretAsShorts().intoArray(offsets, found);
            at.reinterpretAsShorts().and((short) 0xff).add((short) base).intoArray(places, found);
            found += (at.lt(last).trueCount() >> 1) + 1;
        }
        count = found;
        places[found] = (short) (length + entry.lane(0));
    }

    /**
     * The same for processors that look up quickly only in one vector of 16 bytes. There a literal may pass over
     * whole vectors.
     */
    private void findBySixteens(byte[] input, int start, int length) {
        short[] tags = this.tags;
        short[] offsets = this.offsets;
        short[] places = this.places;
        ByteVector lane = ByteVector.zero(SPECIES_128).addIndex(1);
        ByteVector following = lane.add((byte) 1);
        ByteVector lanes = ByteVector.broadcast(SPECIES_128, (byte) 16);
        VectorMask<Byte> highByte = lane.and((byte) 1).eq((byte) 1);
        VectorMask<Byte> one = lane.and((byte) 2).eq((byte) 2);
        VectorMask<Byte> two = lane.and((byte) 4).eq((byte) 4);
        VectorMask<Byte> four = lane.and((byte) 8).eq((byte) 8);
        VectorMask<Byte> lastTag = lane.compare(GE, (byte) 14);
        ByteVector entry = ByteVector.zero(SPECIES_128);
        int found = 0;
        for (int base = 0; base < length; base += 16) {
            ByteVector bytes = ByteVector.fromArray(SPECIES_128, input, start + base);
            ByteVector kind = bytes.and((byte) 3);
            ByteVector size =
                    bytes.reinterpretAsInts().lanewise(LSHR, 2).and(0x3f3f3f3f).reinterpretAsBytes();
            ByteVector next = kind.add(size.add((byte) 1), kind.eq((byte) 0)).add(following);
            ByteVector steps = lane.blend(next, next.lt(lanes));
            ByteVector at = entry.blend(entry.selectFrom(steps), one);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), two);
            steps = steps.selectFrom(steps);
            at = at.blend(at.selectFrom(steps), four);
            ByteVector last = entry.selectFrom(steps.selectFrom(steps));
            at.selectFrom(bytes).reinterpretAsShorts().intoArray(tags, found);
            at.selectFrom(ByteVector.fromArray(SPECIES_128, input, start + base + 1))
                    .blend(at.selectFrom(ByteVector.fromArray(SPECIES_128, input, start + base + 2)), highByte)
                    .reinterpretAsShorts()
                    .intoArray(offsets, found);
            at.reinterpretAsShorts().and((short) 0xff).add((short) base).intoArray(places, found);
            VectorMask<Byte> entered = lanes.compare(GT, entry);
            found += at.lt(last).or(lastTag).and(entered).trueCount() >> 1;
            entry = entry.blend(last.selectFrom(next), entered).sub(lanes);
        }
        count = found;
        places[found] = (short) (length + entry.lane(0));
    }

    /** Sums the tags' sizes, and marks the misfits. Returns false if a copy reaches before the page. */
    private boolean plan(int outputStart, int written, int firstLiteral) {
        short[] tags = this.tags;
        short[] offsets = this.offsets;
        short[] places = this.places;
        int[] misfits = this.misfits;
        int[] sources = this.sources;
        int[] targets = this.targets;
        int count = this.count;
        IntVector lane = IntVector.zero(INTS).addIndex(1);
        IntVector oneBack = lane.sub(1);
        IntVector twoBack = lane.sub(2);
        IntVector fourBack = lane.sub(4);
        IntVector eightBack = lane.sub(8);
        IntVector before = IntVector.broadcast(INTS, written);
        IntVector lowest = before;
        for (int i = 0; i <= count; i += TAGS) {
            ShortVector tag = ShortVector.fromArray(SHORTS, tags, i);
            ShortVector offset = ShortVector.fromArray(SHORTS, offsets, i);
            ShortVector kind = tag.and((short) 3);
            VectorMask<Short> literal = kind.eq((short) 0);
            VectorMask<Short> near = kind.eq((short) 1);
            ShortVector size = tag.lanewise(LSHR, 2).and((short) 63);
            ShortVector length =
                    size.lanewise(AND, (short) 7, near).add((short) 3, near).add((short) 1);
            ShortVector distance = offset.blend(
                    offset.and((short) 0xff).or(tag.lanewise(LSHL, 3).and((short) 0x700)), near);
            misfits[i / TAGS] = (int) distance.blend(length, literal)
                    .compare(ULT, length)
                    .or(length.compare(GE, (short) (MOVE_BYTES + 1)))
                    .or(kind.eq((short) 3))
                    .toLong();

            IntVector evenLength = length.reinterpretAsInts().and(0xffff);
            IntVector both = length.reinterpretAsInts().lanewise(LSHR, 16).add(evenLength);
            IntVector sum = both.add(oneBack.selectFrom(both), oneBack.compare(GE, 0));
            sum = sum.add(twoBack.selectFrom(sum), twoBack.compare(GE, 0));
            sum = sum.add(fourBack.selectFrom(sum), fourBack.compare(GE, 0));
            sum = sum.add(eightBack.selectFrom(sum), eightBack.compare(GE, 0));
            IntVector evenTarget = sum.sub(both).add(before);
            IntVector oddTarget = evenTarget.add(evenLength);
            before = IntVector.broadcast(INTS, TAGS / 2 - 1).selectFrom(sum).add(before);

            IntVector kinds = kind.reinterpretAsInts();
            IntVector ways = distance.blend(ShortVector.fromArray(SHORTS, places, i), literal)
                    .reinterpretAsInts();
            IntVector evenWay = ways.and(0xffff);
            IntVector oddWay = ways.lanewise(LSHR, 16);
            IntVector evenSource = evenTarget
                    .sub(evenWay)
                    .blend(evenWay.add(firstLiteral), kinds.and(3).eq(0));
            IntVector oddSource = oddTarget.sub(oddWay).blend(oddWay.add(firstLiteral), kinds.lt(1 << 16));
            lowest = evenSource.min(oddSource).min(lowest);
            evenSource.intoArray(sources, i >> 1);
            oddSource.intoArray(sources, ODD + (i >> 1));
            evenTarget.intoArray(targets, i >> 1);
            oddTarget.intoArray(targets, ODD + (i >> 1));
        }
        return IntVector.broadcast(INTS, outputStart - 1).lt(lowest).allTrue();
    }

    /** Makes the moves from one tag on. Returns the first that needs more than a move, or {@link #count}. */
    int move(byte[] output, int from) {
        int end = firstMisfit(from);
        if ((from & 1) == 1 && from < end) {
            move(output, sources[slot(from)], target(from));
        }
        movePairs(output, (from + 1) >> 1, end >> 1);
        if ((end & 1) == 1 && from < end) {
            move(output, sources[end >> 1], targets[end >> 1]);
        }
        return end;
    }

    private int firstMisfit(int from) {
        int vector = from / TAGS;
        int bits = misfits[vector] & (-1 << (from % TAGS));
        while (bits == 0 && vector < count / TAGS) {
            bits = misfits[++vector];
        }
        return bits == 0 ? count : vector * TAGS + Integer.numberOfTrailingZeros(bits);
    }

    private void movePairs(byte[] output, int from, int to) {
        int[] sources = this.sources;
        int[] targets = this.targets;
        for (int pair = from; pair < to; pair++) {
            move(output, sources[pair], targets[pair]);
            move(output, sources[ODD + pair], targets[ODD + pair]);
        }
    }

    private static void move(byte[] output, int source, int target) {
        ByteVector.fromArray(SPECIES_128, output, source).intoArray(output, target);
    }
}

package reckon.work;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;

/** A bundle's entries and then their index, each made when it is read. */
@SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing newer.
final class ForeseenBytes implements Enumeration<InputStream> {
    private final List<Shelf.Foreseen> foreseen;
    private final List<Entry> made = new ArrayList<>();
    private boolean hasEnded;

    private ForeseenBytes(List<Shelf.Foreseen> foreseen) {
        this.foreseen = foreseen;
    }

    /** It needs no closing, which would make all that is left. */
    static InputStream of(List<Shelf.Foreseen> entries) {
        return new SequenceInputStream(new ForeseenBytes(entries));
    }

    @Override
    public boolean hasMoreElements() {
        return !hasEnded;
    }

    @Override
    public InputStream nextElement() {
        if (made.size() == foreseen.size()) {
            hasEnded = true;
            return new ByteArrayInputStream(BundleIndex.encode(made));
        }
        Shelf.Foreseen next = foreseen.get(made.size());
        byte[] bytes = next.content().get();
        if (bytes.length != next.bytes()) {
            throw new IllegalStateException(bytes.length + " bytes were foreseen as " + next.bytes());
        }
        long offset = made.isEmpty() ? 0 : made.getLast().end();
        made.add(new Entry(next.name(), "", offset, bytes.length, Entry.checksumOf(next.name(), bytes), next.count()));
        return new ByteArrayInputStream(bytes);
    }
}

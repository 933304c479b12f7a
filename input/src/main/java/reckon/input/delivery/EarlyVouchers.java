package reckon.input.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.input.format.Pin;
import reckon.input.pin.Pins;
import reckon.input.site.Inspection.Digest;
import reckon.input.site.Inspection.Wanted;
import reckon.input.store.Fingerprint;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;

/**
 * For a run that is admitted while a machine is away. The files that may lack a copy on it are hashed at once, so that the
 * copy can stand in even if the pinned ones are lost unread.
 */
public final class EarlyVouchers {
    /** A file with so many outlives two more losses, and is not worth a reading. */
    private static final int ENOUGH_COPIES = 3;

    private EarlyVouchers() {}

    /** Blocks. A file whose holder does not answer gets no voucher. */
    public static Pipeline addTo(Pipeline pipeline, InputFiles input) {
        return pipeline.withSources(Lists.map(pipeline.sources(), source -> addTo(source, input)));
    }

    private static Source addTo(Source source, InputFiles input) {
        SortedMap<String, PinnedFile> files = withFewestCopies(source);
        if (files.isEmpty()) {
            return source;
        }
        Map<String, List<Long>> times = PinnedCopies.tellingTimes(List.of(source));
        Map<String, String> vouchers = new HashMap<>();
        input.askEach(
                files.values().stream().map(EarlyVouchers::wanted).toList(),
                path -> oneHolderOf(Objects.requireNonNull(files.get(path))),
                true,
                (_, copy) -> {
                    boolean isPinned = copy.bytes()
                                    == Objects.requireNonNull(files.get(copy.path()))
                                            .bytes()
                            && times.getOrDefault(copy.path(), List.of()).contains(Pin.clamped(copy.modifiedMillis()));
                    if (isPinned && !copy.checksum().isEmpty()) {
                        vouchers.put(copy.path(), copy.checksum());
                    }
                },
                () -> false);
        return Pins.withVouchers(source, vouchers);
    }

    private static SortedMap<String, PinnedFile> withFewestCopies(Source source) {
        List<PinnedFile> large = Lists.filter(
                source.files(), file -> !file.holders().isEmpty() && file.bytes() > Fingerprint.WHOLE_BYTES);
        int fewest = large.stream().mapToInt(file -> file.holders().size()).reduce(ENOUGH_COPIES - 1, Math::min);
        SortedMap<String, PinnedFile> files = new TreeMap<>();
        large.stream().filter(file -> file.holders().size() == fewest).forEach(file -> files.put(file.path(), file));
        return files;
    }

    private static Wanted wanted(PinnedFile file) {
        return new Wanted(file.path(), List.of(), "", List.of(), false, new Digest(Digest.VOUCHER, file.bytes()));
    }

    private static List<String> oneHolderOf(PinnedFile file) {
        return List.of(file.holders()
                .get(Math.floorMod(file.path().hashCode(), file.holders().size())));
    }
}

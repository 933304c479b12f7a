package reckon.input.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import reckon.input.format.Pin;
import reckon.input.format.PinnedVersion;
import reckon.input.pin.Pins;
import reckon.input.store.Fingerprint;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;

/** What pinning has recorded of the copies of a source's files. No file is looked at. */
public final class PinnedCopies {
    private PinnedCopies() {}

    /** When each file was last written, by path. An object of a store is whole once it is there, and has 0. */
    public static Map<String, Long> writtenMillis(Source source) {
        Pins pins = new Pins(source);
        Map<String, Long> times = new HashMap<>();
        for (int file = 0; file < source.files().size(); file++) {
            times.put(source.files().get(file).path(), pins.timesOf(file).getFirst());
        }
        return times;
    }

    /** By path. Tables of earlier runs are no part of the input. */
    static Map<String, PinnedVersion> versionsOf(List<Source> sources) {
        Map<String, PinnedVersion> versions = new HashMap<>();
        for (Source source : Lists.filter(sources, any -> !any.spec().published())) {
            Pins pins = new Pins(source);
            for (int index = 0; index < source.files().size(); index++) {
                PinnedFile file = source.files().get(index);
                versions.put(
                        file.path(),
                        versionOf(file, pins.timesOf(index), source.spec().format()));
            }
        }
        return versions;
    }

    static PinnedVersion versionOf(PinnedFile file, List<Long> times, Format format) {
        return new PinnedVersion(file.bytes(), file.fingerprint(), Lists.map(times, Pin::clamped), format.isColumnar());
    }

    /** By path, when the copies of each file were written. A small file has none, since its fingerprint says all. */
    public static Map<String, List<Long>> tellingTimes(List<Source> sources) {
        Map<String, List<Long>> times = new HashMap<>();
        sources.stream()
                .filter(source -> !source.spec().published())
                .forEach(source -> times.putAll(tellingTimes(source)));
        return times;
    }

    private static Map<String, List<Long>> tellingTimes(Source source) {
        Pins pins = new Pins(source);
        Map<String, List<Long>> times = new HashMap<>();
        for (int file = 0; file < source.files().size(); file++) {
            PinnedFile pinned = source.files().get(file);
            times.put(pinned.path(), pinned.bytes() > Fingerprint.WHOLE_BYTES ? pins.timesOf(file) : List.of());
        }
        return times;
    }

    /** Whether two pinnings with equal fingerprints have met the very same copies, untouched in between. */
    public static boolean haveEqualStamps(List<Source> first, List<Source> second) {
        List<Optional<String>> stamps = stampsOf(first);
        return stamps.stream().allMatch(Optional::isPresent) && stamps.equals(stampsOf(second));
    }

    private static List<Optional<String>> stampsOf(List<Source> sources) {
        return sources.stream()
                .filter(source -> !source.spec().published())
                .map(Pins::stampsOf)
                .toList();
    }

    /** Lets scans read copies with other times and ETags. What they read must then be compared with an earlier record. */
    public static Source withAnyCopy(Source source) {
        return source.spec().published() ? source : Pins.withAnyCopy(source);
    }

    /** A file that was written after that time, and of which a fingerprint covers only some parts. */
    public static Optional<String> largeAndWrittenAfter(Source source, long millis) {
        Map<String, Long> written = writtenMillis(source);
        return source.files().stream()
                .filter(file ->
                        file.bytes() > Fingerprint.WHOLE_BYTES && written.getOrDefault(file.path(), 0L) > millis)
                .map(PinnedFile::path)
                .findFirst();
    }

    /** Whether all of its files have the same columns, in the same order and types. */
    public static boolean areAlike(Source source) {
        Pins pins = new Pins(source);
        return IntStream.range(0, source.files().size())
                        .mapToObj(file -> pins.get(file).layout())
                        .distinct()
                        .count()
                == 1;
    }
}

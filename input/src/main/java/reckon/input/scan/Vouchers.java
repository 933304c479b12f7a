package reckon.input.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import reckon.input.Failures;
import reckon.input.format.FileFormat;
import reckon.input.format.Pin;
import reckon.input.pin.Pins;
import reckon.input.site.InputRoots;
import reckon.input.store.Fingerprint;
import reckon.input.store.HashedFile;
import reckon.input.store.ReadHash;
import reckon.input.store.Store;
import reckon.parquet.ByteRange;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;

/**
 * Lets a copy that was not pinned stand in for one that was. A voucher is the checksums of what was read of pinned copies,
 * and a copy must have all those bytes before a row is made from it. Its time proves nothing. The methods block.
 */
public final class Vouchers {
    private static final int MOST_REMEMBERED = 1_000;

    /** By path and stamp, since many tasks may share one large file. */
    private static final Map<List<String>, FileRead> WHOLE_FILES = new ConcurrentHashMap<>();

    /** @param source as it may be read here */
    public record Accepted(Source source, Map<String, String> stampsByPath, List<FileRead> voucher) {
        /**
         * The same bytes as a part of the pinned copy that vouched for them, so that the commit need not compare the two.
         * Throws unless they were read from the very copy that was accepted, and were all compared.
         */
        public FileRead asPinned(FileRead read) {
            if (!read.stamp().equals(stampsByPath.get(read.path()))) {
                throw unfit(read.path() + " has changed since it was compared with the pinned copy.");
            }
            List<FileRead> vouched = readsOf(read.path(), voucher);
            if (!vouched.isEmpty() && !ReadHash.cover(vouched, read)) {
                throw unfit("More was read of " + read.path() + " than had been compared with the pinned copy.");
            }
            return vouched.stream()
                    .map(FileRead::stamp)
                    .filter(stamp -> ReadHash.cover(
                            Lists.filter(vouched, each -> each.stamp().equals(stamp)), read))
                    .findFirst()
                    .map(stamp -> new FileRead(read.path(), stamp, read.extents(), read.crc()))
                    .orElse(read);
        }
    }

    private final InputRoots roots;
    private final String root;
    private final Store store;

    public Vouchers(InputRoots roots, String root) {
        this.roots = roots;
        this.root = root;
        store = Store.at(root, false);
    }

    /** The fingerprint of a small file is a checksum of all of it, and admission may have pinned a voucher. */
    public static boolean isNeededFor(Source source, PinnedFile file) {
        return file.bytes() > Fingerprint.WHOLE_BYTES
                && Pins.voucherOf(source, file.path()).isEmpty();
    }

    /** Whether a file of that path and size lies here, and may be read. */
    public boolean hasCopyOf(PinnedFile file) {
        try {
            roots.check(root, List.of(file.path()));
            return Failures.reading(file.path(), () -> store.find(file.path()))
                    .filter(entry -> entry.bytes() == file.bytes())
                    .isPresent();
        } catch (ReckonException closedHere) {
            return false;
        }
    }

    /** Reads all of these files. Throws unless the copies here are still as they were pinned. */
    public List<FileRead> issue(Source source, List<Integer> files) {
        Pins pins = new Pins(source);
        return Lists.map(files, file -> reading(pins.get(file), Vouchers::wholeOf));
    }

    /** Throws {@link ReckonException.Kind#UNREADABLE} unless the copies here have the voucher's bytes. */
    public Accepted accept(Source source, List<Integer> files, List<FileRead> given) {
        List<FileRead> voucher = new ArrayList<>(given);
        Pins pins = new Pins(Pins.withAnyCopy(source));
        Map<Integer, Long> times = new HashMap<>();
        Map<String, String> stamps = new HashMap<>();
        for (int file : files) {
            Pin pin = pins.get(file);
            String path = pin.file().path();
            if (readsOf(path, given).isEmpty()) {
                Pins.voucherOf(source, path).ifPresent(voucher::add);
            }
            List<FileRead> vouched = readsOf(path, voucher);
            if (vouched.stream().anyMatch(read -> read.stamp().equals(FileRead.NO_STAMP))
                    || (vouched.isEmpty() && isNeededFor(source, pin.file()))) {
                throw unfit("No pinned copy of " + path + " has been read.");
            }
            boolean isEqual = reading(pin, open -> {
                boolean hasAll = vouched.stream().allMatch(read -> has(open, read));
                times.put(file, open.modifiedMillis());
                stamps.put(path, open.soFar().stamp());
                return hasAll;
            });
            if (!isEqual || FileRead.NO_STAMP.equals(stamps.get(path))) {
                throw differs(path);
            }
        }
        return new Accepted(Pins.withVouchedCopies(source, times), stamps, voucher);
    }

    private static boolean has(HashedFile file, FileRead read) {
        return ReadHash.coverAll(List.of(read), file.size())
                ? wholeOf(file).crc() == read.crc()
                : ReadHash.matches(read, file);
    }

    private static FileRead wholeOf(HashedFile file) {
        FileRead begun = file.soFar();
        FileRead whole = WHOLE_FILES.get(List.of(begun.path(), begun.stamp()));
        if (whole == null) {
            file.cover(new ByteRange(0, file.size()));
            file.finishCover();
            whole = file.soFar();
            if (whole.stamp().equals(FileRead.NO_STAMP)) {
                throw new Failures.Changed("it was written while it was read");
            }
            if (WHOLE_FILES.size() > MOST_REMEMBERED) {
                WHOLE_FILES.clear();
            }
            WHOLE_FILES.put(List.of(whole.path(), whole.stamp()), whole);
        }
        return whole;
    }

    /** Whatever is wrong with a copy says nothing of the run's input. */
    private <T> T reading(Pin pin, Function<HashedFile, T> work) {
        String path = pin.file().path();
        try {
            roots.check(root, List.of(path));
            try (HashedFile file = new HashedFile(store, pin.entry())) {
                var _ = FileFormat.of(pin.format()).open(pin, file);
                return work.apply(file);
            }
        } catch (Failures.Changed _) {
            throw differs(path);
        } catch (RuntimeException e) {
            throw unfit("Cannot read " + path + ": " + e.getMessage());
        }
    }

    private static List<FileRead> readsOf(String path, List<FileRead> voucher) {
        return Lists.filter(voucher, read -> read.path().equals(path));
    }

    private static ReckonException differs(String path) {
        return unfit(path + " differs from the pinned copy.");
    }

    private static ReckonException unfit(String message) {
        return new ReckonException(ReckonException.Kind.UNREADABLE, message);
    }
}

package reckon.input.stored;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Pages;
import reckon.input.scan.Scanner;
import reckon.input.store.ReadHash;
import reckon.input.store.Stamps;
import reckon.plan.FileRead;
import reckon.plan.LateFilter;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.work.Bundle;
import reckon.work.Mark;
import reckon.work.Name;
import reckon.work.Shelf;

/** Puts the rows of each split that a scan finishes into a bundle. The scan must be exactly the source's stable one. */
public final class RowKeeper implements Scanner.Listener {
    /** So that the first few rows do not decide. */
    private static final int SLACK_BYTES = 64 << 10;

    public enum Verdict {
        STORED,
        /** It has changed while it was read, or so shortly before that its stamp might not show another change. */
        TOO_YOUNG,
        /** Its rows would save too little, or do not fit in memory. */
        TOO_LARGE,
        /** It can be read again too quickly to be worth it. */
        CHEAP,
        /** Another scan might refuse one of its lines, or the file has copies. */
        UNFIT
    }

    /**
     * @param leastSaving how many times smaller than what was read the rows must be
     * @param memoryBytes for one split's rows, which it holds twice for a moment
     * @param late by which rows may be put into {@link Piles}. Those need only be no larger than what was read.
     */
    public record Limits(
            int leastSaving, long memoryBytes, @Nullable LateFilter late) {
        /** Of one split's rows. */
        public long mostBytes() {
            return Math.min(memoryBytes / 2, StoredSplit.MOST_BYTES - SLACK_BYTES);
        }
    }

    /** @param bytes on the shelf */
    public record Kept(Split split, Verdict verdict, long rows, long bytes, long fetchedBytes) {}

    private final Source source;
    private final RowNames names;
    private final Bundle bundle;
    private final Limits limits;
    private final Consumer<Kept> onSplit;
    private BooleanSupplier isDear = () -> true;
    private final Instant start = Instant.now();
    private List<byte[]> pages = new ArrayList<>();
    private @Nullable Piling piling;
    private long rows;
    private long bytes;
    private @Nullable Verdict refusal;
    private boolean hasStopped;

    /** To be made before the scan opens a file. */
    public RowKeeper(
            Shelf shelf, String root, Source source, Path scratch, Mark mark, Limits limits, Consumer<Kept> onSplit) {
        this.source = source;
        this.limits = limits;
        this.onSplit = onSplit;
        names = new RowNames(shelf, root, source);
        bundle = shelf.create(names.group(), scratch, mark);
    }

    /** For the caller to finish or close. */
    public Bundle bundle() {
        return bundle;
    }

    /** Has it keep a split only if reading is dear when the split's first rows come. */
    public void onlyWhile(BooleanSupplier readingIsDear) {
        isDear = readingIsDear;
    }

    @Override
    public void rows(Split split, Batch batch, long inputRows) {
        if (rows == 0 && refusal == null && !isDear.getAsBoolean()) {
            refuse(Verdict.CHEAP);
        }
        if (refusal != null || hasStopped) {
            return;
        }
        LateFilter late = limits.late();
        if (rows == 0 && late != null) {
            piling = Piling.of(late, batch).orElse(null);
        }
        Batch first = piling == null ? batch : piling.passing(batch);
        if (first.rows() > 0) {
            pages.add(Pages.encode(first));
            bytes += pages.getLast().length;
        }
        rows += batch.rows();
        Source.PinnedFile file = source.files().get(split.file());
        double inputBytes = (double) file.bytes() * inputRows / Math.max(1, file.rows());
        if (bytes + piledBytes() > limits.mostBytes() || savesTooLittle(inputBytes, SLACK_BYTES)) {
            refuse(Verdict.TOO_LARGE);
        }
    }

    private long piledBytes() {
        return piling == null ? 0 : piling.bytes();
    }

    private boolean savesTooLittle(double inputBytes, int slack) {
        return bytes > inputBytes / limits.leastSaving() + slack || bytes + piledBytes() > inputBytes + slack;
    }

    /** It keeps no further split. */
    public void stop() {
        hasStopped = true;
    }

    private void refuse(Verdict why) {
        refusal = why;
        piling = null;
        pages = new ArrayList<>();
    }

    @Override
    public void finished(Split split, FileRead read, long inputRows, boolean hasDoubts) {
        long readBytes = ReadHash.bytesOf(read);
        Verdict verdict = hasDoubts ? Verdict.UNFIT : judge(split, read, readBytes);
        long before = bundle.bytes();
        if (verdict == Verdict.STORED) {
            store(split, read, inputRows);
        }
        onSplit.accept(new Kept(split, verdict, rows, bundle.bytes() - before, readBytes));
        forget();
    }

    private void store(Split split, FileRead read, long inputRows) {
        Name name = names.of(split.file(), read.stamp(), split.firstPiece());
        Piles piles = null;
        if (piling != null) {
            Piling.Done done = piling.finish(name);
            bundle.add(names.pilesOf(name), done.bytes());
            piles = done.piles();
        }
        bundle.add(
                name,
                new StoredSplit(new StoredSplit.Head(inputRows, read, piles), pages).encode(),
                StoredSplit.countOf(rows, split.endPiece()));
    }

    private Verdict judge(Split split, FileRead read, long readBytes) {
        if (hasStopped || !names.suits(split.file()) || split.endPiece() <= split.firstPiece()) {
            return Verdict.UNFIT;
        }
        if (refusal != null) {
            return refusal;
        }
        if (savesTooLittle((double) readBytes, 0)) {
            return Verdict.TOO_LARGE;
        }
        return Stamps.vouchesFrom(start, names.placeOf(split.file()), read.stamp())
                ? Verdict.STORED
                : Verdict.TOO_YOUNG;
    }

    /** Drops the rows of a split that has not been finished. */
    public void forget() {
        pages = new ArrayList<>();
        piling = null;
        rows = 0;
        bytes = 0;
        refusal = null;
    }
}

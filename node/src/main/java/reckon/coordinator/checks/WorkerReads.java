package reckon.coordinator.checks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reckon.input.Parallel;
import reckon.input.pin.PublishedFile;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.protocol.WorkerInfo;
import reckon.site.RemoteSites;

/**
 * Has the workers read published files whole, in waves of one share for each machine. A share that fails, or seems
 * damaged, is given to other machines, since the fault may be its reader's. Its methods block.
 *
 * @param workers waits for at least one, or fails
 */
public record WorkerReads(Supplier<List<WorkerInfo>> workers, BooleanSupplier isAnyoneUp, Reader reader) {
    /** As {@link RemoteSites#sum}. */
    public interface Reader {
        CompletableFuture<Optional<List<OutputFile>>> sum(String address, List<PublishedFile> files);
    }

    /** A worker reads so much in a moment, which is all that a night can lose to a check that is under way. */
    private static final long SHARE_BYTES = 64 << 20;

    private static final int SHARE_FILES = 64;
    private static final int TRIES = 3;
    private static final long LOOK_MILLIS = 500;

    private record Share(List<PublishedFile> files, List<String> triedOn) {}

    private record Asked(Share share, String address, CompletableFuture<Optional<List<OutputFile>>> answer) {}

    /**
     * The files with the checksums that they have now. It fails, naming the file, if one is not as it was published.
     *
     * @param beforeEachWave may wait, or throw
     */
    List<OutputFile> summed(List<PublishedFile> files, Runnable beforeEachWave) {
        Deque<Share> waiting = sharesOf(files);
        Map<PublishedFile, OutputFile> summed = new HashMap<>();
        while (!waiting.isEmpty()) {
            beforeEachWave.run();
            List<WorkerInfo> readers = readers();
            for (Asked asked : ask(waiting, readers)) {
                try {
                    List<OutputFile> found = answerTo(asked).orElseThrow(WorkerReads::silence);
                    for (int i = 0; i < found.size(); i++) {
                        asked.share.files.get(i).requireSame(found.get(i));
                        summed.put(asked.share.files.get(i), found.get(i));
                    }
                } catch (ReckonException e) {
                    if (!isAnyoneUp.getAsBoolean()
                            || asked.share.triedOn.size()
                                    >= (e.kind().isTransient() ? TRIES : Math.min(2, readers.size()))) {
                        throw e;
                    }
                    waiting.addFirst(asked.share);
                }
            }
        }
        return Lists.map(files, file -> Objects.requireNonNull(summed.get(file)));
    }

    /** Empty as soon as the leader has given the worker up. */
    private Optional<List<OutputFile>> answerTo(Asked asked) {
        while (!Parallel.await(
                asked.answer.thenApply(_ -> true).completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS))) {
            if (!isAnyoneUp.getAsBoolean()
                    || !Lists.map(workers.get(), WorkerInfo::address).contains(asked.address)) {
                return Optional.empty();
            }
        }
        return Parallel.await(asked.answer);
    }

    /** As {@link #summed}, without any worker. */
    static List<OutputFile> onThisNode(String root, List<PublishedFile> files, Runnable beforeEachShare) {
        List<OutputFile> summed = new ArrayList<>();
        for (Share share : sharesOf(files)) {
            beforeEachShare.run();
            summed.addAll(PublishedFile.summed(root, share.files));
        }
        IntStream.range(0, files.size()).forEach(i -> files.get(i).requireSame(summed.get(i)));
        return summed;
    }

    private List<Asked> ask(Deque<Share> waiting, List<WorkerInfo> readers) {
        List<WorkerInfo> free = new ArrayList<>(readers);
        List<Asked> wave = new ArrayList<>();
        while (!waiting.isEmpty() && !free.isEmpty()) {
            Share share = waiting.removeFirst();
            WorkerInfo chosen = free.stream()
                    .filter(worker -> !share.triedOn.contains(worker.machine()))
                    .findFirst()
                    .orElse(free.getFirst());
            free.remove(chosen);
            wave.add(new Asked(
                    new Share(share.files, Lists.join(share.triedOn, List.of(chosen.machine()))),
                    chosen.address(),
                    reader.sum(chosen.address(), share.files)));
        }
        return wave;
    }

    private List<WorkerInfo> readers() {
        List<WorkerInfo> readers =
                new ArrayList<>(Lists.map(Lists.grouped(workers.get(), WorkerInfo::machine), List::getFirst));
        Collections.shuffle(readers);
        return readers;
    }

    private static Deque<Share> sharesOf(List<PublishedFile> files) {
        Deque<Share> shares = new ArrayDeque<>();
        long bytes = 0;
        for (PublishedFile file : files) {
            bytes += file.written().bytes();
            if (shares.isEmpty()
                    || bytes > SHARE_BYTES
                    || shares.getLast().files.size() == SHARE_FILES) {
                shares.add(new Share(new ArrayList<>(), List.of()));
                bytes = file.written().bytes();
            }
            shares.getLast().files.add(file);
        }
        return shares;
    }

    private static ReckonException silence() {
        return new ReckonException(ReckonException.Kind.TRANSIENT, "No worker has been able to read the run's files");
    }
}

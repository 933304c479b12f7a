package reckon.acceptance.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import reckon.plan.ReckonException;

/** Deletes, cuts and changes stored work throughout a trial. That is kept out of the history, since it excuses nothing. */
final class StoredWorkFaults {
    private static final int LONGEST_PAUSE_MILLIS = 8000;
    private static final int ONE_OBJECT_IN = 10;

    private final Trial trial;
    private final Random random;
    private int spoilt;

    private StoredWorkFaults(Trial trial, Random random) {
        this.trial = trial;
        this.random = random;
    }

    /** The rounds count the objects that they have spoilt. */
    static Rounds begin(Trial trial, Random random) {
        return new Rounds(
                trial, new StoredWorkFaults(trial, random)::spoilSome, () -> random.nextInt(LONGEST_PAUSE_MILLIS));
    }

    private int spoilSome() {
        spoilt = 0;
        try {
            objects().stream()
                    .filter(_ -> random.nextInt(ONE_OBJECT_IN) == 0)
                    .forEach(object -> object.accept(this::spoil));
        } catch (ReckonException storeIsAway) {
            // The next round finds it again.
        }
        return spoilt;
    }

    private List<Consumer<UnaryOperator<byte[]>>> objects() {
        return trial.cluster
                .bucket
                .map(Bucket::storedWork)
                .orElseGet(() -> LiveFiles.under(trial.cluster.storedWork())
                        .<Consumer<UnaryOperator<byte[]>>>map(file -> change -> rewrite(file, change))
                        .toList());
    }

    private byte[] spoil(byte[] bytes) {
        spoilt++;
        if (bytes.length == 0 || random.nextInt(3) == 0) {
            return new byte[0];
        }
        int place = random.nextInt(bytes.length);
        bytes[place] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return random.nextBoolean() ? bytes : Arrays.copyOf(bytes, place);
    }

    private static void rewrite(Path file, UnaryOperator<byte[]> change) {
        try {
            byte[] bytes = change.apply(Files.readAllBytes(file));
            if (bytes.length == 0) {
                Files.delete(file);
            } else {
                Files.write(file, bytes, StandardOpenOption.TRUNCATE_EXISTING);
            }
        } catch (NoSuchFileException gone) {
            // It was a draft, or has been joined with others.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

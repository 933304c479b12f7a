package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;

class LockedObjectsTest {
    @Test
    @Timeout(60)
    void logbookGoesOnAndStillFencesWhileNoReadOfAnObjectIsAnswered() throws IOException {
        LocalS3 s3 = LocalS3.shared();
        String address = s3.newBucket().resolve("warehouse").toString();
        AtomicBoolean locked = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy(
                "127.0.0.1",
                s3.endpoint(),
                (_, line) -> locked.get() && line.matches("(GET|HEAD) [^?]*\\.json.*") ? Fault.SILENCE : Fault.NONE)) {
            Logbook logbook = new Logbook(
                    Warehouse.open(address, new S3Store(s3.settings(S3Settings.DEFAULT_TIMEOUT, door.endpoint()))));
            Logbook.Entry first = logbook.takeOver(logbook.read(null), null, "own", new TreeMap<>())
                    .orElseThrow();
            assertThat(logbook.endsAt(first)).isTrue();
            assertThat(door.requestLines)
                    .as("a look that takes no lock")
                    .anyMatch(line -> line.matches("GET .*prefix=.*0000000002.*"));
            locked.set(true);
            Logbook.Entry second = logbook.append(first, new TreeMap<>(), null).orElseThrow();
            assertThat(logbook.endsAt(second)).isTrue();

            Logbook rival = new Logbook(Warehouse.open(address, s3.store()));
            assertThat(rival.takeOver(rival.read(null), null, "rival", new TreeMap<>()))
                    .isPresent();
            assertThat(logbook.endsAt(second)).isFalse();
            assertThat(door.faults).hasPositiveValue();
        }
    }
}

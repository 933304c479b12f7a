package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SignsOfWorkTest {
    @Test
    void signsGoOnDuringOneLongStep() throws InterruptedException {
        CountDownLatch signs = new CountDownLatch(2);
        try (var _ = new SignsOfWork(signs::countDown)) {
            assertThat(signs.await(2, TimeUnit.MINUTES)).isTrue();
        }
    }
}

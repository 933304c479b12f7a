package reckon.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
    private static final StoredFormat FORMAT = new StoredFormat(1);

    @Test
    void packedAndPlainStretchesInTurnComeBackWholeAndBothShrink() {
        Random random = new Random(1);
        for (int round = 0; round < 50; round++) {
            List<String> texts = new ArrayList<>();
            int noiseBytes = 0;
            for (int i = 0; i < 10 + round; i++) {
                byte[] noise = new byte[random.nextInt(40_000)];
                random.nextBytes(noise);
                noiseBytes += noise.length;
                texts.add(Base64.getEncoder().encodeToString(noise));
                texts.add(random.nextInt(texts.size() + 1), "one more night, ".repeat(random.nextInt(3000)));
            }
            byte[] packed = FORMAT.pack(texts);
            assertThat(packed.length).isLessThan(noiseBytes * 5 / 4);
            assertThat(List.of(FORMAT.unpack(packed, String[].class, "It"))).isEqualTo(texts);
            assertThat(List.of(FORMAT.unpack(FORMAT.packAsItIs(texts), String[].class, "It")))
                    .isEqualTo(texts);
        }
    }
}

package reckon.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PagePackerTest {
    private static final byte[] TEXT =
            "left at reception; gate was locked; ".repeat(500).getBytes(UTF_8);

    @Test
    void textShrinksAndComesBack() {
        byte[] packed = new PagePacker().pack(TEXT);
        assertThat(packed.length).isLessThan(TEXT.length / 2);
        assertThat(PagePacker.unpack(packed)).isEqualTo(TEXT);
        assertThat(PagePacker.unpack(packed, length -> new byte[length + 100])).endsWith(TEXT);
    }

    @Test
    void afterAPageThatDoesNotShrinkItTriesOnlyNowAndThen() {
        byte[] noise = new byte[10_000];
        new Random(1).nextBytes(noise);
        var packer = new PagePacker();
        assertThat(PagePacker.unpack(packer.pack(noise))).isSameAs(noise);
        assertThat(Stream.generate(() -> packer.pack(TEXT)).limit(100).takeWhile(page -> page.length == TEXT.length))
                .hasSizeBetween(10, 99);
    }
}

package reckon.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class CodecsTest {
    @Test
    void hadoopsLz4HasRunsOfBlocks() {
        byte[] stored =
                HexFormat.of().parseHex("00000003" + "00000003206162" + "000000021063" + "00000001" + "000000021064");
        byte[] plain = new byte[4];
        Codecs.decompress(5, new ByteCursor(stored, 0, stored.length), plain, 0, 4, false);
        assertThat(new String(plain, US_ASCII)).isEqualTo("abcd");
    }
}

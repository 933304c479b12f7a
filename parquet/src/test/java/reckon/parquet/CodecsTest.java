package reckon.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CodecsTest {
    @Test
    void hadoopsLz4HasRunsOfBlocks() {
        byte[] stored =
                HexFormat.of().parseHex("00000003" + "00000003206162" + "000000021063" + "00000001" + "000000021064");
        byte[] plain = new byte[4];
        Codecs.decompress(5, new ByteCursor(stored, 0, stored.length), plain, 0, 4, false);
        assertThat(new String(plain, US_ASCII)).isEqualTo("abcd");
    }

    @Test
    void fastparquetsLz4IsOneBareBlock() {
        byte[] stored = HexFormat.of().parseHex("4061626364");
        byte[] plain = new byte[4];
        Codecs.decompress(5, new ByteCursor(stored, 0, stored.length), plain, 0, 4, false);
        assertThat(new String(plain, US_ASCII)).isEqualTo("abcd");
    }

    /** The library would delete them at an orderly exit only. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void loadedCodecsLeaveNoFileForAKillToStrand() throws IOException {
        byte[] stored = HexFormat.of().parseHex("28b52ffd200109000061");
        Codecs.decompress(6, new ByteCursor(stored, 0, stored.length), new byte[1], 0, 1, false);
        hadoopsLz4HasRunsOfBlocks();
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .filteredOn(line -> line.matches(".*/(zstd|lz4)\\d+\\.tmp.*"))
                .isNotEmpty()
                .allMatch(line -> line.endsWith("(deleted)"));
    }
}

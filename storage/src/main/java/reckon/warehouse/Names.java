package reckon.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;

/** Users' text as one part of a path. Different texts give different names. */
public final class Names {
    private static final int MAX_KEY_BYTES = 1_000;
    private static final int MAX_NAME_CHARACTERS = 200;
    private static final int HASH_CHARACTERS = 32;
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private Names() {}

    static void checkKey(String key) {
        if (key.isEmpty()
                || key.getBytes(UTF_8).length > MAX_KEY_BYTES
                || !UTF_8.newEncoder().canEncode(key)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A run key needs 1 to %d bytes of Unicode text".formatted(MAX_KEY_BYTES));
        }
    }

    /** A leading dot is escaped too, for it would hide the folder or leave the warehouse. */
    public static String encode(String text) {
        StringBuilder name = new StringBuilder();
        for (byte next : text.getBytes(UTF_8)) {
            boolean plain = next > 0 && (Character.isLetterOrDigit(next) || next == '-' || next == '_');
            if (plain || (next == '.' && !name.isEmpty())) {
                name.append((char) next);
            } else {
                name.append('%').append(HEX.toHexDigits(next));
            }
        }
        return name.length() <= MAX_NAME_CHARACTERS
                ? name.toString()
                : name.substring(0, MAX_NAME_CHARACTERS - HASH_CHARACTERS - 1) + "~"
                        + HEX.formatHex(DigestUtils.sha256(text), 0, HASH_CHARACTERS / 2);
    }

    /** A table's folder lies beside the manifest, also where file names ignore case. */
    static String ofTable(String table) {
        return table.equalsIgnoreCase(Manifest.FILE_NAME) ? encode(table).replace(".", "%2E") : encode(table);
    }

    /** The random part keeps an attempt apart from its namesake under another leader. */
    static String newFile(String attempt) {
        return encode(attempt) + "-" + unique() + ".parquet";
    }

    /** Each file's path within its run's folder. */
    static List<String> ofParts(List<OutputFile> files) {
        Map<String, Integer> countsByTable = new HashMap<>();
        List<String> paths = new ArrayList<>();
        for (OutputFile file : files) {
            int number = countsByTable.merge(file.table(), 1, Integer::sum) - 1;
            paths.add(String.format(Locale.ROOT, "%s/part-%05d.parquet", ofTable(file.table()), number));
        }
        return paths;
    }

    static boolean isPart(String fileName) {
        return fileName.matches("part-[0-9]{5,}\\.parquet");
    }

    static String unique() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
}

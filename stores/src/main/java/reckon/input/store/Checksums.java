package reckon.input.store;

import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.ExpectedFile;
import reckon.plan.Lists;

/** All checksums that a sender gave for one file, as one text with spaces between them. The file must have each. */
public final class Checksums {
    private static final String BETWEEN = " ";

    private Checksums() {}

    /** Either may be empty. */
    public static String both(String some, String others) {
        if (some.isEmpty() || others.isEmpty()) {
            return some.isEmpty() ? others : some;
        }
        return String.join(
                BETWEEN,
                Stream.concat(each(some).stream(), each(others).stream())
                        .distinct()
                        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                        .toList());
    }

    public static List<String> each(String checksums) {
        return List.of(checksums.split(BETWEEN));
    }

    public static String algorithmsOf(String checksums) {
        return checksums.contains(BETWEEN)
                ? String.join(BETWEEN, Lists.map(each(checksums), ExpectedFile::algorithmOf))
                : ExpectedFile.algorithmOf(checksums);
    }

    /** Reads the file once for all of them. */
    public static String of(OpenFile file, String algorithms) {
        List<MessageDigest> digests = Lists.map(each(algorithms), DigestUtils::getDigest);
        file.update(digests, 0, file.size());
        return String.join(BETWEEN, Lists.map(digests, digest -> HexFormat.of().formatHex(digest.digest())));
    }
}

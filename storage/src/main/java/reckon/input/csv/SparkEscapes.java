package reckon.input.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.regex.Pattern;
import org.apache.commons.io.input.ObservableInputStream;
import reckon.plan.ReckonException;

/**
 * Watches a file that Spark has named, for a pipeline that gives no escape. Spark writes {@code "c:\\dir, x"} for one
 * backslash, which is also a well-formed field with two.
 */
final class SparkEscapes extends ObservableInputStream.Observer {
    private static final Pattern NAME = Pattern.compile("(^|/)part-\\d+-[-\\w]{36,}[-.]c\\d{3}[^/]*$");

    private boolean endedInBackslash;

    static boolean mayBeIn(String path) {
        return NAME.matcher(path).find();
    }

    @Override
    public void data(byte[] bytes, int offset, int length) {
        String text = (endedInBackslash ? "\\" : "") + new String(bytes, offset, length, ISO_8859_1);
        if (text.indexOf('\\') >= 0 && (text.contains("\\\\") || text.contains("\\\""))) {
            throw new ReckonException(
                    DATA,
                    "it has Spark's name, and a backslash before a quote or another backslash. Give escape = '\\', or"
                            + " escape = '\"' if Spark was told to write it so.");
        }
        endedInBackslash = text.endsWith("\\");
    }
}

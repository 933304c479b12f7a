import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The head of an HTTP request or answer.
 *
 * @param text to pass on, without any Expect
 * @param words of its first line
 */
record Head(String text, List<String> words, Map<String, String> fields) {
    static Head read(InputStream in) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line; !(line = line(in)).isEmpty(); ) {
            lines.add(line);
        }
        Map<String, String> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        lines.stream().skip(1).map(it -> it.split(":", 2)).forEach(it -> fields.put(it[0], it[1].strip()));
        lines.removeIf(it -> it.regionMatches(true, 0, "Expect:", 0, 7));
        return new Head(
                String.join("\r\n", lines) + "\r\n\r\n",
                List.of(lines.getFirst().split(" ")),
                fields);
    }

    static String line(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
            if (next < 0) {
                throw new EOFException();
            }
        }
        return line.toString().stripTrailing();
    }

    static void write(OutputStream out, String text) throws IOException {
        out.write(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** The whole answer to this request. */
    String error(String status, String code) {
        String body = "<Error><Code>" + code + "</Code></Error>";
        return "HTTP/1.1 " + status + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + (isHead() ? "" : body);
    }

    boolean isHead() {
        return words.getFirst().equals("HEAD");
    }

    String target() {
        return words.get(1);
    }

    long length() {
        return Long.parseLong(fields.getOrDefault("Content-Length", "0"));
    }
}

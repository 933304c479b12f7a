import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Serves a folder as the bucket "direct", since MinIO would need about as much processor time as the scan. Its larger objects
 * look as if they had been uploaded in parts. After changing the folder, request /direct/.refresh.
 */
final class FolderBucket {
    static final String PATH = "/direct";

    private record Stored(long bytes, String etag) {}

    private final Path folder;
    private final Link link;
    private final long partBytes = (long) Link.setting("PART_BYTES", 8 << 20);
    private final Map<String, NavigableMap<String, Stored>> nights = new ConcurrentHashMap<>();

    FolderBucket(Path folder, Link link) {
        this.folder = folder;
        this.link = link;
    }

    /** Returns the bytes of the answer's body. */
    long answer(Head request, Connection client) throws IOException {
        URI uri = URI.create(request.target());
        Map<String, String> query = new HashMap<>();
        for (String pair : Objects.toString(uri.getRawQuery(), "").split("&")) {
            String[] both = (pair + "=").split("=", -1);
            query.put(both[0], URLDecoder.decode(both[1], StandardCharsets.UTF_8));
        }
        OutputStream out = client.out();
        if (query.containsKey("list-type")) {
            String page = page(query);
            Head.write(out, "HTTP/1.1 200 OK\r\nContent-Length: " + page.length() + "\r\n\r\n" + page);
            return page.length();
        }
        String key = uri.getPath().substring(PATH.length() + 1);
        if (key.equals(".refresh")) {
            nights.clear();
        }
        Stored object = nightOf(key).get(key);
        if (object == null) {
            Head.write(out, request.error("404 Not Found", "NoSuchKey"));
            return 0;
        }
        if (!request.fields().getOrDefault("If-Match", object.etag()).equals(object.etag())) {
            Head.write(out, request.error("412 Precondition Failed", "PreconditionFailed"));
            return 0;
        }
        long part = Long.parseLong(query.getOrDefault("partNumber", "0"));
        String[] range = request.fields()
                .getOrDefault("Range", "bytes=0-" + object.bytes())
                .split("[=-]");
        long first = part > 0 ? (part - 1) * partBytes : Long.parseLong(range[1]);
        long length = Math.min(object.bytes(), part > 0 ? first + partBytes : Long.parseLong(range[2]) + 1) - first;
        Head.write(
                out,
                "HTTP/1.1 206 Partial Content\r\nETag: " + object.etag() + "\r\nContent-Length: " + length
                        + "\r\n\r\n");
        if (request.isHead()) {
            return 0;
        }
        try (FileChannel file = FileChannel.open(folder.resolve(key))) {
            link.pace(length, (sent, most) -> {
                int count = file.read(ByteBuffer.wrap(client.buffer(), 0, most), first + sent);
                client.send(count);
                return count;
            });
        }
        return length;
    }

    /** Keys must need no escapes. */
    private String page(Map<String, String> query) {
        String prefix = query.getOrDefault("prefix", "");
        String after = query.getOrDefault("continuation-token", query.getOrDefault("start-after", ""));
        NavigableMap<String, Stored> night = nightOf(prefix);
        StringBuilder xml = new StringBuilder("<ListBucketResult>");
        String key = after.compareTo(prefix) < 0 ? night.ceilingKey(prefix) : night.higherKey(after);
        int left = Math.min(1000, Integer.parseInt(query.getOrDefault("max-keys", "1000")));
        for (; key != null && key.startsWith(prefix) && left-- > 0; key = night.higherKey(after)) {
            int slash = query.containsKey("delimiter") ? key.indexOf('/', prefix.length()) + 1 : 0;
            after = slash > 0 ? key.substring(0, slash) + "~" : key;
            Stored object = night.get(key);
            xml.append(
                    slash > 0
                            ? "<CommonPrefixes><Prefix>" + key.substring(0, slash) + "</Prefix></CommonPrefixes>"
                            : "<Contents><Key>" + key + "</Key><LastModified>2027-01-04T00:00:00.000Z</LastModified>"
                                    + "<ETag>" + object.etag() + "</ETag><Size>" + object.bytes()
                                    + "</Size></Contents>");
        }
        boolean more = key != null && key.startsWith(prefix);
        if (more) {
            xml.append("<NextContinuationToken>" + after + "</NextContinuationToken>");
        }
        return xml + "<IsTruncated>" + more + "</IsTruncated></ListBucketResult>";
    }

    /** A night is a folder at the top, and is walked once after each refresh. */
    private NavigableMap<String, Stored> nightOf(String key) {
        return nights.computeIfAbsent(key.split("/", -1)[0], name -> {
            NavigableMap<String, Stored> night = new TreeMap<>();
            try (Stream<Path> all = Files.find(folder.resolve(name), 9, (_, it) -> it.isRegularFile())) {
                all.forEach(file -> night.put(folder.relativize(file).toString(), stored(file)));
            } catch (IOException absent) {
                night.clear();
            }
            return night;
        });
    }

    private Stored stored(Path file) {
        long bytes = file.toFile().length();
        String stamp = file + " " + bytes + " " + file.toFile().lastModified();
        String digest = UUID.nameUUIDFromBytes(stamp.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "");
        return new Stored(bytes, '"' + digest + (bytes > partBytes ? "-" + Math.ceilDiv(bytes, partBytes) : "") + '"');
    }
}

package reckon.parquet;

import io.airlift.compress.v3.internal.NativeLoader;
import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.io.IOException;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.LoggerFactory;

/** The library unpacks its native code into temporary files, which would stay for good if the process were killed. */
public final class NativeCodecs {
    private static boolean loaded;
    private static Optional<SymbolLookup> deflate = Optional.empty();
    private static Optional<SymbolLookup> zstd = Optional.empty();

    private NativeCodecs() {}

    /** To be called before the library's first use. Without a temporary folder, that takes its codecs in Java. */
    public static synchronized void load() {
        if (loaded) {
            return;
        }
        loaded = true;
        try {
            Path folder = Files.createTempDirectory("reckon-codecs-");
            System.setProperty("aircompressor.tmpdir", folder.toString());
            var _ = ZstdNativeCompressor.isEnabled();
            var _ = Lz4NativeCompressor.isEnabled();
            deflate = libraryOf("deflate");
            zstd = libraryOf("zstd");
            PathUtils.deleteDirectory(folder);
        } catch (IOException e) {
            LoggerFactory.getLogger(NativeCodecs.class).warn("Cannot use the temporary folder: {}", e.toString());
        }
    }

    /** The libdeflate that it ships, unless it has none for this machine. */
    public static synchronized Optional<SymbolLookup> deflate() {
        load();
        return deflate;
    }

    static synchronized Optional<SymbolLookup> zstd() {
        load();
        return zstd;
    }

    private static Optional<SymbolLookup> libraryOf(String name) {
        try {
            return Optional.of(NativeLoader.loadLibrary(name));
        } catch (LinkageError e) {
            LoggerFactory.getLogger(NativeCodecs.class).info("There is no native {}: {}", name, e.toString());
            return Optional.empty();
        }
    }
}

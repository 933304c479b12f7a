package reckon.acceptance.lake;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.s3.LocalS3;
import reckon.testing.Tool;

/** Two clusters, one in a folder and one on MinIO with TLS, and readers that know both. Nested test classes share them. */
final class Lake implements BeforeAllCallback, AfterAllCallback {
    Path scratch;
    Readers readers;
    Lakehouse folder;
    Lakehouse bucket;
    LakeCatalog rest;
    private TlsGateway store;
    private ExtensionContext owner;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        if (owner != null) {
            return;
        }
        Tool.READERS.require();
        Tool.MINIO.require();
        owner = context;
        scratch = Files.createTempDirectory("reckon-lake");
        Credentials credentials = Certificates.create(scratch.resolve("credentials"), List.of());
        readers = new Readers(scratch.resolve("readers"), credentials.authorities());
        rest = new LakeCatalog();
        folder = Lakehouse.inFolder(scratch.resolve("folder"), rest.environment());
        store = new TlsGateway(
                LocalS3.shared().endpoint(),
                credentials.folder().resolve("coordinator.pem"),
                credentials.folder().resolve("coordinator.key"));
        bucket = Lakehouse.inBucket(scratch.resolve("bucket"), credentials, store, readers.trustStore);
        readers.attach(folder.catalog(), folder.settings());
        readers.attach(bucket.catalog(), bucket.settings());
        readers.attach("lake", Map.of("type", "hadoop", "warehouse", tables().toString()));
    }

    /** Where Spark writes those of its catalog {@code lake}. */
    Path tables() {
        return scratch.resolve("lake");
    }

    /** The rows that a run has published as a table, as the readers show them. */
    List<String> rowsOf(Map<String, Map<String, String>> files, String table) {
        return readers.call("files", files.get(table), false);
    }

    Lakehouse named(String catalog) {
        return catalog.equals(folder.catalog()) ? folder : bucket;
    }

    @Override
    public void afterAll(ExtensionContext context) {
        if (context.equals(owner)) {
            try (var _ = rest;
                    var _ = store;
                    var _ = folder;
                    var _ = bucket;
                    var _ = readers) {
                owner = null;
            }
            FileUtils.deleteQuietly(scratch.toFile());
        }
    }
}

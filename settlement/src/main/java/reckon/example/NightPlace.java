package reckon.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Where a night's files go. Any thread may call. */
sealed interface NightPlace {
    interface Content {
        void writeTo(Path file) throws SQLException;
    }

    static NightPlace at(String place) {
        return S3Address.matches(place) ? new Bucket(place.replaceAll("/+$", "")) : new Folder(Path.of(place));
    }

    void write(String path, Content content) throws IOException, SQLException;

    void delete(String path) throws IOException;

    record Folder(Path root) implements NightPlace {
        @Override
        public void write(String path, Content content) throws IOException, SQLException {
            Path file = root.resolve(path);
            Files.createDirectories(file.getParent());
            content.writeTo(file);
        }

        @Override
        public void delete(String path) throws IOException {
            Files.deleteIfExists(root.resolve(path));
        }
    }

    /** The machine holds only the files that are being written, so the night may be larger than its disk. */
    record Bucket(String prefix) implements NightPlace {
        @Override
        public void write(String path, Content content) throws IOException, SQLException {
            Path draft = Files.createTempFile("reckon-night", null);
            try {
                content.writeTo(draft);
                S3Store.shared().upload(draft, S3Address.parse(prefix + "/" + path));
            } finally {
                Files.delete(draft);
            }
        }

        @Override
        public void delete(String path) throws IOException {
            S3Store.shared().delete(S3Address.parse(prefix + "/" + path));
        }
    }
}

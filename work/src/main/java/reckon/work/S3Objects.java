package reckon.work;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import reckon.s3.Download;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A shelf under a prefix of a bucket. */
record S3Objects(S3Store store, S3Address root) implements ShelfObjects {
    private record Downloaded(Download download) implements Held {
        @Override
        public byte[] copy(int offset, int length) {
            byte[] bytes = new byte[length];
            download.copy(offset, length, ByteBuffer.wrap(bytes));
            return bytes;
        }

        @Override
        public void close() {
            download.close();
        }
    }

    @Override
    public boolean isFar() {
        return true;
    }

    @Override
    public List<String> list(String group, String start) {
        return store.list(root.bucket(), root.folderPrefix() + (group.isEmpty() ? "" : group + "/" + start)).stream()
                .map(object ->
                        object.address().key().substring(root.folderPrefix().length()))
                .toList();
    }

    @Override
    public byte[] read(String path, long offset, int length) {
        try (Held held = hold(path, offset, length)) {
            return held.copy(0, length);
        }
    }

    @Override
    public Held hold(String path, long offset, int length) {
        return length == 0 ? (_, _) -> new byte[0] : new Downloaded(store.read(root.resolve(path), "", offset, length));
    }

    @Override
    public void write(String path, byte[] bytes) {
        store.put(root.resolve(path), bytes);
    }

    @Override
    public void write(String path, Path file) throws IOException {
        store.upload(file, root.resolve(path));
    }

    @Override
    public void delete(String path) {
        store.delete(root.resolve(path));
    }
}

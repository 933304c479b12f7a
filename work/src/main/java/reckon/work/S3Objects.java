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
        byte[] bytes = new byte[length];
        if (length > 0) {
            try (Download download = store.read(root.resolve(path), "", offset, length)) {
                download.copy(0, length, ByteBuffer.wrap(bytes));
            }
        }
        return bytes;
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

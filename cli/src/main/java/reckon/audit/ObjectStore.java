package reckon.audit;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** A store that speaks S3. */
record ObjectStore(S3Store store) implements Store {
    @Override
    public void put(Path file, String address) throws IOException {
        store.upload(file, S3Address.parse(address));
    }

    @Override
    public Optional<byte[]> read(String address) {
        return store.parse(S3Address.parse(address), InputStream::readAllBytes);
    }

    @Override
    public boolean fetch(String address, Path into) {
        return download(S3Address.parse(address), null, into);
    }

    @Override
    public void fetch(String address, long position, long bytes, Path into) throws IOException {
        if (!download(S3Address.parse(address), "bytes=" + position + "-" + (position + bytes - 1), into)) {
            throw new IOException(address + " is gone");
        }
    }

    private boolean download(S3Address object, @Nullable String range, Path into) {
        return store.call("read " + object, client -> {
            try (ResponseInputStream<GetObjectResponse> in = client.getObject(
                    it -> it.bucket(object.bucket()).key(object.key()).range(range))) {
                if (Files.copy(in, into, StandardCopyOption.REPLACE_EXISTING)
                        < in.response().contentLength()) {
                    throw new EOFException("the answer broke off");
                }
                return true;
            } catch (NoSuchKeyException e) {
                return false;
            }
        });
    }

    @Override
    public void delete(String address) {
        store.delete(S3Address.parse(address));
    }
}

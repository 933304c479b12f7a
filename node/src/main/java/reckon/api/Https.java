package reckon.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;

/** TLS for the API, which is plain HTTP on loopback only. */
public final class Https {
    private Https() {}

    public static boolean isNeeded(Address coordinator) {
        return !coordinator.isLoopback();
    }

    /** Trusts the cluster's authority and no other. */
    public static SSLContext client(Credentials credentials) {
        try {
            KeyStore store = emptyStore();
            store.setCertificateEntry("authority", certificates(credentials.authority())[0]);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw unusable(credentials, e);
        }
    }

    static SSLContext server(Credentials credentials) {
        try {
            Certificate[] chain = certificates(credentials.certificate());
            byte[] key = Base64.getMimeDecoder()
                    .decode(Files.readString(credentials.key()).replaceAll("-----[A-Z ]+-----", ""));
            KeyFactory factory = KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm());
            KeyStore store = emptyStore();
            store.setKeyEntry("node", factory.generatePrivate(new PKCS8EncodedKeySpec(key)), new char[0], chain);
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, new char[0]);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), null, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw unusable(credentials, e);
        }
    }

    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static Certificate[] certificates(Path file) throws GeneralSecurityException, IOException {
        try (InputStream pem = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509")
                    .generateCertificates(pem)
                    .toArray(Certificate[]::new);
        }
    }

    private static ReckonException unusable(Credentials credentials, Exception cause) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "cannot use the certificates in " + credentials.folder() + ": " + cause.getMessage(),
                cause);
    }
}

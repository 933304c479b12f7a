package reckon.peers;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a certificate that any of the cluster's authorities has issued for one of the given roles. Hosts' names are
 * not compared, so a node may move.
 */
public final class RoleTrust extends X509ExtendedTrustManager {
    private final X509TrustManager chains;
    private final List<Role> roles;

    public RoleTrust(Path authorities, Role... roles) throws IOException {
        this.roles = List.of(roles);
        try {
            KeyStore store = Pem.emptyStore();
            for (X509Certificate one : Pem.certificates(authorities)) {
                store.setCertificateEntry("authority" + store.size(), one);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            chains = (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read " + authorities + ": " + e.getMessage(), e);
        }
    }

    private void checkRole(X509Certificate certificate) throws CertificateException {
        if (Role.of(certificate).filter(roles::contains).isEmpty()) {
            throw new CertificateException(
                    "the certificate of '" + certificate.getSubjectX500Principal() + "' is not for the role " + roles);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        chains.checkClientTrusted(chain, type);
        checkRole(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        chains.checkServerTrusted(chain, type);
        checkRole(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chains.getAcceptedIssuers();
    }
}

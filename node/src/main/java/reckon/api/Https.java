package reckon.api;

import java.io.IOException;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.peers.Hosts;
import reckon.peers.Identity;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.peers.RoleTrust;
import reckon.plan.ReckonException;

/** TLS for the API, which is plain HTTP only at an address that is written as loopback. */
public final class Https {
    private Https() {}

    public static boolean isNeeded(Address coordinator) {
        return !Hosts.isLoopback(coordinator.host());
    }

    /** The start of a coordinator's URLs. */
    public static String originOf(Address coordinator) {
        return (isNeeded(coordinator) ? "https://" : "http://") + coordinator;
    }

    /** Trusts the cluster's coordinators and nobody else, so a worker is never given the token. */
    public static SSLContext client(Credentials credentials) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {new RoleTrust(credentials.authorities(), Role.COORDINATOR)}, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw unusable(credentials, e);
        }
    }

    static SSLContext server(Credentials credentials) {
        return of(credentials, Role.COORDINATOR);
    }

    /** Shows the certificate of a role, and trusts only that role. */
    public static SSLContext of(Credentials credentials, Role role) {
        try {
            Identity identity = credentials.identity(role);
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(Pem.keyStore(identity.certificate(), identity.key(), "node", ""), new char[0]);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), new TrustManager[] {new RoleTrust(identity.authorities(), role)}, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw unusable(credentials, e);
        }
    }

    private static ReckonException unusable(Credentials credentials, Exception cause) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "cannot use the certificates in " + credentials.folder() + ": " + cause.getMessage(),
                cause);
    }
}

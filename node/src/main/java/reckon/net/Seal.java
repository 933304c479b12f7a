package reckon.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import reckon.peers.Identity;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.peers.RoleTrust;
import reckon.plan.Json;
import reckon.plan.ReckonException;

/**
 * A coordinator's signature on a run's plan. Workers pass plans on to each other, and a plan says what is read and
 * written, so a worker that could change one would have a coordinator's power over the others.
 */
public final class Seal {
    record Sealed(byte[] chain, byte[] signature, byte[] content) {}

    private final RoleTrust coordinators;
    private final PrivateKey key;
    private final byte[] chain;

    public Seal(Identity own) throws IOException {
        coordinators = new RoleTrust(own.authorities(), Role.COORDINATOR);
        try {
            KeyStore store = Pem.keyStore(own.certificate(), own.key(), "own", "");
            key = (PrivateKey) store.getKey("own", new char[0]);
            chain = CertificateFactory.getInstance("X.509")
                    .generateCertPath(List.of(store.getCertificateChain("own")))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use " + own.key() + ": " + e.getMessage(), e);
        }
        Json.prepare(Sealed.class);
    }

    public byte[] put(String run, byte[] content) {
        try {
            Signature signature = signatureFor(key);
            signature.initSign(key);
            feed(signature, run, content);
            return Json.BINARY.writeValueAsBytes(new Sealed(chain, signature.sign(), content));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign the plan", e);
        }
    }

    /** The content, if a coordinator has sealed it for this run. */
    public byte[] open(String run, byte[] bytes) {
        Sealed sealed = Json.BINARY.readValue(bytes, Sealed.class);
        try {
            X509Certificate[] signer = CertificateFactory.getInstance("X.509")
                    .generateCertPath(new ByteArrayInputStream(sealed.chain()))
                    .getCertificates()
                    .toArray(X509Certificate[]::new);
            coordinators.checkClientTrusted(signer, "UNKNOWN");
            Signature signature = signatureFor(signer[0].getPublicKey());
            signature.initVerify(signer[0].getPublicKey());
            feed(signature, run, sealed.content());
            if (!signature.verify(sealed.signature())) {
                throw new SignatureException("the signature does not match");
            }
            return sealed.content();
        } catch (GeneralSecurityException e) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "The plan of " + run + " is no coordinator's: " + e.getMessage(),
                    e);
        }
    }

    private static Signature signatureFor(Key key) throws GeneralSecurityException {
        return Signature.getInstance("SHA256with" + (key.getAlgorithm().equals("EC") ? "ECDSA" : key.getAlgorithm()));
    }

    private static void feed(Signature signature, String run, byte[] content) throws SignatureException {
        signature.update((run + "\n").getBytes(UTF_8));
        signature.update(content);
    }
}

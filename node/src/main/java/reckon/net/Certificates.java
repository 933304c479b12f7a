package reckon.net;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Makes a cluster's secrets. The authority's key is thrown away, so it vouches for this one certificate alone. */
public final class Certificates {
    private static final X500Name AUTHORITY = new X500Name("CN=reckon authority");
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final SecureRandom RANDOM = new SecureRandom();

    private Certificates() {}

    /**
     * Creates the folder, whole or not at all, for its owner's eyes only.
     *
     * @param hosts the names under which curl and browsers will reach the coordinators
     */
    public static Credentials create(Path folder, List<String> hosts) throws IOException {
        Path parent = Files.createDirectories(folder.toAbsolutePath().getParent());
        Path draft = Files.createTempDirectory(parent, ".credentials");
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair authority = generator.generateKeyPair();
            KeyPair node = generator.generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
            X509v3CertificateBuilder root = certificate(AUTHORITY, authority.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
            X509v3CertificateBuilder leaf = certificate(new X500Name("CN=reckon"), node.getPublic())
                    .addExtension(Extension.subjectAlternativeName, false, names(hosts));
            writePem(draft.resolve("ca.pem"), "CERTIFICATE", root.build(signer).getEncoded());
            writePem(
                    draft.resolve("node.pem"), "CERTIFICATE", leaf.build(signer).getEncoded());
            writePem(draft.resolve("node.key"), "PRIVATE KEY", node.getPrivate().getEncoded());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make certificates", e);
        }
        byte[] token = new byte[24];
        RANDOM.nextBytes(token);
        Files.writeString(draft.resolve("token"), HexFormat.of().formatHex(token) + "\n");
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        return new Credentials(folder);
    }

    private static X509v3CertificateBuilder certificate(X500Name subject, PublicKey key) {
        Instant start = Instant.now().minus(Duration.ofDays(1));
        return new JcaX509v3CertificateBuilder(
                AUTHORITY,
                new BigInteger(120, RANDOM),
                Date.from(start),
                Date.from(start.plus(VALIDITY)),
                subject,
                key);
    }

    private static GeneralNames names(List<String> hosts) {
        return new GeneralNames(Stream.concat(Stream.of("reckon", "localhost", "127.0.0.1"), hosts.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        Files.writeString(file, text.toString());
    }
}

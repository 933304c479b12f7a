package reckon.net;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import reckon.peers.Pem;
import reckon.peers.Role;

/**
 * Signs certificates with the JDK's keytool.
 *
 * @param file its key, followed by its own certificate
 */
record Authority(Path file) {
    /** A store exists only for a moment, in a private folder beside the key. */
    private static final String STORE_PASSWORD = "temporary";

    /** As PEM text. */
    record Issued(String key, String certificate) {}

    /** A new authority, whose file is the caller's to write. Its name is its own, since curl picks an issuer by that. */
    Issued found() throws IOException, GeneralSecurityException {
        String name = "CN=reckon authority " + UUID.randomUUID().toString().substring(0, 8);
        return generate(List.of("-dname", name, "-ext", "bc:c", "-ext", "ku:c=keyCertSign"), false);
    }

    /** A worker's certificate names no host, so that no client of the API can take it for a coordinator's. */
    Issued issue(Role role, List<String> hosts) throws IOException, GeneralSecurityException {
        List<String> options = new ArrayList<>(List.of("-dname", "CN=reckon " + role + ",OU=" + role));
        if (role == Role.COORDINATOR) {
            options.addAll(List.of("-ext", "san=" + names(hosts)));
        }
        return generate(options, true);
    }

    private Issued generate(List<String> options, boolean signed) throws IOException, GeneralSecurityException {
        Path scratch = Files.createTempDirectory(file.toAbsolutePath().getParent(), ".keys");
        try {
            Path store = scratch.resolve("keys");
            List<String> command = new ArrayList<>();
            command.add(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
            command.addAll(List.of("-J-XX:TieredStopAtLevel=1 -genkeypair -keyalg EC -groupname secp256r1".split(" ")));
            command.addAll(List.of("-startdate -1d -validity 3650 -alias new -storetype JKS".split(" ")));
            command.addAll(
                    List.of("-keystore", store.toString(), "-storepass", STORE_PASSWORD, "-keypass", STORE_PASSWORD));
            command.addAll(options);
            if (signed) {
                try (OutputStream out = Files.newOutputStream(store)) {
                    Pem.keyStore(file, file, "authority", STORE_PASSWORD).store(out, STORE_PASSWORD.toCharArray());
                }
                command.addAll(List.of("-signer", "authority"));
            }
            Process keytool =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String said = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (keytool.onExit().join().exitValue() != 0) {
                throw new IOException("cannot make certificates: " + said.strip());
            }
            KeyStore keys = KeyStore.getInstance(store.toFile(), STORE_PASSWORD.toCharArray());
            return new Issued(
                    Pem.of(keys.getKey("new", STORE_PASSWORD.toCharArray())), Pem.of(keys.getCertificate("new")));
        } finally {
            FileUtils.deleteQuietly(scratch.toFile());
        }
    }

    private static String names(List<String> hosts) {
        return Stream.concat(Stream.of("reckon", "localhost", "127.0.0.1"), hosts.stream())
                .distinct()
                .map(host -> (host.matches("[0-9.]+|.*:.*") ? "ip:" : "dns:") + host)
                .collect(Collectors.joining(","));
    }
}

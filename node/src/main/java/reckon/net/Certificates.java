package reckon.net;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Makes a cluster's secrets with the JDK's keytool. The authority's key is thrown away, so it vouches for this one
 * certificate alone.
 */
public final class Certificates {
    /** The store exists only for a moment, in a private folder. */
    private static final String STORE_PASSWORD = "temporary";

    private static final SecureRandom RANDOM = new SecureRandom();

    private Certificates() {}

    /**
     * Creates the folder, whole or not at all, for its owner's eyes only.
     *
     * @param hosts the names under which curl and browsers will reach the coordinators
     */
    public static Credentials create(Path folder, List<String> hosts) throws IOException {
        Path draft = Files.createTempDirectory(
                Files.createDirectories(folder.toAbsolutePath().getParent()), ".credentials");
        try {
            Path file = draft.resolve("keys.p12");
            generateKey(
                    file,
                    "-alias",
                    "authority",
                    "-dname",
                    "CN=reckon authority",
                    "-ext",
                    "bc:c",
                    "-ext",
                    "ku:c=keyCertSign");
            generateKey(
                    file,
                    "-alias",
                    "node",
                    "-dname",
                    "CN=reckon",
                    "-signer",
                    "authority",
                    "-ext",
                    "san=" + names(hosts));
            KeyStore store = KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
            Files.delete(file);
            writePem(
                    draft.resolve("ca.pem"),
                    "CERTIFICATE",
                    store.getCertificate("authority").getEncoded());
            writePem(
                    draft.resolve("node.pem"),
                    "CERTIFICATE",
                    store.getCertificate("node").getEncoded());
            writePem(
                    draft.resolve("node.key"),
                    "PRIVATE KEY",
                    store.getKey("node", STORE_PASSWORD.toCharArray()).getEncoded());
            byte[] token = new byte[24];
            RANDOM.nextBytes(token);
            write(draft.resolve("token"), HexFormat.of().formatHex(token) + "\n");
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
            return new Credentials(folder);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make certificates", e);
        } finally {
            FileUtils.deleteQuietly(draft.toFile());
        }
    }

    private static void generateKey(Path store, String... options) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of(
                "-J-XX:TieredStopAtLevel=1 -genkeypair -keyalg EC -groupname secp256r1 -startdate -1d -validity 3650"
                        .split(" ")));
        command.addAll(List.of("-keystore", store.toString(), "-storepass", STORE_PASSWORD));
        command.addAll(List.of(options));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (keytool.onExit().join().exitValue() != 0) {
            throw new IOException("cannot make certificates: " + said.strip());
        }
    }

    private static String names(List<String> hosts) {
        return Stream.concat(Stream.of("reckon", "localhost", "127.0.0.1"), hosts.stream())
                .distinct()
                .map(host -> (host.matches("[0-9.]+|.*:.*") ? "ip:" : "dns:") + host)
                .collect(Collectors.joining(","));
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        write(file, "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n");
    }

    private static void write(Path file, String text) throws IOException {
        Files.writeString(file, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    }
}

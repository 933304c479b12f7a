package reckon.net;

import static reckon.net.Credentials.AUTHORITIES;
import static reckon.net.Credentials.AUTHORITY_KEY;
import static reckon.net.Credentials.SHARED_CERTIFICATE;
import static reckon.net.Credentials.SHARED_KEY;
import static reckon.net.Credentials.TOKEN;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOConsumer;
import reckon.input.Lasting;
import reckon.input.Parallel;
import reckon.peers.Pem;
import reckon.peers.Role;
import reckon.plan.ReckonException;

/**
 * Makes, hands out and rotates a cluster's secrets. {@code hosts} are the names under which curl and browsers reach the
 * coordinators; every later certificate of the cluster has them too.
 */
public final class Certificates {
    /** The names that coordinators were given after the cluster's folder was made, one on each line. */
    private static final String LATER_HOSTS = "hosts";

    private static final SecureRandom RANDOM = new SecureRandom();

    private interface Writing {
        void into(Path folder) throws IOException, GeneralSecurityException;
    }

    private Certificates() {}

    /** A new cluster's folder, which has the authority's key and serves every role. */
    public static Credentials create(Path folder, List<String> hosts) throws IOException {
        return createFolder(folder, draft -> {
            byte[] token = new byte[24];
            RANDOM.nextBytes(token);
            write(draft.resolve(TOKEN), HexFormat.of().formatHex(token) + "\n");
            foundAuthority(draft, "");
            certifyBoth(draft, hosts);
        });
    }

    /** A new folder with no more than a node of the role needs, and a key of its own. */
    public static Credentials issue(Credentials cluster, Role role, List<String> hosts, Path folder)
            throws IOException {
        return createFolder(folder, draft -> {
            certify(cluster, role, hosts, draft);
            write(draft.resolve(AUTHORITIES), Files.readString(cluster.authorities()));
            if (role == Role.COORDINATOR) {
                write(draft.resolve(TOKEN), cluster.token() + "\n");
                remember(cluster, hosts);
            }
        });
    }

    /** From now on a new authority signs. The earlier ones stay trusted, and no certificate changes. */
    public static void rotate(Credentials cluster) throws IOException {
        var _ = cluster.existing(AUTHORITY_KEY);
        change(cluster.folder(), folder -> foundAuthority(folder, Files.readString(cluster.authorities())));
    }

    /** Trusts only the authority that signs, and renews the folder's own certificates with it. */
    public static void dropOldAuthorities(Credentials cluster) throws IOException {
        Path authority = cluster.existing(AUTHORITY_KEY);
        change(cluster.folder(), folder -> {
            certifyBoth(folder, List.of());
            write(
                    folder.resolve(AUTHORITIES),
                    Pem.of(Pem.certificates(authority).getFirst()));
        });
    }

    /**
     * Replaces the key that all nodes shared and its authority, and keeps the token. That key goes last, so an upgrade
     * that was cut short can be repeated.
     */
    public static void upgrade(Credentials cluster) throws IOException {
        if (!cluster.needsUpgrade()) {
            throw new ReckonException(USAGE, cluster.folder() + " has no " + SHARED_KEY + ", so it needs no upgrade");
        }
        change(cluster.folder(), folder -> {
            foundAuthority(folder, "");
            certifyBoth(folder, hostsOf(folder.resolve(SHARED_CERTIFICATE)));
            Files.deleteIfExists(folder.resolve(SHARED_CERTIFICATE));
            Files.delete(folder.resolve(SHARED_KEY));
            Lasting.sync(folder);
        });
    }

    private static void foundAuthority(Path folder, String earlier) throws IOException, GeneralSecurityException {
        Authority authority = new Authority(folder.resolve(AUTHORITY_KEY));
        Authority.Issued founded = authority.found();
        write(folder.resolve(AUTHORITIES), founded.certificate() + earlier);
        write(authority.file(), founded.key() + founded.certificate());
    }

    /** Side by side, since each takes a new JVM half a second. */
    private static void certifyBoth(Path folder, List<String> hosts) throws IOException {
        List<Role> roles = List.of(Role.values());
        IOConsumer<Role> certify = role -> change(folder, _ -> certify(new Credentials(folder), role, hosts, folder));
        try {
            Parallel.inSlices(roles, roles.size(), 1, slice -> slice.forEach(certify.asConsumer()));
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private static void certify(Credentials cluster, Role role, List<String> hosts, Path folder)
            throws IOException, GeneralSecurityException {
        List<String> names = hostsOf(cluster.folder().resolve(role + ".pem"));
        if (role == Role.COORDINATOR) {
            names.addAll(laterHosts(cluster));
        }
        names.addAll(hosts);
        Authority.Issued issued = new Authority(cluster.existing(AUTHORITY_KEY)).issue(role, names);
        write(folder.resolve(role + ".key"), issued.key());
        write(folder.resolve(role + ".pem"), issued.certificate());
    }

    private static void remember(Credentials cluster, List<String> hosts) throws IOException {
        Set<String> known = new LinkedHashSet<>(laterHosts(cluster));
        if (known.addAll(hosts)) {
            write(cluster.folder().resolve(LATER_HOSTS), String.join("\n", known) + "\n");
        }
    }

    private static List<String> laterHosts(Credentials cluster) throws IOException {
        Path file = cluster.folder().resolve(LATER_HOSTS);
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .filter(host -> !host.isBlank())
                        .toList()
                : List.of();
    }

    private static List<String> hostsOf(Path certificate) throws IOException, GeneralSecurityException {
        List<String> hosts = new ArrayList<>();
        Collection<List<?>> names = Files.exists(certificate)
                ? Pem.certificates(certificate).getFirst().getSubjectAlternativeNames()
                : null;
        if (names != null) {
            names.forEach(name -> hosts.add(name.get(1).toString()));
        }
        return hosts;
    }

    /** Whole or not at all, and for its owner's eyes only. */
    private static Credentials createFolder(Path folder, Writing writing) throws IOException {
        if (Files.exists(folder)) {
            throw new ReckonException(USAGE, folder + " exists already");
        }
        Path draft = Files.createTempDirectory(
                Files.createDirectories(folder.toAbsolutePath().getParent()), ".credentials");
        try {
            change(draft, writing);
            Lasting.putInPlace(draft, folder);
            return new Credentials(folder);
        } finally {
            FileUtils.deleteQuietly(draft.toFile());
        }
    }

    private static void change(Path folder, Writing writing) throws IOException {
        try {
            writing.into(folder);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make certificates: " + e.getMessage(), e);
        }
    }

    static void write(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".new");
        Lasting.putInPlace(Files.writeString(draft, text), file);
    }
}

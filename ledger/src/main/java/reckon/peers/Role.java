package reckon.peers;

import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** What a certificate lets its holder be. Its subject says so, as {@code OU=coordinator} or {@code OU=worker}. */
public enum Role {
    COORDINATOR,
    WORKER;

    public static Optional<Role> of(X509Certificate certificate) {
        try {
            var parts = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
            return Stream.of(values())
                    .filter(role ->
                            parts.stream().anyMatch(part -> part.toString().equals("OU=" + role)))
                    .findFirst();
        } catch (InvalidNameException e) {
            return Optional.empty();
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

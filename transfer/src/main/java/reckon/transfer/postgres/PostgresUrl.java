package reckon.transfer.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** A URL as psql takes it, completed by psql's variables. No text that is made of it has its password. */
public final class PostgresUrl {
    private static final String HOST = "(?:[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::[0-9]{1,5})?";

    /** @param property the driver's name for it */
    private record Setting(String variable, String property) {}

    /** By their names in a URL. */
    private static final Map<String, Setting> SETTINGS = new TreeMap<>(Map.ofEntries(
            Map.entry("host", new Setting("PGHOST", "")),
            Map.entry("port", new Setting("PGPORT", "")),
            Map.entry("dbname", new Setting("PGDATABASE", "")),
            Map.entry("user", new Setting("PGUSER", "user")),
            Map.entry("password", new Setting("PGPASSWORD", "password")),
            Map.entry("options", new Setting("PGOPTIONS", "options")),
            Map.entry("application_name", new Setting("PGAPPNAME", "ApplicationName")),
            Map.entry("connect_timeout", new Setting("PGCONNECT_TIMEOUT", "connectTimeout")),
            Map.entry("channel_binding", new Setting("PGCHANNELBINDING", "channelBinding")),
            Map.entry("target_session_attrs", new Setting("PGTARGETSESSIONATTRS", "")),
            Map.entry("sslmode", new Setting("PGSSLMODE", "sslmode")),
            Map.entry("sslrootcert", new Setting("PGSSLROOTCERT", "sslrootcert")),
            Map.entry("sslcert", new Setting("PGSSLCERT", "sslcert")),
            Map.entry("sslkey", new Setting("PGSSLKEY", "sslkey"))));

    /** The driver's words for psql's {@code target_session_attrs}. */
    private static final Map<String, String> SERVERS = new TreeMap<>(Map.of(
            "any", "any",
            "read-write", "primary",
            "primary", "primary",
            "read-only", "secondary",
            "standby", "secondary",
            "prefer-standby", "preferSecondary"));

    private final Map<String, String> values = new TreeMap<>();
    private final String hosts;
    private final String database;

    public PostgresUrl(String url, Map<String, String> environment) {
        Matcher parts = Pattern.compile(
                        "postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^/?@]*)(?:/([^?@]*))?(?:\\?(.*))?")
                .matcher(url);
        if (!parts.matches()) {
            throw malformed();
        }
        values.put("user", System.getProperty("user.name"));
        values.put("application_name", "reckon");
        SETTINGS.forEach((name, setting) -> set(name, environment.get(setting.variable())));
        set("user", decoded(parts.group(1)));
        set("password", decoded(parts.group(2)));
        set("host", decoded(parts.group(3)));
        set("dbname", decoded(parts.group(4)));
        if (parts.group(5) != null) {
            Arrays.stream(parts.group(5).split("&")).forEach(this::setParameter);
        }
        hosts = Arrays.stream(values.getOrDefault("host", "").split(",", -1))
                .map(host -> host.matches(".*:[0-9]+") ? host : host + ":" + values.getOrDefault("port", "5432"))
                .collect(Collectors.joining(","));
        if (!hosts.matches(HOST + "(?:," + HOST + ")*")) {
            throw malformed();
        }
        database = Objects.requireNonNull(values.getOrDefault("dbname", values.get("user")));
        if (!SERVERS.containsKey(values.getOrDefault("target_session_attrs", "any"))) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "target_session_attrs is one of " + String.join(", ", SERVERS.keySet()));
        }
        if ("system".equals(values.get("sslrootcert"))) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "sslrootcert must name a file, such as /etc/ssl/certs/ca-certificates.crt. Give sslmode=verify-full with it.");
        }
    }

    private PostgresUrl(PostgresUrl other) {
        values.putAll(other.values);
        hosts = other.hosts;
        database = other.database;
    }

    /** Of several hosts, the one that takes writes. */
    public PostgresUrl ofThePrimary() {
        PostgresUrl writable = new PostgresUrl(this);
        if (hosts.contains(",")) {
            writable.set("target_session_attrs", "primary");
        }
        return writable;
    }

    public static boolean matches(String target) {
        return target.startsWith("postgresql://") || target.startsWith("postgres://");
    }

    /** For a message that may quote a command's arguments. */
    public static String withoutPasswords(String message) {
        return message.replaceAll("(postgres(?:ql)?://[^:/\\s]*:)\\S*@", "$1***@")
                .replaceAll("(postgres(?:ql)?://\\S*[?&]password=)[^&\\s]*", "$1***");
    }

    private void setParameter(String parameter) {
        String[] pair = parameter.split("=", 2);
        if (pair.length < 2 || !SETTINGS.containsKey(pair[0])) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the database's URL can have only these parameters: " + String.join(", ", SETTINGS.keySet()));
        }
        set(pair[0], decoded(pair[1]));
    }

    private void set(String name, @Nullable String value) {
        if (value != null && !value.isEmpty()) {
            values.put(name, value);
        }
    }

    private static String decoded(@Nullable String text) {
        try {
            return text == null ? "" : URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw malformed();
        }
    }

    private static ReckonException malformed() {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "a database is named as postgresql://USER@HOST:PORT/DATABASE, with a host and not a socket's folder. Give"
                        + " the password in PGPASSWORD or ~/.pgpass, or write its @, / and % as %40, %2F and %25.");
    }

    String forTheDriver() {
        return "jdbc:postgresql://" + hosts + "/" + URLEncoder.encode(database, UTF_8);
    }

    /** Without a password among them, the driver looks into the file of passwords. */
    Properties properties() {
        Properties properties = new Properties();
        properties.put("tcpKeepAlive", "true");
        // A pooler hands a session on with the statements that were named in it.
        properties.put("prepareThreshold", "0");
        properties.put("socketFactory", PsqlSockets.class.getName());
        properties.put("sslfactory", PsqlSockets.Tls.class.getName());
        values.forEach((name, value) -> {
            String property = Objects.requireNonNull(SETTINGS.get(name)).property();
            if (!property.isEmpty()) {
                properties.put(property, value);
            }
        });
        properties.put("targetServerType", SERVERS.get(values.getOrDefault("target_session_attrs", "any")));
        // psql checks the server's certificate whenever it has an authority, and the driver only if the mode says so.
        if ("require".equals(values.get("sslmode")) && Files.exists(fileOf("sslrootcert", "root.crt"))) {
            properties.put("sslmode", "verify-ca");
        }
        algorithmOf(fileOf("sslcert", "postgresql.crt"))
                .ifPresent(algorithm -> properties.put("pemKeyAlgorithm", algorithm));
        return properties;
    }

    private Path fileOf(String setting, String usualName) {
        return Path.of(values.getOrDefault(setting, System.getProperty("user.home") + "/.postgresql/" + usualName));
    }

    /** The driver takes a client's key for one of RSA unless it is told. It reports a certificate that it needs and cannot read. */
    private static Optional<String> algorithmOf(Path certificate) {
        try (InputStream in = Files.newInputStream(certificate)) {
            return Optional.of(CertificateFactory.getInstance("X.509")
                    .generateCertificate(in)
                    .getPublicKey()
                    .getAlgorithm());
        } catch (IOException | CertificateException unreadable) {
            return Optional.empty();
        }
    }

    @Override
    public String toString() {
        return "postgresql://" + hosts + "/" + database;
    }
}

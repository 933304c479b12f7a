package reckon.peers;

import java.nio.file.Path;

/**
 * One node's PEM files.
 *
 * @param authorities all that it trusts: more than one while they are rotated
 * @param key in PKCS#8
 */
public record Identity(Path authorities, Path certificate, Path key) {}

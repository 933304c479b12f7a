package reckon.s3;

import reckon.plan.ReckonException;

/**
 * An object, or a prefix that stands for a folder.
 *
 * @param key taken literally, without a slash at its end; empty for the whole bucket
 */
public record S3Address(String bucket, String key) {
    private static final String SCHEME = "s3://";

    public static boolean matches(String address) {
        return address.startsWith(SCHEME);
    }

    public static S3Address parse(String address) {
        String[] parts = matches(address) ? address.substring(SCHEME.length()).split("/", 2) : new String[] {""};
        if (parts[0].isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "'" + address + "' is not of the form s3://bucket/prefix");
        }
        return new S3Address(parts[0], parts.length == 1 ? "" : parts[1].replaceAll("/+$", ""));
    }

    public S3Address resolve(String relative) {
        return new S3Address(bucket, folderPrefix() + relative);
    }

    /** What the keys below this address start with. */
    public String folderPrefix() {
        return key.isEmpty() ? "" : key + "/";
    }

    @Override
    public String toString() {
        return SCHEME + bucket + "/" + key;
    }
}

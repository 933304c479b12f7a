package reckon.warehouse;

/**
 * What a listing tells of a file.
 *
 * @param version its ETag, or in a folder the time of its last write
 */
public record FileVersion(long bytes, String version) {}

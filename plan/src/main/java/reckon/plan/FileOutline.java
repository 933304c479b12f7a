package reckon.plan;

import java.util.List;

/**
 * What planning needs of an output file's footer. The worker that wrote the file notes it, so no leader opens the file. It
 * is a stored format.
 *
 * @param schema the footer's list of columns, in Base64
 * @param footerChecksum the CRC-32C of the file from its footer's first byte on
 * @param pieces its row groups
 * @param columnBytes the stored size of each column
 */
public record FileOutline(String schema, int footerChecksum, int pieces, List<Long> columnBytes, List<Span> spans) {}

package reckon.parquet;

/** The header of a data page of either version, or of a dictionary page. */
final class PageHeader {
    static final int DATA = 0;
    static final int DICTIONARY = 2;
    static final int DATA_V2 = 3;

    static final int PLAIN = 0;
    static final int PLAIN_DICTIONARY = 2;
    static final int RLE = 3;
    static final int DELTA_BINARY_PACKED = 5;
    static final int DELTA_LENGTH_BYTE_ARRAY = 6;
    static final int DELTA_BYTE_ARRAY = 7;
    static final int RLE_DICTIONARY = 8;
    static final int BYTE_STREAM_SPLIT = 9;

    private static final int MAX_PAGE_BYTES = Integer.MAX_VALUE - (1 << 16);

    int type = -1;
    int headerBytes;
    int storedBytes = -1;
    int plainBytes = -1;
    boolean hasChecksum;
    int checksum;
    int values;
    /** A data page that names none must not pass for a PLAIN one. */
    int encoding = -1;

    int levelEncoding = RLE;
    /** In version 2, the levels come first and are never compressed. */
    int definitionBytes;

    int repetitionBytes;
    boolean compressed = true;

    PageHeader(Thrift thrift) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> type = thrift.integer();
                case 2 -> plainBytes = thrift.integer();
                case 3 -> storedBytes = thrift.integer();
                case 4 -> {
                    hasChecksum = true;
                    checksum = thrift.integer();
                }
                case 5, 7 -> readFirstVersion(thrift, id == 5);
                case 8 -> readSecondVersion(thrift);
                default -> thrift.skip();
            }
        }
        headerBytes = thrift.position;
        if ((storedBytes | plainBytes | values | definitionBytes | repetitionBytes) < 0
                || Math.max(storedBytes, plainBytes) > MAX_PAGE_BYTES
                || (long) definitionBytes + repetitionBytes > Math.min(storedBytes, plainBytes)) {
            throw new MalformedParquetException("a page header has impossible sizes");
        }
    }

    private void readFirstVersion(Thrift thrift, boolean hasLevels) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            if (id == 1) {
                values = thrift.integer();
            } else if (id == 2) {
                encoding = thrift.integer();
            } else if (id == 3 && hasLevels) {
                levelEncoding = thrift.integer();
            } else {
                thrift.skip();
            }
        }
    }

    private void readSecondVersion(Thrift thrift) {
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> values = thrift.integer();
                case 4 -> encoding = thrift.integer();
                case 5 -> definitionBytes = thrift.integer();
                case 6 -> repetitionBytes = thrift.integer();
                case 7 -> compressed = thrift.bool();
                default -> thrift.skip();
            }
        }
    }
}

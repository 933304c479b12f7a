package reckon.parquet;

import java.io.ByteArrayOutputStream;

/** Rewrites a footer so that it lists only some of its row groups, which stay where they are. */
public final class Excerpt {
    private static final int ROWS = 3;
    private static final int GROUPS = 4;
    /** A list of structs, whose size follows. */
    private static final int LONG_LIST = 0xfc;

    private Excerpt() {}

    /** @param bytes the end of a file, which {@link Footer#parse} has accepted */
    public static byte[] footer(byte[] bytes, int firstGroup, int endGroup, long rows) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Thrift thrift = new Thrift(bytes, bytes.length - Trailer.BYTES);
        int copied = 0;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            if (id != ROWS && id != GROUPS) {
                thrift.skip();
                continue;
            }
            out.write(bytes, copied, thrift.position - copied);
            if (id == ROWS) {
                thrift.skip();
                writeVarint(out, rows << 1);
            } else {
                out.write(LONG_LIST);
                writeVarint(out, endGroup - firstGroup);
                for (int group = 0, count = thrift.list(); group < count; group++) {
                    int start = thrift.position;
                    thrift.skipStruct();
                    if (group >= firstGroup && group < endGroup) {
                        out.write(bytes, start, thrift.position - start);
                    }
                }
            }
            copied = thrift.position;
        }
        out.write(bytes, copied, thrift.position - copied);
        return Trailer.after(out.toByteArray());
    }

    private static void writeVarint(ByteArrayOutputStream out, long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
    }
}

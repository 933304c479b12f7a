package reckon.input.json;

import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.plan.Type;

/** Turns values of sound JSON into a column of one type, exactly or not at all. */
interface Converter {
    /** Is told of each value that does not fit, whose row then means nothing. */
    interface Misfits {
        /** @param advice a sentence without its full stop, or nothing */
        void add(int start, int end, String advice);
    }

    static Converter of(String path, Type type, JsonDialect dialect, Queries queries) {
        return switch (type.kind()) {
            case VARCHAR -> new Texts(type);
            case STRUCT, LIST, ARRAY, MAP -> new Nested(path, type, dialect, queries);
            default -> new Scalars(type, dialect.spelling(), queries);
        };
    }

    Vector read(byte[] text, Spans values, int count, Misfits misfits);
}

package reckon.input.json;

import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.input.text.Spelling;
import reckon.plan.Type;

/** Turns values of sound JSON into a column of one type, exactly or not at all. */
interface Converter {
    /** Is told of each value that does not fit, whose row then means nothing. */
    interface Misfits {
        /** @param advice a sentence without its full stop, or nothing */
        void add(int start, int end, String advice);
    }

    static Converter of(Type type, Spelling spelling, Queries queries) {
        return switch (type.kind()) {
            case VARCHAR -> new Texts(type);
            case STRUCT, LIST, ARRAY, MAP -> new Nested(type, child -> of(child, spelling, queries));
            default -> new Scalars(type, spelling, queries);
        };
    }

    Vector read(byte[] text, Spans values, int count, Misfits misfits);
}

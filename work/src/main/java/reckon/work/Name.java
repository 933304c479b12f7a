package reckon.work;

import java.util.function.UnaryOperator;

/**
 * What a piece of stored work is found by. It is the hash of a record that has all that the work depends on. Every component
 * of every record counts, so a field that one gains later cannot be overlooked. Only the ids of columns do not: they are
 * numbered anew by first use.
 */
public record Name(String sha256) {
    /** Fails on a value that has no encoding, such as a set or a map without an order. */
    public static Name of(Scope scope, Record parts) {
        return of(scope, parts, UnaryOperator.identity());
    }

    /** @param standIn is given each record, from the outside in, and returns it or what counts in its place */
    public static Name of(Scope scope, Record parts, UnaryOperator<Object> standIn) {
        NameEncoder encoder = new NameEncoder(scope, standIn);
        encoder.add(parts);
        return new Name(encoder.hash());
    }

    @Override
    public String toString() {
        return sha256;
    }
}

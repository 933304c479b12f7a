package reckon.sql.text;

import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What can be told of a call from its tokens alone. */
public final class Calls {
    /** Their results differ from row to row. */
    public static final Set<String> CHOICES = Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    private Calls() {}

    /** Whether the name stands where only a CTE's or an alias can. */
    public static boolean hasColumnList(Fragment text, int name) {
        int after = text.closing(name + 1) + 1;
        Token before = text.at(name - 1);
        Token body = text.at(after + 1);
        return before.is("as")
                || (before.is(")") && !endsDistinctOn(text, name - 1))
                || before.kind() == Token.Kind.STRING
                || before.is("with")
                || (before.is("recursive") && text.at(name - 2).is("with"))
                || (text.at(after).is("as") && (body.is("(") || body.is("not")))
                || (body.is("materialized")
                        && text.at(after + 2).is("(")
                        && Stream.of("select", "from", "with").anyMatch(text.at(after + 3)::is));
    }

    private static boolean endsDistinctOn(Fragment text, int close) {
        return IntStream.range(0, close)
                .anyMatch(
                        at -> text.at(at).is("distinct") && text.at(at + 1).is("on") && text.closing(at + 2) == close);
    }
}

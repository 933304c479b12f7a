package reckon.sql.script;

import java.util.ArrayDeque;
import java.util.Deque;

/** DuckDB's parser copies the {@code x} of {@code CASE x WHEN ...} for each WHEN, so that is counted before anything is parsed. */
final class CaseCopies {
    /** A term has about so many. */
    private static final int TOKENS_A_TERM = 3;

    private static final class OpenCase {
        double tokens;
        double subjectTokens = -1;
    }

    private CaseCopies() {}

    static void check(Fragment statement) {
        Deque<OpenCase> open = new ArrayDeque<>();
        double copied = 0;
        for (int index = 0; index < statement.size(); index++) {
            Token token = statement.at(index);
            boolean isName =
                    statement.at(index - 1).is(".") || statement.at(index - 1).is("as");
            if (token.is("case") && !isName) {
                open.push(new OpenCase());
            } else if (!open.isEmpty()) {
                OpenCase current = open.getFirst();
                if (token.is("when") && current.subjectTokens < 0) {
                    current.subjectTokens = current.tokens;
                } else if (token.is("when")) {
                    current.tokens += current.subjectTokens;
                    copied += current.subjectTokens;
                } else if (token.is("end") && !isName) {
                    open.pop();
                    open.stream().findFirst().ifPresent(outer -> outer.tokens += current.tokens);
                }
                current.tokens++;
            }
        }
        if (copied > TOKENS_A_TERM * Limits.TERMS) {
            throw Limits.tooLarge(statement.line());
        }
    }
}

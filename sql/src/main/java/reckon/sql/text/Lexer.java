package reckon.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.sql.Refusal;

/** Finds just enough of SQL's structure to tell code from strings and comments. DuckDB does the parsing. */
public final class Lexer {
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[\\p{L}_][\\p{L}\\p{N}_]*)?\\$");

    private final String text;
    private final List<Token> tokens = new ArrayList<>();
    private int position;
    private int line = 1;

    private Lexer(String text) {
        this.text = text;
    }

    public static List<Token> tokens(String text) {
        Lexer lexer = new Lexer(text);
        while (lexer.position < text.length()) {
            lexer.next();
        }
        return List.copyOf(lexer.tokens);
    }

    private void next() {
        char first = text.charAt(position);
        if (Character.isWhitespace(first) || Character.isSpaceChar(first) || first == '\uFEFF') {
            moveTo(position + 1);
        } else if (text.startsWith("--", position)) {
            while (position < text.length() && text.charAt(position) != '\n' && text.charAt(position) != '\r') {
                moveTo(position + 1);
            }
        } else if (text.startsWith("/*", position)) {
            skipComment();
        } else if (first == '\'' || first == '"') {
            quoted(position, false);
        } else if ((first == 'e' || first == 'E') && text.startsWith("'", position + 1)) {
            quoted(position + 1, true);
        } else if (first == '$' || first == '?') {
            dollarQuoted();
        } else if (isWordPart(first)) {
            int end = position;
            while (end < text.length() && isWordPart(text.charAt(end))) {
                end++;
            }
            add(Token.Kind.WORD, text.substring(position, end), end);
        } else {
            add(Token.Kind.SYMBOL, String.valueOf(first), position + 1);
        }
    }

    private static boolean isWordPart(char c) {
        return Character.isLetterOrDigit(c) || c == '_' || c == '$' || (c > 127 && !Character.isSpaceChar(c));
    }

    private void skipComment() {
        int depth = 0;
        int end = position;
        do {
            if (end >= text.length()) {
                throw new Refusal(line, "this comment is never closed");
            }
            int change = text.startsWith("/*", end) ? 1 : text.startsWith("*/", end) ? -1 : 0;
            depth += change;
            end += change == 0 ? 1 : 2;
        } while (depth > 0);
        moveTo(end);
    }

    private void quoted(int opening, boolean backslashEscapes) {
        String quote = text.substring(opening, opening + 1);
        int end = opening + 1;
        while (end < text.length()) {
            if (text.startsWith(quote + quote, end) || (backslashEscapes && text.charAt(end) == '\\')) {
                end += 2;
            } else if (text.startsWith(quote, end)) {
                String content = text.substring(opening + 1, end).replace(quote + quote, quote);
                add(quote.equals("'") ? Token.Kind.STRING : Token.Kind.QUOTED_NAME, content, end + 1);
                return;
            } else {
                end++;
            }
        }
        throw new Refusal(line, "the quote " + quote + " is never closed");
    }

    private void dollarQuoted() {
        Matcher opening = DOLLAR_QUOTE.matcher(text).region(position, text.length());
        if (!opening.lookingAt()) {
            throw new Refusal(
                    line, "a pipeline has no $ or ? parameters; use getvariable('name') and --set name=value");
        }
        int closing = text.indexOf(opening.group(), opening.end());
        if (closing < 0) {
            throw new Refusal(line, "the quote " + opening.group() + " is never closed");
        }
        add(
                Token.Kind.STRING,
                text.substring(opening.end(), closing),
                closing + opening.group().length());
    }

    private void add(Token.Kind kind, String content, int end) {
        tokens.add(new Token(kind, content, position, end, line));
        moveTo(end);
    }

    private void moveTo(int end) {
        for (; position < end; position++) {
            char passed = text.charAt(position);
            if (passed == '\0') {
                throw new Refusal(line, "the file has a NUL character; save it as UTF-8");
            }
            line += passed == '\n' ? 1 : 0;
        }
    }
}

package reckon.sql.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run of tokens of a pipeline file. */
public record Fragment(String file, List<Token> tokens) {
    private static final Token END = new Token(Token.Kind.SYMBOL, "the end", 0, 0, 0);

    /** Text to stand for the tokens from {@code first} to {@code last}, both included. */
    public record Edit(int first, int last, String replacement) {}

    public static Fragment of(String text) {
        return new Fragment(text, Lexer.tokens(text));
    }

    /** Past either end, a token that matches nothing. */
    public Token at(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
    }

    public int size() {
        return tokens.size();
    }

    public int line() {
        return at(0).line();
    }

    public Fragment slice(int from, int to) {
        return new Fragment(file, tokens.subList(Math.min(from, to), to));
    }

    /** The name, in lower case, of the function that is called here, or empty. */
    public String callAt(int index) {
        return at(index + 1).is("(") ? at(index).name() : "";
    }

    /** The first token of the dotted name that ends here. */
    public int startOfName(int last) {
        int first = last;
        while (at(first - 1).is(".") && !at(first - 2).name().isEmpty()) {
            first -= 2;
        }
        return first;
    }

    /** The last token of the call that is named here, with its clauses. */
    public int endOfCall(int call) {
        int last = closing(call + 1);
        last = at(last + 1).is("within") ? closing(last + 3) : last;
        last = at(last + 1).is("filter") && at(last + 2).is("(") ? closing(last + 2) : last;
        return at(last + 1).is("over") ? closing(last + 2) : last;
    }

    /** The index of the bracket that closes the one here. */
    public int closing(int opening) {
        int index = opening;
        for (int depth = at(index).nesting(); depth > 0; depth += at(index).nesting()) {
            index++;
        }
        return index;
    }

    /** What stands between the commas inside the bracket that opens here. */
    public List<Fragment> items(int opening) {
        return items(opening + 1, closing(opening));
    }

    /** What stands between the commas from here up to, and without, the closing token. */
    public List<Fragment> items(int from, int closing) {
        List<Fragment> items = new ArrayList<>();
        int start = from;
        for (int index = start; index < closing; index = closing(index) + 1) {
            if (at(index).is(",")) {
                items.add(slice(start, index));
                start = index + 1;
            }
        }
        if (start < closing) {
            items.add(slice(start, closing));
        }
        return items;
    }

    /** The index of the next of these keywords within the same brackets, or else that of their end. */
    public int next(int from, String... keywords) {
        int index = from;
        while (index < size()
                && at(index).nesting() >= 0
                && (Stream.of(keywords).noneMatch(at(index)::is) || isName(index))) {
            index = closing(index) + 1;
        }
        return index;
    }

    /** As the keyword is in {@code t.order} and {@code AS limit}, but not after the number {@code 1.}. */
    private boolean isName(int index) {
        return at(index - 1).is("as")
                || (at(index - 1).is(".") && !at(index - 2).text().matches("\\d+"));
    }

    /** Where the SELECT that has this token ends, without its order and limit. */
    public int endOfSelect(int from) {
        return next(from, "order", "limit", "offset", "fetch", "union", "except", "intersect");
    }

    /** Whether both have the same tokens, in any case of letters. */
    public boolean isSpeltAs(Fragment other) {
        return size() == other.size()
                && IntStream.range(0, size())
                        .allMatch(i -> at(i).text().equalsIgnoreCase(other.at(i).text()));
    }

    /** Whether a copy of the formula has the same value, because it draws nothing at random. */
    public boolean isRepeatable() {
        return IntStream.range(0, size()).noneMatch(index -> Calls.CHOICES.contains(callAt(index)));
    }

    public String text() {
        return text(List.of());
    }

    /** The edits must not overlap. Line breaks that they cover are kept, so that errors still name the right line. */
    public String text(List<Edit> edits) {
        StringBuilder text = new StringBuilder();
        int copied = at(0).start();
        for (Edit edit :
                edits.stream().sorted(Comparator.comparingInt(Edit::first)).toList()) {
            text.append(file, copied, at(edit.first()).start()).append(edit.replacement());
            text.repeat('\n', at(edit.last()).line() - at(edit.first()).line());
            copied = at(edit.last()).end();
        }
        return text.append(file, copied, at(size() - 1).end()).toString();
    }
}

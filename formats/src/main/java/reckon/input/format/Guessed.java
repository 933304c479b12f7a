package reckon.input.format;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.input.text.Guess;
import reckon.input.text.Spelling;
import reckon.plan.Source;
import reckon.plan.Type;

/** What the names and types of a source's columns were guessed from, for the messages that ask to declare them. */
public interface Guessed {
    /** A sentence that names the columns. */
    String columns();

    /** By name, for the columns whose type is in doubt. */
    Map<String, Guess> guesses();

    /** By name, for the columns that were detected as text. */
    Map<String, Guess> reasonsForText();

    /** To how many decimals a guessed fraction is filled with zeros. */
    Optional<Integer> paddingOf(String column);

    /** For a text, the type that some of the files show, if any. */
    Type likeliestTypeOf(Source.Field field);

    List<Source.Field> declared();

    /** How the options say that values are written. */
    Spelling spelling();

    /** The texts that the options take for NULL. */
    List<String> nulls();

    /**
     * A refusal, if a first line may be a record: it has words above words, and no other header and no name has one of them.
     *
     * @param names those in the pipeline's text, in lower case
     */
    Optional<String> doubtfulHeader(Set<String> names);
}

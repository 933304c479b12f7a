package reckon.input.format;

import java.util.List;
import java.util.Optional;
import reckon.plan.Source;
import reckon.plan.Type;

/** The files of one source, once its columns are settled. */
public interface Settled {
    List<Source.Field> REJECT_FIELDS = List.of(
            new Source.Field("file", Type.VARCHAR, 0),
            new Source.Field("line", Type.BIGINT, 0),
            new Source.Field("column", Type.VARCHAR, 0),
            new Source.Field("text", Type.VARCHAR, 0),
            new Source.Field("cause", Type.VARCHAR, 0));

    /** As a scan of their rows needs them. */
    List<AgreedFile> files();

    /** If the format has the option store_rejects, as a scan needs them whose rows are their {@link #REJECT_FIELDS}. */
    default List<AgreedFile> rejects() {
        return List.of();
    }

    /** Empty if the format guesses nothing. */
    default Optional<Guessed> guessed() {
        return Optional.empty();
    }
}

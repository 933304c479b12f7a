package reckon.input.csv;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.input.format.AgreedFile;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.SeenColumn;
import reckon.input.types.Widening;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Type;

/** The columns of a CSV source: those that it declares, or else those of its files, in the types that its {@link CsvVoters} show. */
final class CsvColumns {
    private CsvColumns() {}

    static List<Source.Field> of(List<SeenColumn> seen, List<AgreedFile> files, ReadOptions options) {
        List<Source.Field> fields;
        if (options.has("columns")) {
            long bytes = seen.stream().mapToLong(SeenColumn::bytes).max().orElse(0);
            fields = Lists.map(options.fields("columns"), field -> new Source.Field(field.name(), field.type(), bytes));
        } else {
            Map<String, List<Layout.Field>> votes = CsvVoters.votesOf(files);
            fields = Lists.map(
                    seen, column -> voted(column, votes.getOrDefault(Layout.keyOf(column.name()), List.of())));
            if (!options.isList("types")) {
                options.fields("types").forEach(field -> checkKnown("types", field.name(), files.getFirst(), fields));
            }
        }
        options.texts("force_not_null").forEach(name -> checkKnown("force_not_null", name, files.getFirst(), fields));
        return fields;
    }

    private static Source.Field voted(SeenColumn seen, List<Layout.Field> votes) {
        SeenColumn voted = new SeenColumn(seen.name(), Type.VARCHAR);
        votes.stream().filter(vote -> vote.votes() > 0).forEach(vote -> voted.add(vote.type(), 1, 0));
        return new Source.Field(seen.name(), voted.type(types -> guessed(types, voted.votes())), seen.bytes());
    }

    /**
     * One file with "n/a" among its numbers must not turn the column into text for all; it fails with its line
     * instead. Without a majority for the numbers, text is the only reading that loses nothing.
     */
    private static Optional<Type> guessed(List<Type> types, Map<Type, Integer> votes) {
        int all = votes.values().stream().mapToInt(Integer::intValue).sum();
        if (votes.getOrDefault(Type.VARCHAR, 0) * 2 >= all) {
            return Optional.of(Type.VARCHAR);
        }
        List<Type> others = Lists.filter(types, type -> !type.equals(Type.VARCHAR));
        boolean numbers = others.size() > 1 && List.of(Type.BIGINT, Type.DOUBLE).containsAll(others);
        return numbers ? Optional.of(Type.DOUBLE) : Widening.common(others, false);
    }

    private static void checkKnown(String option, String name, AgreedFile first, List<Source.Field> fields) {
        if (fields.stream().noneMatch(field -> Layout.keyOf(field.name()).equals(Layout.keyOf(name)))) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "The option " + option + " names the column " + name + ", which no file has. "
                            + first.file().path() + " has " + first.layout().names() + ".");
        }
    }
}

package reckon.input.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.site.Layout;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.script.Wording;

/**
 * The Parquet columns to which no file gives a type. In DuckDB such a column takes on the type of what it meets. Here it is an
 * INTEGER, which does so among numbers, unless the pipeline takes it for text. Any thread may call it.
 */
public final class UntypedColumns {
    private static final int MOST_TRIED_ALONE = 8;

    record Name(SourceSpec spec, String key) {}

    /** With VARCHAR for the column, or for those of its fields that have no type. */
    private final Map<Name, Type> textTypes = new ConcurrentHashMap<>();

    private final Set<Name> texts = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Name misread;

    /** @param found by a column's key, its type as text. It replaces what was known of the source. */
    void note(SourceSpec spec, Map<String, Type> found) {
        textTypes.keySet().removeIf(name -> name.spec.equals(spec));
        found.forEach((key, type) -> textTypes.put(new Name(spec, key), type));
    }

    /** With those of its columns as text that have been found to be. */
    Source typed(Source source) {
        List<Source.Field> fields = Lists.map(source.fields(), field -> {
            Name name = new Name(source.spec(), Layout.keyOf(field.name()));
            Type type = texts.contains(name) ? textTypes.getOrDefault(name, field.type()) : field.type();
            return new Source.Field(field.name(), type, field.bytes());
        });
        return fields.equals(source.fields())
                ? source
                : new Source(source.spec(), fields, source.files(), source.dialect());
    }

    /** For a pipeline that does not bind, as with {@code upper(code)}. It tries each column that the SQL names as text, and then all. */
    public Optional<Pipeline> asTextsUntilBound(String sql, Supplier<Optional<Pipeline>> bind) {
        if (textTypes.isEmpty()) {
            return Optional.empty();
        }
        Set<String> words = Wording.words(sql);
        List<Name> named = textTypes.keySet().stream()
                .filter(name -> words.contains(name.key))
                .sorted(Comparator.comparing(Name::toString))
                .toList();
        return Stream.concat(
                        named.stream().limit(MOST_TRIED_ALONE).map(List::of),
                        Stream.of(named).filter(all -> all.size() > 1))
                .map(some -> asTexts(some, bind))
                .filter(Optional::isPresent)
                .findFirst()
                .flatMap(bound -> bound);
    }

    /** Makes text of the columns beside a constant, if the pipeline binds so. It does not if that constant is a number. */
    public Pipeline asTextsBesideTexts(Pipeline first, String sql, Function<List<Source>, Optional<Pipeline>> bind) {
        if (textTypes.isEmpty()) {
            return first;
        }
        Pipeline bound = first;
        for (UntypedUses.Group group :
                UntypedUses.in(first, name -> textTypes.containsKey(name) && !texts.contains(name))) {
            Optional<Pipeline> asText =
                    asTexts(group.columns(), () -> bind.apply(Lists.map(first.sources(), this::typed)));
            bound = asText.orElse(bound);
            if (asText.isEmpty()
                    && Wording.numbersInTexts(sql).stream()
                            .anyMatch(number -> group.constants().contains(number)
                                    && !Wording.words(sql).contains(number))) {
                misread = group.columns().iterator().next();
            }
        }
        return bound;
    }

    private Optional<Pipeline> asTexts(Collection<Name> columns, Supplier<Optional<Pipeline>> bind) {
        texts.addAll(columns);
        Optional<Pipeline> bound = bind.get();
        if (bound.isEmpty()) {
            columns.forEach(texts::remove);
        }
        return bound;
    }

    /** Refuses a pipeline that takes one column for a number, and also puts a code such as '0040' beside it. */
    void refuseMisread() {
        Name name = misread;
        if (name != null) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The column %s of %s has no type, since it is always NULL, and a text beside it would become an INTEGER. Cast the column in a view."
                            .formatted(Sql.identifier(name.key), String.join(", ", name.spec.globs())));
        }
    }
}

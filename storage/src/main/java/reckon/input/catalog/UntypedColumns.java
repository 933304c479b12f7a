package reckon.input.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
    private static final int MOST_TRIED = 16;

    record Name(SourceSpec spec, String key) {}

    /** With VARCHAR for the column, or for those of its fields that have no type. */
    private final Map<Name, Type> textTypes = new ConcurrentHashMap<>();

    private final Set<Name> texts = ConcurrentHashMap.newKeySet();
    private final Set<Name> flags = ConcurrentHashMap.newKeySet();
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
            return new Source.Field(field.name(), flags.contains(name) ? Type.BOOLEAN : type, field.bytes());
        });
        return fields.equals(source.fields())
                ? source
                : new Source(source.spec(), fields, source.files(), source.dialect());
    }

    /** For a pipeline that does not bind, as with {@code upper(code)}. Of the columns that it names, only those become text that must. */
    public Optional<Pipeline> asTextsUntilBound(String sql, Supplier<Optional<Pipeline>> bind) {
        if (textTypes.isEmpty()) {
            return Optional.empty();
        }
        Set<String> words = Wording.words(sql);
        List<Name> named = textTypes.keySet().stream()
                .filter(name -> words.contains(name.key))
                .sorted(Comparator.comparing(Name::toString))
                .limit(MOST_TRIED)
                .toList();
        for (Name name : named) {
            Optional<Pipeline> bound = asTexts(List.of(name), bind);
            if (bound.isPresent()) {
                return bound;
            }
        }
        texts.addAll(named);
        if (named.size() > 1 && bind.get().isPresent()) {
            for (Name name : named) {
                texts.remove(name);
                if (bind.get().isEmpty()) {
                    texts.add(name);
                }
            }
            return asTexts(List.copyOf(texts), bind);
        }
        texts.clear();
        return Optional.empty();
    }

    /** Makes text of the columns beside a constant, if binding them so shows that constant to be a text. */
    public Pipeline asTextsBesideTexts(Pipeline first, String sql, Function<List<Source>, Optional<Pipeline>> bind) {
        if (textTypes.isEmpty()) {
            return first;
        }
        Set<String> written = Wording.texts(sql);
        boolean hasVariables = Wording.words(sql).contains("getvariable");
        Pipeline bound = first;
        for (UntypedUses.Group group : new UntypedUses(
                        first, Type.INTEGER, name -> textTypes.containsKey(name) && !texts.contains(name))
                .withConstants()) {
            Optional<Pipeline> asFlag = asFlags(group, sql, () -> bind.apply(Lists.map(first.sources(), this::typed)));
            if (asFlag.isPresent()) {
                bound = asFlag.get();
                continue;
            }
            // The default of lag(n, 1, 0) is also cast to text.
            Predicate<String> wasConverted = text -> group.constants().contains(UntypedUses.asInteger(text))
                    && (written.contains(text) || !text.matches("0|-?[1-9]\\d*"));
            if (written.stream().noneMatch(wasConverted) && !hasVariables) {
                continue;
            }
            Optional<Pipeline> asText = asTexts(
                    group.columns(),
                    () -> bind.apply(Lists.map(first.sources(), this::typed))
                            .filter(pipeline -> new UntypedUses(pipeline, Type.VARCHAR, group.columns()::contains)
                                    .withConstants().stream()
                                            .flatMap(each -> each.constants().stream())
                                            .anyMatch(wasConverted)));
            bound = asText.orElse(bound);
            if (asText.isEmpty()
                    && written.stream()
                            .filter(text -> text.matches("[+0]\\d+"))
                            .anyMatch(wasConverted.and(
                                    code -> !Wording.words(sql).contains(UntypedUses.asInteger(code))))) {
                misread = group.columns().iterator().next();
            }
        }
        return bound;
    }

    /** As in {@code coalesce(paid, false)}, whose constant has become 0. */
    private Optional<Pipeline> asFlags(UntypedUses.Group group, String sql, Supplier<Optional<Pipeline>> bind) {
        if (!Set.of("0", "1", "true", "false").containsAll(group.constants())
                || Collections.disjoint(Wording.words(sql), Set.of("true", "false"))
                || !group.columns().stream().map(textTypes::get).allMatch(Type.VARCHAR::equals)) {
            return Optional.empty();
        }
        flags.addAll(group.columns());
        Optional<Pipeline> bound = bind.get()
                .filter(pipeline -> new UntypedUses(pipeline, Type.BOOLEAN, group.columns()::contains).hasDefault());
        if (bound.isEmpty()) {
            flags.removeAll(group.columns());
        }
        return bound;
    }

    /** They stay as they were unless the pipeline binds, and no union then makes text of its other values. */
    private Optional<Pipeline> asTexts(Collection<Name> columns, Supplier<Optional<Pipeline>> bind) {
        texts.addAll(columns);
        Optional<Pipeline> bound = bind.get()
                .filter(pipeline -> !new UntypedUses(pipeline, Type.VARCHAR, columns::contains).convertsABranch());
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

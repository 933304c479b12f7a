package reckon.input.catalog;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.input.folders.KeyTypes;
import reckon.input.format.AgreedFile;
import reckon.input.format.Guessed;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.text.Content;
import reckon.input.text.Declaration;
import reckon.input.text.Guess;
import reckon.input.text.PointDoubt;
import reckon.input.text.Spelling;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;

/**
 * The guessed types of one source's columns and folder keys. Whether one must be declared depends on its {@link Content}
 * and on whether the pipeline bills, and never on what the SQL does with it.
 *
 * @param keys by name
 */
record UndeclaredColumns(ReadOptions options, Optional<Guessed> columns, Map<String, Guess> keys) {
    private static final int MAX_FACTS = 5;

    /** @param read the source with only the fields that the pipeline reads */
    Stream<String> refusals(Source read, boolean bills, String sql) {
        Optional<String> header = columns.filter(_ -> bills)
                .flatMap(files -> files.doubtfulHeader(
                        Set.copyOf(Lists.map(Fragment.of(sql).tokens(), Token::name))));
        return header.or(() -> ofTypes(read, bills)).stream();
    }

    private Optional<String> ofTypes(Source read, boolean bills) {
        List<Source.Field> doubtful =
                bills ? upTo(Content.VALUES, read.fields()) : Lists.filter(read.fields(), this::misleadsAReport);
        String facts = doubtful.stream().limit(MAX_FACTS).map(this::factOf).collect(joining());
        String reason = bills
                ? "A pipeline that draws numbers or has a unique index must declare its fractions, flags and dates in other spellings. "
                : "As text, 9 is more than 10 and yes is not true, and as numbers, 1.1 is 1.10. ";
        return adviceFor(read.spec(), doubtful).map(advice -> facts + reason + advice);
    }

    /** If the column is a guessed fraction. */
    Optional<Integer> paddingOf(String column) {
        return columns.flatMap(files -> files.paddingOf(column)).filter(_ -> !keys.containsKey(column));
    }

    String refusalOf(MeetingCodes.Padded code) {
        Source.Field field = Lists.filter(
                        code.source().fields(), each -> each.name().equals(code.column()))
                .getFirst();
        Advice advice = new Advice(true);
        advice.addColumn(field, guessOf(field).orElseThrow());
        return factOf(field)
                + "It is matched with a column that is filled with zeros otherwise, and as numbers, 1.1 is 1.10. "
                + advice.sentences(code.source().spec());
    }

    /** A folder's key such as {@code paid=true} is a text in other engines too. */
    private boolean misleadsAReport(Source.Field field) {
        return !upTo(keys.containsKey(field.name()) ? Content.NUMBERS : Content.UNREAD_VALUES, List.of(field))
                .isEmpty();
    }

    /** Those that are at least so doubtful. */
    List<Source.Field> upTo(Content least, List<Source.Field> fields) {
        return Lists.filter(
                fields,
                field -> guessOf(field)
                        .filter(guess -> guess.content().compareTo(least) <= 0)
                        .isPresent());
    }

    private Optional<Guess> guessOf(Source.Field field) {
        return Optional.ofNullable(keys.get(field.name()))
                .or(() -> columns.map(files -> files.guesses().get(field.name())));
    }

    private String factOf(Source.Field field) {
        Guess guess = guessOf(field).orElseThrow();
        return field.type().equals(Type.VARCHAR)
                ? sentence(field.name(), guess)
                : "The column %s is guessed to be a %s, since %s. "
                        .formatted(Sql.identifier(field.name()), field.type(), guess.fact());
    }

    /** Ends with the options to paste. */
    Optional<String> adviceFor(SourceSpec spec, List<Source.Field> doubtful) {
        if (doubtful.isEmpty()) {
            return Optional.empty();
        }
        Advice advice = new Advice(false);
        for (Source.Field field : doubtful) {
            if (keys.containsKey(field.name())) {
                advice.addKey(field, guessOf(field).orElseThrow());
            } else {
                advice.addColumn(field, guessOf(field).orElseThrow());
            }
        }
        return Optional.of(advice.sentences(spec));
    }

    /** @param fields all that the source has */
    static boolean guessIntegers(
            List<AgreedFile> files, List<Source.Field> fields, List<Source.Field> keys, ReadOptions options) {
        Stream<String> columns =
                AgreedFile.examples(files).stream().flatMap(file -> file.layout().dialect().guessedColumns().stream());
        Set<String> guessed = Stream.concat(
                        columns,
                        keys.stream().map(Source.Field::name).filter(key -> !new KeyTypes(options).isDeclared(key)))
                .map(Layout::keyOf)
                .collect(toSet());
        return fields.stream()
                .anyMatch(field -> List.of(Type.BIGINT, Type.HUGEINT).contains(field.type())
                        && guessed.contains(Layout.keyOf(field.name())));
    }

    static String sentence(String column, Guess guess) {
        return "The column " + Sql.identifier(column) + " is text, since " + guess.fact() + ". ";
    }

    private final class Advice {
        private final Map<String, String> types = new LinkedHashMap<>();
        private final Map<String, String> keyTypes = new LinkedHashMap<>();
        private final Map<String, String> spelling = new TreeMap<>();
        private final List<String> nulls = new ArrayList<>();
        private final List<String> notes = new ArrayList<>();

        /** Whether another column shows that these may have codes. */
        private final boolean meetsCodes;

        Advice(boolean meetsCodes) {
            this.meetsCodes = meetsCodes;
        }

        String sentences(SourceSpec spec) {
            return "Declare each type, as VARCHAR if text is meant. "
                    + String.join("", Lists.distinct(notes))
                    + "Give %s(%s) these options, in place of any of the same names:\n  %s"
                            .formatted(spec.format().function(), Sql.commas(spec.globs(), Sql::literal), line());
        }

        /** No option says how a folder is spelt. */
        void addKey(Source.Field key, Guess guess) {
            Declaration found = Declaration.of(guess.samples(), Spelling.PLAIN, key.type());
            options.fields("hive_types")
                    .forEach(declared ->
                            keyTypes.put(declared.name(), declared.type().sql()));
            put(keyTypes, key, found.needsOptions() ? Declaration.asItIs(key.type()) : found);
        }

        void addColumn(Source.Field column, Guess guess) {
            Guessed files = columns.orElseThrow();
            Declaration found = Declaration.of(guess.samples(), files.spelling(), files.likeliestTypeOf(column));
            if (found.choices().size() > 1) {
                notes.add("Only you can tell how %s is written, so add either %s. "
                        .formatted(
                                Sql.identifier(column.name()),
                                found.choices().stream().map(Advice::spelt).collect(joining(" or "))));
            } else if (found.choices().getFirst().entrySet().stream()
                    .allMatch(option ->
                            option.getValue().equals(spelling.getOrDefault(option.getKey(), option.getValue())))) {
                spelling.putAll(found.choices().getFirst());
            } else {
                // One option cannot serve two spellings.
                found = Declaration.asItIs(column.type());
            }
            if (!found.needsOptions() && guess.samples().stream().anyMatch(PointDoubt::mayBeGrouped)) {
                notes.add("If a point marks thousands, as in 1.250, add thousands = '.', decimal_separator = ','. ");
            }
            if (nulls.addAll(found.nulls())) {
                notes.add("The option nullstr holds for every column. ");
            }
            files.declared()
                    .forEach(declared ->
                            types.put(declared.name(), declared.type().sql()));
            put(types, column, found);
        }

        private void put(Map<String, String> into, Source.Field field, Declaration found) {
            Type type = found.type();
            boolean mayBeCodes = meetsCodes || found.mayBeCodes();
            into.put(field.name(), type.sql() + (mayBeCodes ? " or VARCHAR" : ""));
            if (mayBeCodes) {
                notes.add("Only you can tell whether " + Sql.identifier(field.name())
                        + " has codes, so keep one of its two types. ");
            } else if (type.equals(Type.VARCHAR)) {
                notes.add("No other type reads all of " + Sql.identifier(field.name())
                        + ", so convert it in SQL before it is compared or ordered. ");
            }
        }

        String line() {
            List<String> parts = new ArrayList<>(List.of(struct("types", types), struct("hive_types", keyTypes)));
            parts.add(spelt(spelling));
            if (!nulls.isEmpty()) {
                List<String> all = Lists.join(columns.orElseThrow().nulls(), nulls);
                parts.add("nullstr = " + Sql.list(Lists.distinct(all)));
            }
            return String.join(", ", Lists.filter(parts, part -> !part.isEmpty()));
        }

        private static String struct(String option, Map<String, String> types) {
            return types.isEmpty()
                    ? ""
                    : types.entrySet().stream()
                            .map(each -> Sql.literal(each.getKey()) + ": " + Sql.literal(each.getValue()))
                            .collect(joining(", ", option + " = {", "}"));
        }

        private static String spelt(Map<String, String> options) {
            return new TreeMap<>(options)
                    .entrySet().stream()
                            .map(option -> option.getKey() + " = " + Sql.literal(option.getValue()))
                            .collect(joining(", "));
        }
    }
}

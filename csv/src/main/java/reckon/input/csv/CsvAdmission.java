package reckon.input.csv;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.format.AgreedFile;
import reckon.input.format.Guessed;
import reckon.input.format.Layout;
import reckon.input.format.ReadOptions;
import reckon.input.format.Settled;
import reckon.input.text.Content;
import reckon.input.text.Guess;
import reckon.input.text.Padding;
import reckon.input.text.Spelling;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;

/** The CSV files of one source, once its columns are settled. */
final class CsvAdmission implements Settled, Guessed {

    private static final List<Content> RANKS = List.of(
            Content.CODES, Content.NUMBERS, Content.UNREAD_VALUES, Content.VALUES, Content.WORDS, Content.NOTHING);

    private final List<AgreedFile> surveyed;
    private final List<Source.Field> fields;
    private final ReadOptions options;
    private final boolean trusted;
    private final Map<String, List<Layout.Field>> votes;
    private final Map<String, Guess> guesses = new LinkedHashMap<>();
    private final Map<String, Integer> paddings = new HashMap<>();

    /**
     * @param surveyed as the sites described them
     * @param trusted whether a scan takes every value that fits
     */
    CsvAdmission(List<AgreedFile> surveyed, List<Source.Field> fields, ReadOptions options, boolean trusted) {
        this.options = options;
        this.trusted = trusted;
        this.surveyed = surveyed;
        this.fields = fields;
        long bare = surveyed.stream()
                .filter(file -> dialectOf(file).header().isEmpty())
                .count();
        CsvSource.check(
                AgreedFile.examples(surveyed).stream()
                        .map(file -> new CsvSource.Example(file.file().path(), file.layout(), file.hasRows()))
                        .toList(),
                bare * 2 <= surveyed.size(),
                options);
        votes = CsvVoters.votesOf(surveyed);
        fields.forEach(field -> guessOf(field).ifPresent(guess -> guesses.put(field.name(), padded(field, guess))));
    }

    /** Notes how a guessed fraction is padded. One whose files disagree on that must be declared. */
    private Guess padded(Source.Field field, Guess guess) {
        if (!field.type().isFloatingPoint() && field.type().scale() == 0) {
            return guess;
        }
        OptionalInt padding = Padding.of(guess.samples(), spelling().point());
        padding.ifPresent(decimals -> paddings.put(Layout.keyOf(field.name()), decimals));
        return padding.isPresent()
                ? guess
                : new Guess(
                        Content.NUMBERS,
                        guess.fact() + ", but only some of its values are filled with zeros",
                        guess.samples());
    }

    @Override
    public Optional<Integer> paddingOf(String column) {
        return Optional.ofNullable(paddings.get(Layout.keyOf(column)));
    }

    private List<Layout.Field> votesOn(Source.Field field) {
        return votes.getOrDefault(Layout.keyOf(field.name()), List.of());
    }

    /** Codes in one file show what a text is. Anything else is astray if another file has only values. */
    private Optional<Guess> guessOf(Source.Field field) {
        boolean isText = field.type().equals(Type.VARCHAR);
        List<Guess> all = votesOn(field).stream()
                .filter(vote -> isText || !vote.type().equals(Type.VARCHAR))
                .sorted(Comparator.comparing(vote -> !vote.type().equals(Type.VARCHAR)))
                .flatMap(vote -> Stream.ofNullable(vote.guess()))
                .toList();
        Type typed = likeliestTypeOf(field);
        Content ofOthers = typed.isExact() || typed.isFloatingPoint() ? Content.NUMBERS : Content.UNREAD_VALUES;
        return all.stream()
                .min(Comparator.comparingInt(guess -> RANKS.indexOf(guess.content())))
                .map(guess -> new Guess(
                        isText
                                        && !typed.equals(Type.VARCHAR)
                                        && guess.content().compareTo(ofOthers) > 0
                                        && guess.content() != Content.CODES
                                ? ofOthers
                                : guess.content(),
                        guess.fact(),
                        all.stream()
                                .flatMap(each -> each.samples().stream())
                                .distinct()
                                .toList()));
    }

    @Override
    public Type likeliestTypeOf(Source.Field field) {
        return Stream.concat(Stream.of(field.type()), votesOn(field).stream().map(Layout.Field::type))
                .filter(type -> !type.equals(Type.VARCHAR))
                .findFirst()
                .orElse(Type.VARCHAR);
    }

    @Override
    public List<AgreedFile> files() {
        return withLayouts(this::settled);
    }

    @Override
    public List<AgreedFile> rejects() {
        return withLayouts(layout -> CsvSource.listingRejects(settled(layout)));
    }

    private Layout settled(Layout layout) {
        Set<String> unsampled = guesses.entrySet().stream()
                .filter(column -> column.getValue().content() == Content.NOTHING)
                .map(column -> Layout.keyOf(column.getKey()))
                .collect(Collectors.toSet());
        return CsvSource.settle(
                layout,
                fields,
                column -> trusted
                        ? column.trusted()
                        : unsampled.contains(Layout.keyOf(column.name()))
                                ? column.asUnsampled()
                                : column.paddedTo(paddings.get(Layout.keyOf(column.name()))));
    }

    private List<AgreedFile> withLayouts(UnaryOperator<Layout> change) {
        IdentityHashMap<Layout, Layout> changed = new IdentityHashMap<>();
        Map<Layout, Layout> shared = new HashMap<>();
        return surveyed.stream()
                .map(file -> new AgreedFile(
                        file.file(),
                        file.times(),
                        file.origin(),
                        changed.computeIfAbsent(
                                file.layout(), layout -> shared.computeIfAbsent(change.apply(layout), same -> same))))
                .toList();
    }

    @Override
    public String columns() {
        return "The columns of " + surveyed.getFirst().file().path() + (surveyed.size() > 1 ? " and the others" : "")
                + " are " + Sql.commas(fields, field -> Sql.identifier(field.name())) + ".";
    }

    @Override
    public Map<String, Guess> guesses() {
        return guesses;
    }

    @Override
    public Map<String, Guess> reasonsForText() {
        Map<String, Guess> reasons = new LinkedHashMap<>(guesses);
        fields.stream()
                .filter(field -> !field.type().equals(Type.VARCHAR))
                .forEach(field -> reasons.remove(field.name()));
        return reasons;
    }

    @Override
    public List<Source.Field> declared() {
        Set<String> keys = keysOf(AgreedFile.examples(surveyed), CsvColumn::declared);
        return Lists.filter(fields, field -> keys.contains(Layout.keyOf(field.name())));
    }

    @Override
    public Optional<String> doubtfulHeader(Set<String> names) {
        List<AgreedFile> files = AgreedFile.examples(surveyed);
        List<AgreedFile> doubtful =
                Lists.filter(files, file -> Boolean.TRUE.equals(dialectOf(file).headsOnlyWords()));
        Set<String> sure = keysOf(
                Lists.filter(files, file -> !Boolean.TRUE.equals(dialectOf(file).headsOnlyWords())), _ -> true);
        return doubtful.stream()
                .filter(file -> keysOf(List.of(file), _ -> true).stream()
                        .noneMatch(key -> names.contains(key) || sure.contains(key)))
                .findFirst()
                .map(file ->
                        ("%s: its first line %s can be a header or a record, since it has only words above words and the"
                                        + " pipeline names none of them. Give read_csv header = true or header = false.")
                                .formatted(
                                        file.file().path(),
                                        Sql.literal(dialectOf(file).header().strip())));
    }

    @Override
    public Optional<Guessed> guessed() {
        return Optional.of(this);
    }

    @Override
    public Spelling spelling() {
        return CsvOptions.of(options).spelling();
    }

    @Override
    public List<String> nulls() {
        return CsvOptions.of(options).rules().nulls();
    }

    private static Set<String> keysOf(List<AgreedFile> files, Predicate<CsvColumn> which) {
        return files.stream()
                .flatMap(file -> dialectOf(file).columns().stream())
                .filter(which)
                .map(column -> Layout.keyOf(column.name()))
                .collect(Collectors.toSet());
    }

    private static CsvDialect dialectOf(AgreedFile file) {
        return CsvDialect.of(file.layout());
    }
}

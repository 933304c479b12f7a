package reckon.input.catalog;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.input.csv.CsvSource;
import reckon.input.csv.TextReason;
import reckon.input.csv.TextReason.Content;
import reckon.input.csv.Unsampled;
import reckon.input.site.CsvVoters;
import reckon.input.site.Layout;
import reckon.input.text.Notation;
import reckon.input.text.TypeDetection;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.Sql;

/** The CSV files of one source, once its columns are settled. */
final class CsvAdmission {

    private final List<AgreedFile> surveyed;
    private final List<Source.Field> fields;
    private final Map<String, TextReason> reasons = new LinkedHashMap<>();

    /** By name, the columns of numbers that two files spell differently, and so may hold codes. */
    private final Map<String, String> merged = new LinkedHashMap<>();

    /** By name, the detected columns whose type other values than the sample's may put in doubt, with its fractions. */
    private final Map<String, List<String>> open = new LinkedHashMap<>();

    /** @param surveyed as the sites described them */
    CsvAdmission(List<AgreedFile> surveyed, List<Source.Field> fields, ReadOptions options) {
        this.surveyed = surveyed;
        this.fields = fields;
        long bare = surveyed.stream()
                .filter(file ->
                        Objects.requireNonNull(file.layout().csv()).header().isEmpty())
                .count();
        CsvSource.check(
                AgreedFile.examples(surveyed).stream()
                        .map(file -> new CsvSource.Example(file.file().path(), file.layout(), file.hasRows()))
                        .toList(),
                bare * 2 <= surveyed.size(),
                options);
        Map<String, List<Layout.Field>> votes = CsvVoters.votesOf(surveyed);
        fields.stream()
                .filter(field -> field.type().equals(Type.VARCHAR))
                .forEach(field -> reasonOf(votes.getOrDefault(Layout.keyOf(field.name()), List.of()))
                        .ifPresent(reason -> reasons.put(field.name(), reason)));
        for (Source.Field field : fields) {
            List<String> fractions = votes.getOrDefault(Layout.keyOf(field.name()), List.of()).stream()
                    .flatMap(vote -> vote.fractions().stream())
                    .toList();
            List<String> spellings = TypeDetection.namesakes(fractions, '.');
            boolean mayBeCodes = !field.type().equals(Type.VARCHAR)
                    && !fractions.isEmpty()
                    && fractions.stream().noneMatch(Unsampled.NO_CODE);
            TextReason reason = reasons.get(field.name());
            if (mayBeCodes || (reason != null && reason.content() == Content.NOTHING)) {
                open.put(field.name(), fractions.stream().distinct().toList());
            }
            if (mayBeCodes && !spellings.isEmpty()) {
                merged.put(
                        field.name(),
                        "The column " + Sql.identifier(field.name()) + " has " + spellings.getFirst()
                                + " in one file and " + spellings.getLast() + " in another, and was detected as "
                                + field.type()
                                + ". If it holds amounts, declare its type, such as DECIMAL(12,2), with the option types.");
            }
        }
    }

    /** Codes in one file show what the column is. Words alone are strays if another file has only numbers. */
    private static Optional<TextReason> reasonOf(List<Layout.Field> votes) {
        boolean typed = votes.stream().anyMatch(vote -> !vote.type().equals(Type.VARCHAR));
        List<Content> ranks =
                List.of(Content.CODES, Content.OTHER_SPELLING, Content.VALUES, Content.WORDS, Content.NOTHING);
        return votes.stream()
                .map(Layout.Field::whyText)
                .filter(Objects::nonNull)
                .min(Comparator.comparingInt(reason -> ranks.indexOf(reason.content())))
                .map(reason -> new TextReason(
                        typed && reason.content() == Content.WORDS ? Content.VALUES : reason.content(),
                        reason.fact(),
                        notationsOf(votes)));
    }

    /** None if one file has other texts. The files in which Reckon found the type may write its values in their own way. */
    private static List<Notation> notationsOf(List<Layout.Field> votes) {
        List<List<Notation>> ofTexts = votes.stream()
                .filter(vote -> vote.votes() > 0)
                .flatMap(vote -> Stream.ofNullable(vote.whyText()))
                .map(TextReason::notations)
                .toList();
        if (ofTexts.contains(List.<Notation>of())) {
            return List.of();
        }
        Set<Notation> all = new LinkedHashSet<>();
        ofTexts.forEach(all::addAll);
        List<Type> types = Lists.map(votes, Layout.Field::type);
        if (all.remove(Notation.NAN) && (types.contains(Type.BIGINT) || all.isEmpty())) {
            all.add(
                    types.contains(Type.DOUBLE) && all.isEmpty()
                            ? new Notation(Notation.Kind.NUMBER, "1.0")
                            : Notation.PLAIN_NUMBER);
        }
        return List.copyOf(all);
    }

    /** As a scan of their rows needs them. */
    List<AgreedFile> files() {
        return withLayouts(layout -> CsvSource.settle(layout, fields));
    }

    /** As a scan of their rejects needs them. */
    List<AgreedFile> rejects() {
        return withLayouts(layout -> CsvSource.listingRejects(CsvSource.settle(layout, fields)));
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

    String columns() {
        return "The columns of " + surveyed.getFirst().file().path() + (surveyed.size() > 1 ? " and the others" : "")
                + " are " + Sql.commas(fields, field -> Sql.identifier(field.name())) + ".";
    }

    Map<String, List<String>> openColumns() {
        return open;
    }

    Map<String, String> possibleCodes() {
        return merged;
    }

    /** By name, for the columns that were detected as text. */
    Map<String, TextReason> reasonsForText() {
        return reasons;
    }
}

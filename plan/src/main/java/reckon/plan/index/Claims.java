package reckon.plan.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Span;
import reckon.plan.TableOutline;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.UniqueIndex;

/**
 * The keys that one run has in one index. It is a stored format.
 *
 * @param constantKeys each value as DuckDB writes it in UTC, so that equal keys have equal texts; null if they are in files
 * @param folder the name of those files' folder under the warehouse's {@code .reckon/claims}; null until they are written
 * @param spans of the keys in those files, as far as they are known
 * @param table in lower case, the one that the index was on when they were declared or adopted; null up to stored format 7
 */
public record Claims(
        String index,
        List<KeyColumn> columns,
        @Nullable List<List<String>> constantKeys,
        @Nullable String folder,
        long count,
        List<Span> spans,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String table) {

    /** No table of a pipeline can start with a dot. */
    private static final String TABLE_PREFIX = ".claims-";

    /** The column in which a source of claims has the key of each one's run. */
    public static final String HOLDER = "holder";

    /** The part of a source of claims in which a key can be looked up. */
    public static final String SORTED = "sorted";

    /** The rest: those of release 0.9.0, and keys of a type without spans. */
    public static final String UNSORTED = "unsorted";

    /** Where the folders are, in a warehouse that is a folder and in the paths of published sources. */
    public static final String ROOT = SourceSpec.Claimed.ROOT;

    public Claims {
        spans = Objects.requireNonNullElse(spans, List.of());
    }

    public Claims(
            String index,
            List<KeyColumn> columns,
            @Nullable List<List<String>> constantKeys,
            @Nullable String folder,
            long count) {
        this(index, columns, constantKeys, folder, count, List.of(), null);
    }

    public Claims on(@Nullable String indexed) {
        return new Claims(
                index,
                columns,
                constantKeys,
                folder,
                count,
                spans,
                indexed == null ? null : indexed.toLowerCase(Locale.ROOT));
    }

    /** The keys in these files, which are kept in that folder. */
    public static Claims of(String index, List<KeyColumn> columns, String folder, List<OutputFile> files) {
        List<Span> spans = TableOutline.of(files).map(TableOutline::spans).orElse(List.of());
        return new Claims(index, columns, null, folder, rowsIn(files), spans, null);
    }

    /** The test of a lookup's rows that those beyond all of its claims fail, if the greatest is known. */
    public static Optional<Expr> couldMatch(Rel.Lookup lookup, Source claims) {
        Column key = Lists.filter(lookup.keys(), pair -> pair.right().name().equals(keyName(0)))
                .getFirst()
                .left();
        return Optional.ofNullable(claims.pinning() instanceof Pinning.ClaimPages pages ? pages.greatest() : null)
                .map(text ->
                        new Expr.Compare(Expr.Comparison.LESS_OR_EQUAL, key.ref(), new Expr.Literal(key.type(), text)));
    }

    public boolean hasFiles() {
        return folder != null && count > 0;
    }

    /** Whether its files hold ranges of the keys, in blocks with known ends. */
    public boolean isSorted() {
        return Span.of(keyName(0), spans).isPresent();
    }

    /** The name of a column in the files, which no name of the user's can clash with. */
    public static String keyName(int position) {
        return "key_" + (position + 1);
    }

    /** Whether the files of this table become claims, and so are written in the order of its columns. */
    public static boolean isSortedTable(String name) {
        return isTable(name) || name.startsWith(Amendment.Adopted.TABLE_PREFIX);
    }

    /** What a run claims, as far as admission can tell. {@link #writtenAs} completes it. */
    public static Claims of(UniqueIndex index) {
        List<List<String>> keys = index.constantKeys();
        return new Claims(index.name(), index.columns(), keys, null, keys == null ? 0 : keys.size()).on(index.table());
    }

    /** The hidden table to which workers write an index's keys. */
    public static String tableOf(String index) {
        return TABLE_PREFIX + index;
    }

    public static boolean isTable(String name) {
        return name.startsWith(TABLE_PREFIX);
    }

    public static long rowsIn(List<OutputFile> files) {
        return files.stream().mapToLong(OutputFile::rows).sum();
    }

    /** Staged files have unique names, so a run that is made again gets another folder, and none is ever rewritten. */
    public static String folderOf(List<OutputFile> ofHiddenTable) {
        String names = ofHiddenTable.stream()
                .map(file -> file.location().substring(file.location().lastIndexOf('/') + 1))
                .sorted()
                .collect(Collectors.joining("/"));
        return folderOf(ofHiddenTable.getFirst().table().substring(TABLE_PREFIX.length()), names);
    }

    public static String folderOf(String index, String uniqueText) {
        return index + "/id="
                + (UUID.nameUUIDFromBytes(uniqueText.getBytes(UTF_8)).getLeastSignificantBits() & Long.MAX_VALUE);
    }

    /** @param files all that the run commits, among which every hidden table has at least one */
    public Claims writtenAs(List<OutputFile> files) {
        List<OutputFile> own = Lists.filter(files, file -> file.table().equals(tableOf(index)));
        return own.isEmpty() ? this : of(index, columns, folderOf(own), own).on(table);
    }
}

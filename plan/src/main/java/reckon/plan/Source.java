package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pinned files behind one {@link SourceSpec}, sorted by path, and the columns that they share.
 *
 * @param stable set by the planner; null if no stored rows may stand for its files
 * @param hints set by the leader; null if its scans neither read stored rows nor store any
 */
public record Source(
        SourceSpec spec,
        List<Field> fields,
        List<PinnedFile> files,
        Pinning pinning,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StableScan stable,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ShelfHints hints) {
    public Source {
        files = SummedFiles.of(files);
    }

    public Source(SourceSpec spec, List<Field> fields, List<PinnedFile> files, Pinning pinning) {
        this(spec, fields, files, pinning, null, null);
    }

    /**
     * @param bytes the column's stored size over all files; an estimate for CSV
     * @param boundAs its type for the binder, if no file gives one to it or to a part of it. That part is a bare NULL.
     */
    public record Field(
            String name,
            Type type,
            long bytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Type boundAs) {
        public Field(String name, Type type, long bytes) {
            this(name, type, bytes, null);
        }

        public Type boundType() {
            return boundAs == null ? type : boundAs;
        }
    }

    /**
     * One version of an input file.
     *
     * @param path relative to the run's input
     * @param fingerprint a hash of its footer or content, or its version in the store
     * @param rows exact for Parquet; an estimate for CSV
     * @param pieces into how many parts of similar size it can be split, such as row groups
     * @param holders the machines with a copy; empty when every worker can read it
     */
    public record PinnedFile(String path, long bytes, String fingerprint, long rows, int pieces, List<String> holders) {
        /** Why a run fails once none of its machines is up. */
        public String withoutHolder() {
            return "No machine with input file " + path + " is alive; it is on " + String.join(", ", holders);
        }
    }

    public Source with(Pinning other) {
        return new Source(spec, fields, files, other, stable, hints);
    }

    public Source withFiles(List<PinnedFile> others) {
        return new Source(spec, fields, others, pinning, stable, hints);
    }

    public Source withStable(@Nullable StableScan other) {
        return new Source(spec, fields, files, pinning, other, hints);
    }

    public Source withHints(@Nullable ShelfHints other) {
        return new Source(spec, fields, files, pinning, stable, other);
    }

    /** A column for each field, whose id is the field's position. */
    public List<Column> columns() {
        return IntStream.range(0, fields.size())
                .mapToObj(id ->
                        new Column(id, fields.get(id).name(), fields.get(id).type()))
                .toList();
    }

    /** Whether a column is an integer only because tonight's values are, and so may hold codes such as 012. */
    public boolean guessesIntegers() {
        return (pinning instanceof Pinning.Delivered files && files.guessesIntegers())
                || (pinning instanceof Pinning.Outline outline && outline.guessesIntegers());
    }

    public long storedBytes(String fieldName) {
        return fields.stream()
                .filter(field -> field.name().equals(fieldName))
                .mapToLong(Field::bytes)
                .sum();
    }

    public long rows() {
        return SummedFiles.of(files).rows();
    }
}

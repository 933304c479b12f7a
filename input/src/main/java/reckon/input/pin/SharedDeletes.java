package reckon.input.pin;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.pin.TableFile.PartitionDeletes;
import reckon.plan.Json;
import reckon.plan.Pinning;

/**
 * Thousands of data files can share thousands of files of deletes. So a source lists each of those once, numbered by its first
 * use, and a data file names ranges of the numbers.
 */
public final class SharedDeletes {

    public record Range(int start, int end) {}

    /** @param dataFile as the files of deletes spell it */
    public record Use(String dataFile, List<Range> numbers) {
        List<TableFile.Deletes> in(Pinning.Snapshot table) {
            return numbers.stream()
                    .flatMapToInt(range -> IntStream.range(range.start(), range.end()))
                    .mapToObj(
                            number -> Json.TEXT.readValue(table.sharedDeletes().get(number), PartitionDeletes.class))
                    .map(file -> new TableFile.Deletes(file.path(), file.bytes(), dataFile, null))
                    .toList();
        }
    }

    private final Map<PartitionDeletes, Integer> numbers = new LinkedHashMap<>();

    @Nullable
    public Use useBy(TableFile file) {
        BitSet used = new BitSet();
        file.partitionDeletes().forEach(deletes -> used.set(numbers.computeIfAbsent(deletes, _ -> numbers.size())));
        List<Range> ranges = new ArrayList<>();
        for (int start = used.nextSetBit(0);
                start >= 0;
                start = used.nextSetBit(ranges.getLast().end())) {
            ranges.add(new Range(start, used.nextClearBit(start)));
        }
        return ranges.isEmpty() ? null : new Use(file.location(), ranges);
    }

    public List<String> packed() {
        return numbers.keySet().stream().map(Json.TEXT::writeValueAsString).toList();
    }
}

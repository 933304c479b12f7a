package reckon.cli;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.ExpectedFile;
import reckon.plan.ReckonException;

/**
 * Reads the file of {@code --expect}. A line has a path, and optionally its size in bytes and its checksum, each after a
 * tab. Or it is as {@code sha256sum} and its kin write it.
 */
final class ExpectedList {
    private static final Pattern OF_A_CHECKSUM_TOOL = Pattern.compile("(\\p{XDigit}+) [ *]([^\\t]+)");

    private ExpectedList() {}

    static List<ExpectedFile> read(Path list) {
        List<String> lines =
                PipelineFile.textOf(list).replaceFirst("^\uFEFF", "").lines().toList();
        List<ExpectedFile> files = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (!line.isBlank()) {
                files.add(parse(line, list + ":" + (index + 1)));
            }
        }
        if (files.isEmpty()) {
            throw new ReckonException(USAGE, list + " lists no file, so --expect would check nothing");
        }
        return files;
    }

    private static ExpectedFile parse(String line, String place) {
        Matcher summed = OF_A_CHECKSUM_TOOL.matcher(line);
        if (summed.matches() && ExpectedFile.isChecksum(summed.group(1))) {
            return new ExpectedFile(summed.group(2), null, summed.group(1));
        }
        List<String> fields = new ArrayList<>(List.of(line.split("\t", -1)));
        String checksum =
                fields.size() > 1 && ExpectedFile.isChecksum(fields.getLast().strip())
                        ? fields.removeLast().strip()
                        : null;
        String size = fields.size() > 1 ? fields.removeLast().strip() : "";
        if (!size.matches("[0-9]{0,18}")) {
            throw new ReckonException(
                    USAGE, "%s: after the tab comes a size in bytes or a checksum, not '%s'".formatted(place, size));
        }
        return new ExpectedFile(String.join("\t", fields), size.isEmpty() ? null : Long.valueOf(size), checksum);
    }
}

package reckon.input;

import java.util.List;

/**
 * How some CSV files spell their records and values. An empty text stands for the default.
 *
 * @param plain whether {@link CsvRecords} can split them: UTF-8 and RFC 4180, with any one-byte delimiter
 * @param leadingLines those before the first record, with the header
 * @param declared the {@link Layout#keyOf keys} of the columns whose types the pipeline gave
 */
public record CsvDialect(
        boolean plain,
        String delimiter,
        int leadingLines,
        int maxLineBytes,
        List<String> nulls,
        List<String> declared,
        String dateFormat,
        String timestampFormat,
        String decimalSeparator,
        String thousands) {}

/**
 * The one reader of CSV, for every dialect. At admission {@link reckon.input.csv.TableStart} finds a file's header and
 * {@link reckon.input.csv.ColumnTypes} its types. A scan has three steps: {@link reckon.input.lines.TextFile} gives UTF-8,
 * {@link reckon.input.csv.Records} finds the fields of a window of records, and {@link reckon.input.csv.ColumnReader}
 * converts one column at the rows that are asked for.
 */
@NullMarked
package reckon.input.csv;

import org.jspecify.annotations.NullMarked;

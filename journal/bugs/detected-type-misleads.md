# A detected type gave wrong ranks, groups or rows

**Found by** independent testers (models).

| It showed as | Cause | Fix | Case |
|---|---|---|---|
| The codes `1.1` and `1.10` of two files became one | Spellings were compared within a file only | Each sampled file reports its first 64 fractions. If two collide, grouping or matching by the column is refused. | `codes-in-two-files` |
| Spark's `1.25E7` made amounts text, ranked as text | An exponent that adds zeros meant a code | Java's form has all digits, so it is a `DOUBLE`. Other exponents stay text, which may not be ordered. | `amounts-with-exponents` |
| Text with one `n/a` was ordered after `UNPIVOT`, `lower` or in a recursive statement; so were dates beside `00.00.0000` and keys beside `depot=` | `TextOrders` lost the column, or it passed for codes | It follows those. A statement that runs whole is refused if it orders anything and names the column uncast. | `stray-text-ordered` |
| `dateformat = '%d%m%Y'` gave integers | `BIGINT` was tried first | With a format, dates are | `csv-formats` |
| `store_rejects` dropped rows with a British postcode | The majority decided the type | Letters with digits show a column of codes | `csv-texts-kept` |

**What lost.** Making the column of `1.1` and `1.10` text, as within one file: two depots that write `12.5` and `12.50` could not be summed.

**Left.** A collision outside the sampled files and values is not seen.

**Test.** Those cases of `FileCasesTest`.

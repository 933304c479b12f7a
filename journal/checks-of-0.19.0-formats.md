# Checks of 0.19.0: the readers of JSON, Avro and CSV

An independent tester (a model) ran these on clusters of one worker.

## Finds

- [A large file with the customer Total Oil was refused](bugs/customer-taken-for-a-total.md). That is mended.
- A report fails at `9.5` below a sample that has only `9.99`, though no value is filled with zeros. Release 0.18.0 read it. Taking the other padding would fail `12.50` instead, so it stays a known issue.
- Totals that credits nearly cancel, and those with a label beyond byte 48, are summed as records. Both are now known issues with tests. No fix was tried.
- A bill that reads only `fee.a` must still have, or allow the lack of, every other declared key of `fee`. The error names the way on.

## Processor time

These are a worker's seconds for `sum(kg)`, from one run each on a machine that was heavily loaded. Only large differences mean anything.

| File | 0.18.0 | Without budgets | Mended |
|---|---|---|---|
| 400,000 plain records | 0.6 | 0.7 | 0.6 |
| The same, with an empty first field | 0.9 | 5.1 | 2.0 |
| The same, all of `Total Oil` | 3.4 | 7.7 | 6.3 |
| 1,200,000 records in two pieces, with `Total Oil,,N` in every 5,000th | 3.6 | 12.8 | 1.1 |

Besides the rule for names, most texts are now ruled out as labels or numbers without a pattern. The middle two files still take about twice as long as before.

## What held

- A renamed JSON key fails a bill, is named by `prepare`, and is a reject with `store_rejects` and `optional_keys`. A report that lacks the key is published and can be adopted, and its claims refuse a second bill.
- Avro files of 72 MB gave the right count and sum, in small blocks and in one.
- 100,000 random doubles of mixed lengths need no declaration.

## The tests

On the commit before the fixes, the new tests of `CsvEndLinesTest`, `AvroScanTest`, `WideningTest`, `UndeclaredColumnsTest`, `KnownInputIssuesTest` and `DepotsTest` fail, 23 cases in all. Those of `JsonScanTest` need new methods, and were not tried there.
The changed tests are as strict as before. The lines offered for `0.10` beside `0.2`, and `9.5` beside `9.50`, changed on purpose. Avro on S3 and Spark's own files were not tried.

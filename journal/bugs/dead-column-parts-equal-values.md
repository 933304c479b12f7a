# A column that nothing reads decided between equal intervals

- **Found by** the random pipelines, at seed 770030. Release 0.9.0 has it too.
- **How it showed.** `row_number()` gave `1 day` and `24 hours` other numbers with `--without prune-columns` than without that option.
- **Cause.** A plan that carries dead columns adds them to the ties, so that attempts send the same rows. But values that are equal and look different are parted after all ties, and so after the dead columns.
- **Fix.** A plan with such a value in an order is pruned even if the rule is off. Parting each value at once would have changed the results of earlier releases.
- **Test.** `RandomPipelinesTest.seedsThatOnceFailedPass`.

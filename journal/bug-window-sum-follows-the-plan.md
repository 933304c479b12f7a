# A window's sum of DOUBLE had other last bits in another plan

- **Found by** the random pipelines.
- **How it showed.** 8,204 of 23,763 running sums differed between two plans.
- **Cause.** DuckDB adds in a tree over all rows of the task, so a frame's rounding depended on the other partitions there.
- **Fix.** `FrameSums` cuts each value into four digits of 62 bits at fixed places, sums each over the frame as an integer, and adds the four sums at the end.
- **Cost.** Five window sums for one, and 40 bytes a row for 8. On a busy machine, a running sum over 3 million rows went from 3.4 to 11 s, and a total from 1.3 to 2.7 s. The last bits can differ from those of 0.4.0 and of the reference.
- **Test.** `FramesTest.equalTheReferenceAndHaveTheSameBitsUnderAnyPlan`

Left: values below 2^-107 or from 2^88 are added as before, since all doubles would take 34 digits. Variances and other statistics over a frame still follow the plan.
A scale for each partition would cover any range, but one outlier would then cost every frame its digits.

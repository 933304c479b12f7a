# Preparing one night in two projects broke all metrics

- **Found by** an independent tester (a model), on 0.18.0.
- **How it showed.** After the same pipeline and input were prepared with and without `--project`, the leader answered `/metrics` with 500. So no alert had data, and a failed night went unreported.
- **Cause.** The leader keeps a night by project, pipeline and input, but labelled its rows by the last two. The Prometheus library refuses a page that has two rows with equal labels.
- **Fix.** A preparation names its project, and its rows have that label. Those outside any project keep their labels.
- **Cost.** The series of a project's preparation gain a label, and so begin anew in Prometheus.
- **Test.** `PreparingLimitsTest.oneNightOfTwoProjectsHasTwoRowsOfMetrics`.

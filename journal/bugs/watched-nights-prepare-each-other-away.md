# Two watched nights prepared each other away

- **Found by** an independent tester (a model), on 0.18.0.
- **How it showed.** Each night's rows took two thirds of `RECKON_WORK_GIB`. The leader deleted the oldest every minute, and the watchers stored them again, without end.
- **Cause.** A pass held only its own night's rows against the bound.
- **Fix.** `SharedRoom` counts the rows of every night that has had a pass within the last hour. The later night gets what is left, and reports the rest as `files_without_room`. Rows that two pipelines share count once, and a changed pipeline replaces the one before. Counting the whole shelf would have let yesterday's rows keep tonight's out.
- **Cost.** The count is in the leader's memory. After a change of leader, or if the first night had been regrouped before the second came, some rows may be pushed out and prepared once more.
- **Test.** `PreparingLimitsTest.nightsThatArePreparedTogetherKeepToTheBound`, and `SharedRoomTest`.

# One machine's mount, copy or disk failed the run

- **Found by** an independent tester (a model), in three forms.
- **How it showed.** A worker without the input's mount failed every run at once. A lost copy on a machine of five workers, or a full disk under eight, failed a task five times while another machine was sound.
- **Cause.** A missing file was bad data unless it had several holders. A failure barred one worker and not its machine, and each counted towards the task's five.
- **Fix.** A missing or forbidden file is the new kind `UNREADABLE`. It and a full disk do not count against the task the first time on each worker. After any failure the task goes to another machine if one is left.
- **Test.** `UnfitMachinesTest`

A file that is really deleted is now looked for on every worker before the run fails, which takes seconds. Other errors of reading still count: an outage of S3 would otherwise be waited out on each of 500 workers in turn.

# The repeat of a refused `retire` deleted a run that was published since

- **Found by** an independent tester (a model).
- **How it showed.** A job asked to retire a key that had no run, and to forget its claims, and did not hear the refusals. The night was published. Over 30 s later the repeats, with the same tickets, deleted its files and claims, and the next night billed its rows again.
- **Cause.** `RecordedAnswers` recorded only successes, and `retire`, `void` and `revoke` did not use it at all. A refusal lived for 30 s in one leader's memory.
- **Fix.** `RecordedAnswers.once` records every final answer before it is given: a success, a refusal with its kind, or a 404. Those three routes use it. An answer that asks for a repeat, such as an outage or the need for a recovery, is not recorded.
- **What lost, on paper.** Recording the id of the run that a retirement first meets adds nothing: a try that recorded no answer has given none, so its repeat is only a late request.
- **Cost.** Those requests take up to two more entries in the ledger. A client that has removed the cause of a refusal needs a new ticket, as the commands always had. No format changes.
- **Tests.** `RepeatedRequestsTest.aRepeatOfARefusalLeavesALaterRunAlone`.

# One listing for a run

**Problem.** Each source and each planning listed the input anew. So [two sources could see different files](bugs/file-arriving-during-admission.md), and
[a late file had a say in a queued run](bugs/late-file-retypes-a-queued-run.md).

| Option | Verdict |
|---|---|
| List the whole input once, and match every glob against that | It lists seven years to read one day, and sources whose paths come from SQL are known only while binding. Not built. |
| Refuse a run whose sources disagree | It is safe, but it refuses sound nights in a folder that receives files all day. Not built. |
| The first search that covers a path settles it | Chosen. Searches still run side by side. Only one that has met other files is repeated, kept to the settled paths. |

A file that changes or goes between two searches refuses the run. A later planning is kept to the pinned paths by the same means, `SurveyRequest.only`.
Dropping late files after their survey was not enough, since by then they had voted on the types.

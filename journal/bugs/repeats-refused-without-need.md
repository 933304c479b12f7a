# Requests that were safe got the wrong answer

**Found by** an independent tester (a model), as leads.

| How it showed | Cause and fix | Test |
|---|---|---|
| A repeat of `series start` was refused. | The series existed. One that stands at that very number is now accepted. | `LedgerStateTest.seriesStartsOnceAndNotWhileARunIsNumbering` |
| `GET /v1/runs/A?id=` gave the run of another key. | The key was not compared. It is 404 now. | `AdmissionTest.whatAClientWasToldOutlastsTheLeaderAndTheWarehouse` |
| A NUL in `input` gave 500. | It reached the file system's API. The request is refused first. | The same |
| While the token was being changed, one coordinator's 401 ended `run` with exit 2. | The client took the first 401 for all. It asks the others, and once any has accepted it, the outcome is at worst unknown. | `ChangingTokenTest` |

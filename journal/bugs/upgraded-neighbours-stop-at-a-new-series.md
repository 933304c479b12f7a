# Upgraded neighbours stopped each other at their next series

- **Found by** an independent tester (a model).
- **How it showed.** Two pipelines that took turns under 0.12.0 went on after the upgrade, until one was refused on New Year's night.
- **Cause.** The neighbour's passed runs were compared with tonight's series, so they seemed to have had one of their own.
- **Fix.** They are also compared with the night that passed them.
- **Test.** `IndexRulesTest.upgradedNeighboursBeginANewSeriesTogether`
- **Wrong guesses.** Ignoring the series of any run with its own index is simpler. But it would pass a return to a former index that had another series.

# Tests of the ledger failed by chance when run side by side

- **Found by** a developer (a model), in CI.
- **How it showed.** A member of `DamagedFolderTest` could not start: Ratis's `StateMachineMetrics` had no registry.
- **Cause.** Ratis keeps one table of metrics for a process, by group and member id. Tests that ran side by side used the same ids, so one cluster's stop could take away what another's start had just asked for. That comes from the trace, and was not forced. A real process has one member.
- **Fix.** Tests with members in their own process run in turn. Their steps and limits are unchanged.
- **Test.** None of its own.

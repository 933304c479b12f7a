# Numbers repeated after a series had moved between two projects

- **Found by** an independent tester (a model).
- **How it showed.** `beta/FEES` was started where `acme/FEES` stood. A correction in `acme` then drew the numbers of `beta`'s first night.
- **Cause.** Series are compared only across the border between a project and the outside.
- **Fix.** `series start` is refused if another project's series of that name has runs, and stands at exactly that number. The operator sends the old one far ahead, or calls the new one separate.
- **What lost, on paper.** To compare projects when they draw would let one tenant hold up another, and tell it of the other's numbers. With hundreds of tenants, some night has ended at almost any small number, so only where a series stands now is a sign of a move.
- **What remains.** A project's own token is not checked, since it must not learn of another project. A move to any other number looks like a tenant that comes from an older system.
- **Tests.** `ProjectLimitsTest.projectsDoNotRepeatOrHoldUpOthersNumbers`, and `ProjectRulesTest.aProjectIsToldOnlyOfTheSeriesOutsideThatItContinues`.

# `to_json` of a TIMESTAMPTZ named another day than DuckDB 1.5

- **Found by** a review (a model) of the listed differences.
- **How it showed.** In Berlin, `2027-01-04 23:30:00+00` was written as `2027-01-05 00:30:00+01`.
- **Cause.** DuckDB 2.0 writes JSON in the session's zone, and has no switch.
- **Fix.** Outside UTC, `JsonInstants` passes each argument of a JSON function or cast through `replace_type`, from TIMESTAMPTZ to BLOB. DuckDB has no such cast, so `InstantsToBytes` can supply one that writes UTC. A cast reaches any depth.
- **What lost.** A cast to JSON can be registered, but DuckDB goes on using its own. VARIANT writes UTC, but its statement would run on one worker and could draw no numbers.
- **Cost.** A cast to JSON that is implicit or inside another type is refused. So is a map with such keys beside other instants, since both releases write keys in the run's zone. `ts::BLOB` no longer fails.
- **Test.** `JsonInstantsTest`, with the texts of 1.5.1.

"""Times the settlement while a worker is killed and replaced every tenth of a calm run's time.

The calm time is the median of three runs on a cluster that two runs have warmed. The runs with
kills follow one another, so ever more of their workers are cold. Their outputs are compared with
the reference. The arguments after `--` go to `reckon run`.
"""

import statistics

from edge_modes import fresh_cluster, shared_options

NEVER_SECONDS = 1e6


def main() -> None:
    options = shared_options(__doc__, workers=32).parse_args()
    with fresh_cluster(options) as cluster:
        cluster.checks_calm_runs = False
        cluster.start_missing()
        calm = [cluster.settle("auto", lambda _: NEVER_SECONDS, 0)[0]["seconds"] for _ in range(5)]
        usual = statistics.median(calm[2:])
        print("calm:", *(f"{seconds:.1f}" for seconds in calm), "s", flush=True)
        for round_ in range(options.rounds):
            cluster.start_missing()
            run, kills = cluster.settle("auto", lambda _: usual / 10, round_)
            print(
                f"{kills} kills: {run['seconds']:.1f} s, {run['seconds'] / usual:.2f} times calm,",
                f"{run['redone_seconds']:.0f} of {run['task_seconds']:.0f} task seconds redone",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""A package, so that mypy can tell this run.py from that of tpch/."""

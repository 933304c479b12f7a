"""Writes what DuckDB 1.5.1 gives for its numeric, date and text functions, as lines of JSON.

The first line lists the statements that make the samples. Each other has a formula, its query,
and the arguments, result and type of each row.
"""

import itertools
import json
import re
import resource
import sys
from collections.abc import Iterator
from pathlib import Path

import duckdb

Formula = tuple[str, tuple[str, ...]]

MOMENTS = (
    "2027-12-31 23:59:59.999999|2027-03-28 02:30:00|2027-10-31 02:30:00|"
    "2024-02-29 12:00:00.5|1969-12-31 23:59:59.9995"
    "|2027-01-31 00:00:00|2021-01-03 00:00:00.0005|1900-01-01 00:00:00|"
    "2000-01-01 00:00:00|infinity|-infinity"
)
FRACTIONS = "0|1|-1|0.5|-0.5|1.5|2.5|-2.5|1.005|85.975|-85.975|99.995|0.001|1234.565|-4|10"
REALS = FRACTIONS + "|-0.0|0.49999999999999994|1e-30|1e30|nan|inf|-inf"
SMALL = "0|1|-1|2|-2|3|5|7|12|13|-15|25|31|60|100"
PARTS = (
    "year month day decade century millennium quarter week yearweek isoyear dow isodow "
    "doy hour minute second millisecond microsecond"
    " epoch era julian timezone"
)

# Few enough to be combined with each other.
BOUNDS = {
    "BOOLEAN": "true|false",
    "TINYINT": "0|1|-1|5|-15|125|127|-128",
    "SMALLINT": "0|1|-1|5|-15|32767|-32768",
    "INTEGER": SMALL + "|2027|2147483647|-2147483648",
    "BIGINT": SMALL + "|2027|1798761599999|9223372036854775807|-9223372036854775808",
    "UBIGINT": "0|1|5|15|18446744073709551615",
    "HUGEINT": "0|1|-1|5|-15|170141183460469231731687303715884105727",
    "FLOAT": REALS,
    "DOUBLE": REALS + "|1.7e308|4503599627370497",
    "DECIMAL(9,3)": FRACTIONS + "|999999.999",
    "DECIMAL(30,3)": FRACTIONS + "|999999999999999999999999999.999",
    "DATE": (
        "2027-01-31|2027-03-28|2024-02-29|2027-12-31|2021-01-03|1969-12-31|2000-01-01|"
        "1582-10-10|0001-01-01|9999-12-31|infinity|-infinity"
    ),
    "TIME": "00:00:00|12:30:15.5|23:59:59.999999|24:00:00",
    "TIMESTAMP": MOMENTS + "|9999-12-31 23:59:59",
    "TIMESTAMP WITH TIME ZONE": MOMENTS + "|9999-12-31 23:59:59",
    "TIMESTAMP_S": (
        "2027-12-31 23:59:59|1969-12-31 23:59:59|2027-03-28 02:30:00|9999-12-31 00:00:00"
    ),
    "TIMESTAMP_MS": (
        "2027-12-31 23:59:59.999|1969-12-31 23:59:59.5|2027-03-28 02:30:00|9999-12-31 00:00:00"
    ),
    "TIMESTAMP_NS": (
        "2027-12-31 23:59:59|1969-12-31 23:59:59.25|2027-03-28 02:30:00|2262-01-01 00:00:00"
    ),
    "INTERVAL": (
        "0 days|1 day|24 hours|1 month|-1 month|30 days|7 days|90 minutes|1 year|"
        "-1.9995 seconds|14 months 3 days 04:05:06"
    ),
    "VARCHAR": (
        "|a|b|ab|abcabc| a b |Ärger ß|İı|é😀|%|_|?|??|*|a%|year|epoch|\\|,|a,b,,c|12|-1.50|"
        "a/b.c|.|(a)(b)?|'"
    ),
}
TIES = (
    "SELECT (range - 1000) * 19 / 2000 FROM range(4000) UNION ALL SELECT range / 200 "
    "FROM range(40000, 42000)"
)
HOURS = (
    "FROM range(TIMESTAMP '2026-12-20', TIMESTAMP '2028-03-05', INTERVAL '7 hours 30 "
    "minutes 0.0005 seconds')"
)
# What a formula with one column gets besides.
MANY = {
    "FLOAT": TIES,
    "DOUBLE": TIES,
    "DECIMAL(9,3)": "SELECT range * 0.005 FROM range(-1000, 1000)",
    "DECIMAL(30,3)": (
        "SELECT range * unnest([0.005, 987654321987654321.123]) FROM range(-1000, 1000)"
    ),
    "INTEGER": "FROM range(-300, 300)",
    "BIGINT": "FROM range(-3000, 3000, 5)",
    "DATE": "FROM range(DATE '2026-12-01', DATE '2029-01-10', INTERVAL 1 DAY)",
    "TIMESTAMP": HOURS,
    "TIMESTAMP WITH TIME ZONE": HOURS,
    "VARCHAR": "SELECT unnest(['1.005', '2.5', '-2.5', '1e3', '1_000', ' 7 ', '+7', '0x1F', '1,5', "
    "'.5', '5.', 'nan', 'yes', 't', '2027-02-29',"
    " '2027-1-4', '2027/01/04', '2027-01-04T10:00:00', '2027-01-04 24:00:00', '10:00', "
    "'25:00:00', '1.5 days', '1 month ago', 'P1D'])",
}

NOT_FUNCTIONS_OF_VALUES = re.compile(
    r"_.*|(pg|has|st|duckdb|icu|variant|enum|current|in_search|parse_duckdb)_.*|(json|"
    r"from_json|get).*|.*val|.*_description"
    r"|error|setseed|sleep_ms|write_log|stats|alias|vector_type|ago|format_(pg_)?type|"
    r"make_type|create_sort_key|.*(list|array|map|struct).*"
)
# The size of their results grows with an argument.
GROWING = {
    "repeat",
    "lpad",
    "rpad",
    "range",
    "generate_series",
    "bar",
    "bitstring",
    "equi_width_bins",
    "to_base",
}
DECIMALS = ["DECIMAL(9,3)", "DECIMAL(30,3)"]
NUMBERS = ["INTEGER", "BIGINT", "HUGEINT", "FLOAT", "DOUBLE", *DECIMALS]
AGGREGATES = ["sum", "avg", "min", "max", "product", "stddev", "var_pop", "sem"]
UNTYPED = ["INTEGER", "DOUBLE", "DECIMAL(9,3)", "VARCHAR", "DATE", "TIMESTAMP"]


def samples() -> Iterator[str]:
    yield "SET TimeZone = 'Europe/Berlin'"
    for kind, values in BOUNDS.items():
        texts = values.replace("'", "''")
        value = f"unnest(string_split('{texts}', '|') || [NULL])"
        yield f'CREATE TABLE "few {kind}" AS SELECT {value}::{kind} AS v'
        more = f" UNION ALL SELECT v::{kind} FROM ({MANY[kind]}) t(v)" if kind in MANY else ""
        yield f'CREATE TABLE "many {kind}" AS FROM "few {kind}"{more}'


def catalogued(database: duckdb.DuckDBPyConnection) -> Iterator[Formula]:
    listed = (
        "SELECT function_name, parameter_types, varargs FROM duckdb_functions() WHERE "
        "function_type IN ('scalar', 'macro') ORDER BY ALL"
    )
    for name, fixed, more in database.sql(listed).fetchall():
        declared = fixed + [more] * bool(more)
        if (
            NOT_FUNCTIONS_OF_VALUES.fullmatch(name)
            or name in GROWING
            or not 0 < len(declared) < 4
            or (name, len(declared)) == ("age", 1)
        ):
            continue
        for decimal, untyped in itertools.product(DECIMALS, UNTYPED):
            kinds = tuple(
                {"DECIMAL": decimal, "ANY": untyped, None: untyped}.get(kind, str(kind))
                for kind in declared
            )
            if all(kind in BOUNDS for kind in kinds):
                yield f'"{name}"({", ".join("abc"[: len(kinds)])})', kinds


def with_constants() -> Iterator[Formula]:
    moments = [kind for kind in BOUNDS if kind.startswith(("DATE", "TIMESTAMP"))]
    for kind, target in itertools.product(BOUNDS, [*BOUNDS, "DECIMAL(12,2)"]):
        yield f"CAST(a AS {target})", (kind,)
    for name, kind in itertools.product(
        ["round", "round_even", "trunc"], ["FLOAT", "DOUBLE", "INTEGER", "BIGINT", *DECIMALS]
    ):
        yield from (
            (f"{name}(a, {digits})", (kind,))
            for digits in (-400, -2, -1, 0, 1, 2, 3, 4, 15, 22, 400)
        )
    for kind in ["DOUBLE", *DECIMALS]:
        yield from (
            (formula, (kind,))
            for formula in (
                "printf('%.2f', a)",
                "format('{:,.2f}', a)",
                "round(a * 19 / 100, 2)",
                "a / 7.3e0",
            )
        )
    for sign, kinds in itertools.product(
        ["+", "-", "*", "/", "//", "%", "=", "<"], itertools.product(NUMBERS, NUMBERS)
    ):
        yield f"a {sign} b", kinds
    for name, kind in itertools.product(AGGREGATES, [*NUMBERS, *moments, "TIME", "INTERVAL"]):
        yield f"list_aggregate([a, b], '{name}')", (kind, kind)
    for kind in moments:
        for part in PARTS.split():
            yield from ((f"{name}('{part}', a)", (kind,)) for name in ("date_part", "date_trunc"))
            yield from (
                (f"{name}('{part}', a, b)", (kind, kind)) for name in ("date_diff", "date_sub")
            )
        yield from ((f"strftime(a, '%{code}')", (kind,)) for code in "aAbBcdfgGHIjmMnpSuUVwWxXyYzZ")
        yield from (
            (f"time_bucket(INTERVAL '{width}', a)", (kind,))
            for width in ("15 minutes", "1 day", "1 week", "3 months")
        )
        yield from (
            (f'"{name}"(a)', (kind,))
            for name in ("epoch", "epoch_ms", "epoch_us", "epoch_ns", "last_day", "year", "dayname")
        )
        yield from ((f'"{sign}"(a, b)', (kind, "INTERVAL")) for sign in ("+", "-", "date_add"))
        for other in moments:
            yield from (
                (formula, (kind, other)) for formula in ("a < b", "a - b", "greatest(a, b)")
            )
    for part in PARTS.split():
        yield f"date_part('{part}', a)", ("INTERVAL",)
    for pattern in ("%d.%m.%Y", "%y%m%d %I:%M %p", "%Y-%j", "%G-%V-%u", "%Y-%m-%d %H:%M:%S.%f%z"):
        yield f"strptime(strftime(a, '{pattern}'), '{pattern}')", ("TIMESTAMP",)
    for count in (-1, 0, 1, 5):
        yield f"repeat(a, {count})", ("VARCHAR",)
        yield f"to_base(a, 16, {count})", ("BIGINT",)
        yield from ((f"{name}(a, {count}, b)", ("VARCHAR", "VARCHAR")) for name in ("lpad", "rpad"))
        yield f"regexp_extract(a, '(a)(b)?', {count})", ("VARCHAR",)
    yield "regexp_replace(a, b, '<\\0>', 'g')", ("VARCHAR", "VARCHAR")
    yield from ((f"a {test} b", ("VARCHAR", "VARCHAR")) for test in ("SIMILAR TO", "~", "!~", "<"))
    yield from (
        (f"a {test} b || '%' ESCAPE 'a'", ("VARCHAR", "VARCHAR"))
        for test in ("LIKE", "NOT LIKE", "ILIKE", "NOT ILIKE")
    )
    yield "date_part(if(a, 'second', 'year'), b)", ("BOOLEAN", "TIMESTAMP")
    yield "make_timestamp(2027, 12, 31, 23, 59, a)", ("DOUBLE",)


def query(formula: str, kinds: tuple[str, ...]) -> str:
    names = "abc"[: len(kinds)]
    size = "many" if len(kinds) == 1 else "few"
    tables = ", ".join(
        f'(SELECT rowid AS {name}_at, v AS {name} FROM "{size} {kind}")'
        for name, kind in zip(names, kinds, strict=True)
    )
    arguments = ", ".join(f"coalesce({name}::VARCHAR, 'NULL')" for name in names)
    # A coalesce inside the TRY would crash this release.
    result = f"coalesce(TRY(concat('', '=' || CAST({formula} AS VARCHAR))), 'error')"
    columns = f"concat_ws(' | ', {arguments}), {result}, typeof({formula})"
    order = ", ".join(name + "_at" for name in names)
    return f"SELECT {columns} FROM {tables} ORDER BY {order}"


def connect() -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(
        config={"threads": 1, "memory_limit": "512MB", "autoinstall_known_extensions": False}
    )
    for statement in samples():
        database.execute(statement)
    return database


def main() -> None:
    assert duckdb.__version__ == "1.5.1"
    # The module's own database has a thread for each core, whose stacks would count below.
    duckdb.execute("SET threads = 1")
    # DuckDB's own limit does not cover the texts that a function builds.
    resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    database = connect()
    with Path(sys.argv[1]).open("w", encoding="utf-8") as out:
        print(json.dumps(list(samples())), file=out)
        for formula, kinds in dict.fromkeys([*catalogued(database), *with_constants()]):
            sql = query(formula, kinds)
            try:
                rows = database.execute(sql).fetchall()
            except duckdb.BinderException:
                continue  # This release has no such formula.
            except (duckdb.Error, UnicodeDecodeError):
                # TRY lets some errors pass, and an internal one ends the database.
                database = connect()
                continue
            name = (
                formula.replace('"', "")
                + " of "
                + ", ".join(kinds).replace(" WITH TIME ZONE", "TZ")
            )
            print(json.dumps({"formula": name, "query": sql, "rows": rows}), file=out)


main()

#!/usr/bin/env python3
"""Time the settlement pipeline, ported by hand to Polars, in one process.

Money is exact: decimals are handled as scaled integers. Numbers in brackets are the SQL's steps.
"""

import datetime as dt
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import polars as pl
import timing
from polars import DataFrame, Expr, LazyFrame, col, lit, when

LANE = ["service", "origin_zone", "dest_zone"]
LINE = ["customer_id", "carrier_id", "shipment_id", "leg", "event_time"]
PAYING = ~col("on_hold").fill_null(True)
PUNCTUAL_CARRIER = col("punctuality_rank") <= 100


def units(column: str) -> Expr:
    return col(column).to_physical().cast(pl.Int64)


def money(cents: Expr, precision: int = 18) -> Expr:
    return (cents.cast(pl.Decimal(30, 2)) / 100).cast(pl.Decimal(precision, 2))


def rounded(value: Expr, unit: int) -> Expr:
    return value.sign() * ((value.abs() + unit // 2) // unit)


def row_number() -> Expr:
    return pl.int_range(1, pl.len() + 1, dtype=pl.Int64)


def rank(value: Expr, method: Literal["min", "dense"] = "min") -> Expr:
    return value.rank(method, descending=True).cast(pl.Int64)


def count() -> Expr:
    return pl.len().cast(pl.Int64)


def first(rows: DataFrame, key: list[str], descending: dict[str, bool]) -> DataFrame:
    ordered = rows.sort(list(descending), descending=list(descending.values()))
    return ordered.unique(key, keep="first")


def billable(events: DataFrame, event_type: str) -> DataFrame:
    return events.filter(PAYING & (col("event_type") == event_type))


def read_customers() -> DataFrame:
    """[2]"""
    newest = {"updated_at": True, "on_hold": True, "vat_rate": False}
    customers = first(pl.read_parquet("customers/*.parquet"), ["customer_id"], newest)
    return customers.with_columns(units("vat_rate"))


def read_rates(day: dt.date) -> DataFrame:
    """[3]"""
    valid = pl.read_parquet("rates/*.parquet").filter(col("valid_from") <= day)
    rates = first(valid, LANE, {"valid_from": True, "base_fee": False, "per_kg": False})
    return rates.select(*LANE, units("base_fee"), units("per_kg"))


def read_events(day: dt.date, customers: DataFrame) -> tuple[DataFrame, DataFrame]:
    """[1] The day's events: those that are alone of their shipment and type, and the others."""
    scanned = (
        pl.scan_parquet("events/*.parquet")
        .filter(col("event_type").is_in(["DELIVERED", "SURCHARGE", "DAMAGE_CLAIM"]))
        .select(
            *("shipment_id", "event_type", "leg", "depot_id", "customer_id", "carrier_id", *LANE),
            *(units("weight_kg"), units("amount")),
            *("event_time", "revision", "received_at", "event_id"),
            punctual=col("event_time") <= col("promised_by"),
            counts=(col("status") == "OK") & (col("event_time").dt.date() == day),
        )
        .collect(engine="streaming")
    )

    def todays(events: LazyFrame) -> DataFrame:
        return (
            events.filter("counts")
            .drop("revision", "received_at", "event_id", "counts")
            .join(customers.lazy().select("customer_id", "on_hold"), on="customer_id", how="left")
            .collect(engine="streaming")
        )

    # Only shipments with two events of a type are sorted. A hash collision only adds to them.
    contested = scanned.select("shipment_id", "event_type").hash_rows().is_duplicated()
    newest = {"revision": True, "received_at": True, "event_id": False}
    others = todays(
        first(scanned.filter(contested), ["shipment_id", "event_type", "leg"], newest).lazy()
    )
    return todays(scanned.lazy().filter(~contested)), others


def rank_carriers(deliveries: DataFrame) -> DataFrame:
    """[6] and [7]"""
    return (
        deliveries.lazy()
        .group_by("carrier_id")
        .agg(col("weight_kg").sum(), shipments=count(), on_time=col("punctual").sum())
        .with_columns(
            punctuality_rank=rank(col("on_time") / col("shipments")),
            volume_rank=rank(col("weight_kg"), "dense"),
        )
        .collect(engine="streaming")
    )


def customer_tiers(deliveries: DataFrame) -> DataFrame:
    """[8] The percentage of the price that each customer pays."""
    customers = (
        deliveries.lazy()
        .group_by("customer_id")
        .agg(col("weight_kg").sum())
        .sort(["weight_kg", "customer_id"], descending=[True, False])
        .collect(engine="streaming")
    )
    size, larger = divmod(len(customers), 100)

    def within(percentile: int) -> Expr:
        return row_number() <= percentile * size + min(percentile, larger)

    tier = when(within(1)).then(90).when(within(10)).then(95).otherwise(100)
    return customers.select("customer_id", tier=tier)


def price(deliveries: DataFrame, rates: DataFrame, carriers: DataFrame) -> DataFrame:
    bonuses = carriers.lazy().select(
        "carrier_id", bonus=when(PUNCTUAL_CARRIER).then(102).otherwise(100)
    )
    fee = col("base_fee") * 10**5 + col("per_kg") * col("weight_kg")
    return (
        deliveries.lazy()
        .join(rates.lazy(), on=LANE, how="left")
        .join(customer_tiers(deliveries).lazy(), on="customer_id")
        .join(bonuses, on="carrier_id")
        .select(
            *LINE, surcharge=lit(False), amount=rounded(fee * col("tier") * col("bonus"), 10**9)
        )
        .collect(engine="streaming")
    )


def suspense(events: DataFrame, priced: DataFrame) -> DataFrame:
    reason = when("on_hold").then(lit("ON_HOLD")).otherwise(lit("UNKNOWN_CUSTOMER"))
    unpaid = events.filter(~PAYING).select(
        "shipment_id", "event_type", "leg", "customer_id", reason=reason
    )
    delivered = lit("DELIVERED").alias("event_type")
    unpriced = priced.filter(col("amount").is_null()).select(
        "shipment_id", delivered, "leg", "customer_id", reason=lit("NO_RATE")
    )
    return pl.concat([unpaid, unpriced])


def documents(rows: DataFrame, customers: DataFrame, counted_as: str) -> DataFrame:
    """One for each customer, numbered within its entity."""
    return (
        rows.lazy()
        .group_by("customer_id")
        .agg(count().alias(counted_as), col("amount").sum())
        .join(customers.lazy(), on="customer_id")
        .sort("customer_id")
        .collect(engine="streaming")
        .with_columns(no=row_number().over("entity"))
    )


def invoice_lines(charges: DataFrame, invoices: DataFrame) -> DataFrame:
    start = col("line_count").cum_sum() - col("line_count")
    starts = invoices.lazy().select("customer_id", "entity", invoice_no="no", start=start)
    return (
        charges.drop("carrier_id")
        .sort("customer_id", "event_time", "shipment_id", "surcharge", "leg")
        .with_columns(n=row_number())
        .lazy()
        .join(starts, on="customer_id")
        .select(
            "entity",
            "invoice_no",
            (col("n") - col("start")).alias("line_no"),
            "shipment_id",
            when("surcharge").then(lit("SURCHARGE")).otherwise(lit("FREIGHT")).alias("kind"),
            "event_time",
            money(col("amount"), 12),
        )
        .collect(engine="streaming")
    )


def carrier_statements(freight: DataFrame, carriers: DataFrame) -> DataFrame:
    share = when(PUNCTUAL_CARRIER).then(72).otherwise(70)
    return (
        freight.group_by("carrier_id")
        .agg(col("amount").sum())
        .join(carriers, on="carrier_id")
        .sort("volume_rank", "carrier_id")
        .with_columns(statement_no=row_number(), payout=rounded(col("amount") * share, 100))
    )


def journal(invoices: DataFrame, notes: DataFrame, statements: DataFrame) -> DataFrame:
    gross = col("amount") + col("vat")
    entries = [
        invoices.select(series="INV-" + col("entity"), document_no="no", amount=gross),
        notes.select(series="CRN-" + col("entity"), document_no="no", amount=-col("amount")),
        statements.select(series=lit("STM"), document_no="statement_no", amount=-col("payout")),
    ]
    return (
        pl.concat(entries)
        .sort("series", "document_no")
        .select(row_number().alias("entry_no"), "series", "document_no", money(col("amount")))
    )


def tables(day: dt.date) -> Iterator[tuple[str, DataFrame]]:
    customers, rates = read_customers(), read_rates(day)
    alone, others = read_events(day, customers)

    def one_a_shipment(event_type: str, descending: dict[str, bool]) -> DataFrame:
        """[4] and [5]"""
        chosen = first(billable(others, event_type), ["shipment_id"], descending)
        return pl.concat([billable(alone, event_type), chosen])

    deliveries = one_a_shipment("DELIVERED", {"leg": True})
    claims = one_a_shipment("DAMAGE_CLAIM", {"event_time": False, "leg": False})
    events = pl.concat([alone, others])
    carriers = rank_carriers(deliveries)
    depots = claims.group_by("depot_id").agg(claims=count(), claimed=col("amount").sum())
    scorecard = depots.with_columns(money(col("claimed")), damage_rank=rank(col("claimed")))
    yield "depot_scorecard", scorecard

    priced = price(deliveries, rates, carriers)
    freight = priced.filter(col("amount").is_not_null())
    surcharges = billable(events, "SURCHARGE").select(*LINE, lit(True).alias("surcharge"), "amount")
    charges = pl.concat([freight, surcharges])
    yield "suspense", suspense(events, priced)

    vat = rounded(col("amount") * col("vat_rate"), 1000)
    invoices = documents(charges, customers, "line_count").with_columns(vat=vat)
    heading = ("entity", col("no").alias("invoice_no"), "customer_id", "name", "line_count")
    yield "invoices", invoices.select(*heading, net=money(col("amount")), vat=money(col("vat")))
    yield "invoice_lines", invoice_lines(charges, invoices)

    notes = documents(claims, customers, "claims")
    note = ("entity", col("no").alias("credit_note_no"), "customer_id", "claims")
    yield "credit_notes", notes.select(*note, money(col("amount")))

    statements = carrier_statements(freight, carriers)
    statement = ("statement_no", "carrier_id", "shipments", "punctuality_rank", "volume_rank")
    yield "carrier_statements", statements.select(*statement, money(col("payout")))
    yield "journal", journal(invoices, notes, statements)


def run(out: Path, day: str) -> None:
    for name, rows in tables(dt.date.fromisoformat(day)):
        (out / name).mkdir(parents=True)
        rows.write_parquet(out / name / "rows.parquet", compression="snappy")


if __name__ == "__main__":
    timing.main(run, __doc__)

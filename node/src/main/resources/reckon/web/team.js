// What a team asks of a run: its failing checks, its differences and its record. And who holds a token.

/** @import { Comparison, Fetched, Run, RunRecord, Token } from "./api" */
import { badge, facts, faint, html, runLink, section, table } from "./dom.js";
import { bytes, count, some, time } from "./format.js";

const REPORT =
  /The check (?:(\w+) )?at line (\d+) found (\d+) rows?(?::|, such as) (.*?)(?=\. The (?:check (?:\w+ )?at line \d+ found|later checks)|$)/gs;
const MOST_UNFOLDED = 12;
const COUNTS = /\d+ checks found rows: ([^.]*)/;

/** A long error is cut, but it begins with the counts of all checks. @param {Run} run */
export function failingChecks({ error = "" }) {
  const reports = [...error.matchAll(REPORT)].map(([, name, line, rows, examples]) => ({ name, line, rows, examples }));
  const counted = [...(error.match(COUNTS)?.[1] ?? "").matchAll(/(\d+) (?:in (\w+) )?at line (\d+)/g)];
  return [
    ...reports,
    ...counted.slice(reports.length).map(([, rows, name, line]) => ({ name, line, rows, examples: "" })),
  ];
}

/** The error, with its checks only counted. @param {Run} run */
export function cause(run) {
  const failing = failingChecks(run).length;
  return failing
    ? `${some(failing, "check")} found rows. ${run.error?.match(/The later checks.*/s)?.[0] ?? ""}`
    : run.error;
}

/** @param {Run} run */
export function checks(run) {
  const failing = failingChecks(run);
  if (failing.length === 0) return "";
  return section(
    "Failing checks",
    table(failing, {
      Check: ({ name }) => name ?? "",
      Line: ({ line }) => line,
      Rows: ({ rows }) => count(Number(rows)),
      "Such as": ({ examples }) => html("code", {}, examples),
    }),
    run.findings ? html("p", {}, "Their rows are kept in ", runLink(run.findings)) : "",
  );
}

/** @param {Comparison["tables"][number]} found */
function comparedTable(found) {
  const counts =
    found.rows_before === undefined || found.rows_after === undefined
      ? `${found.rows_after === undefined ? "gone" : "new"}, with ${some(found.added + found.removed, "row")}`
      : `${some(found.rows_after - found.added, "row")} alike, ${count(found.removed)} removed, ${count(found.added)} added`;
  const cells = (/** @type {"th" | "td"} */ tag, /** @type {(string | null)[]} */ texts) =>
    texts.map((text) => html(tag, text === null ? { class: "faint" } : {}, text ?? "NULL"));
  const rows = found.rows.map(({ difference, values }) =>
    html(
      "tr",
      { class: difference < 0 ? "removed" : "added" },
      ...cells("td", [`${difference < 0 ? "" : "+"}${difference}`, ...values]),
    ),
  );
  return html(
    "div",
    {},
    html(
      "p",
      {},
      html("strong", {}, found.table),
      `: ${counts}`,
      found.left_out.length ? html("span", { class: "faint" }, `, without ${found.left_out.join(", ")}`) : "",
    ),
    ...found.changed_columns.map(({ column, before, after }) =>
      html("p", {}, `The column ${column} was ${before ?? "absent"}, and is ${after ?? "absent"}.`),
    ),
    rows.length ? html("table", {}, html("tr", {}, ...cells("th", ["", ...found.columns])), ...rows) : "",
  );
}

/** @type {(run: Run, listing: Fetched<{ comparisons: Comparison[] }>) => HTMLElement[]} */
export function differences(run, listing) {
  if (typeof listing === "string") return [section("Differences", faint(listing))];
  if (!listing?.comparisons.length)
    return run.replaces && run.output
      ? [section("Differences", faint(`They are shown here for a day after: reckon diff ${run.key}`))]
      : [];
  return listing.comparisons.map((found) =>
    section(
      html(
        "span",
        {},
        runLink(found.after),
        found.equal ? " has the same rows as " : " differs from ",
        runLink(found.before),
      ),
      found.notice ? faint(found.notice) : "",
      ...found.changed_series.map(({ series, before, after }) =>
        warning(`The count of numbers from the series ${series} was ${count(before)}, and is ${count(after)}.`),
      ),
      ...found.tables.map(comparedTable),
      found.equal ? "" : faint(`All rows that differ are in ${found.output}`),
    ),
  );
}

/** @type {(title: string, isOpen: boolean, content: Node) => HTMLElement} */
const fold = (title, isOpen, content) =>
  html("details", isOpen ? { open: "" } : {}, html("summary", {}, title), content);

/** @type {<T>(title: string, rows: T[], columns: Record<string, (row: T) => Node | string>) => HTMLElement[]} */
const part = (title, rows, columns) =>
  rows.length ? [fold(`${title} (${count(rows.length)})`, rows.length <= MOST_UNFOLDED, table(rows, columns))] : [];

/** @param {string} text */
export const warning = (text) => html("p", { class: "late" }, text);

/** @type {(run: Run, kept: Fetched<RunRecord>) => HTMLElement | string} */
export function record(run, kept) {
  if (!kept) return "";
  if (typeof kept === "string") return section("Record", faint(kept));
  return section(
    "Record",
    ...(kept.warnings ?? []).filter((text) => !run.warnings?.includes(text)).map(warning),
    facts({
      Submitted: time(kept.submitted),
      By: kept.submitted_by,
      Release: kept.release,
      "Time zone": kept.time_zone,
      Replaces: kept.replaces && runLink(kept.replaces),
      "Guards set aside": kept.overrides?.join(", "),
      "Not recorded": kept.not_recorded.join(", "),
    }),
    ...part("Variables", Object.entries(kept.variables ?? {}), { Name: ([name]) => name, Value: ([, value]) => value }),
    ...part("Tables", Object.entries(kept.tables ?? {}), { Table: ([name]) => name, Rows: ([, rows]) => count(rows) }),
    ...part(kept.trial ? "Numbers, which are not real" : "Numbers", Object.entries(kept.series), {
      Series: ([name]) => name,
      Numbers: ([, { first, last }]) => `${count(first)} to ${count(last)}`,
    }),
    ...part("Runs that it read", kept.covers ?? [], { Key: runLink }),
    ...part("Excluded", kept.exclude ?? [], { Glob: (glob) => glob }),
    ...part("Mounts", Object.entries(kept.mounts ?? {}), { Name: ([name]) => name, Place: ([, place]) => place }),
    ...part(`Input under ${kept.input}`, kept.inputs ?? [], {
      File: ({ path }) => path,
      Size: ({ size }) => html("span", { title: some(size, "byte") }, bytes(size)),
      Version: ({ version }) => html("code", {}, version),
    }),
    kept.sql
      ? fold(`SQL of ${kept.file}`, kept.sql.split("\n").length <= MOST_UNFOLDED, html("pre", {}, kept.sql))
      : "",
  );
}

/** @type {(listing: Fetched<{ tokens: Token[] }>, shown: (text: string) => boolean) => HTMLElement} */
export const tokens = (listing, shown) =>
  section(
    "Named tokens",
    typeof listing === "string"
      ? faint(listing)
      : table(listing?.tokens.filter(({ name, role, project = "" }) => shown(`${name} ${role} ${project}`)) ?? [], {
          Name: ({ name }) => name,
          Role: ({ role }) => role,
          Project: ({ project }) => project ?? "",
          Created: ({ created }) => time(created),
          State: ({ revoked }) => badge(revoked ? "revoked" : "valid"),
        }),
  );

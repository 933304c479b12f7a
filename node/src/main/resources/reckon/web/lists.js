// The lists of runs, workers and series.

/** @import { Run, Status } from "./api" */
import { badge, html, runLink, section, table } from "./dom.js";
import { byName, bytes, count, seconds, some, time } from "./format.js";
import { cause } from "./team.js";

/** When a run is expected to end, against its deadline. @param {Run} run */
export function outlook(run) {
  if (!run.expected_finish) return run.deadline && run.state === "queued" ? `due ${time(run.deadline)}` : "";
  if (!run.deadline) return time(run.expected_finish);
  const spare = (Date.parse(run.deadline) - Date.parse(run.expected_finish)) / 1000;
  const margin = `${seconds(Math.abs(spare))} ${spare < 0 ? "after" : "before"} the deadline`;
  return html("span", { class: spare < 0 ? "late" : "up" }, `${time(run.expected_finish)}, ${margin}`);
}

/** Why a published run is no longer under published/. @param {Run} run */
export const afterlife = (run) =>
  [
    run.retired ? "Retired" : run.replaced_by && `Replaced by ${run.replaced_by}`,
    run.stale && `Stale: ${run.stale.join(", ")}`,
    run.unprotected && `Unprotected by ${run.unprotected.join(", ")}`,
  ]
    .filter(Boolean)
    .join(". ");

/** @type {Record<string, string>} */
const TRIALS = { diff: "Comparison", query: "Query", findings: "Rows of failed checks" };

/** Its key's prefix, after that of any project. @param {Run} run */
const kindOf = (run) => run.key.match(/^(?:[^/]*\/)?(\w+)-/)?.[1] ?? "";

/** @param {Run} run */
export const isComparison = (run) => run.trial && kindOf(run) === "diff";

/** The WARN checks that found rows. @param {Run} run */
function warned(run) {
  const found = Object.entries(run.warning_rows ?? {}).filter(([, rows]) => rows > 0);
  return html("span", { class: "late" }, found.map(([name, rows]) => `${name}: ${some(rows, "row")}`).join(", "));
}

/** What sets a run apart from an ordinary one. @param {Run} run */
export const terms = (run) =>
  [
    run.trial && (TRIALS[kindOf(run)] ?? "Trial: its numbers are not real"),
    run.priority !== "normal" && `${run.priority} priority`,
  ]
    .filter(Boolean)
    .join(", ");

/** @type {(status: Status, shown: (text: string) => boolean) => HTMLElement | string} */
function refusals(status, shown) {
  const refused = status.refusals.filter(({ key }) => shown(`${key} refused`)).reverse();
  if (refused.length === 0) return "";
  return section(
    "Refused submissions",
    table(refused, {
      Key: ({ key }) => key,
      Submitted: ({ submitted }) => time(submitted),
      Cause: ({ error }) => error,
    }),
  );
}

/** @type {(status: Status, shown: (text: string) => boolean) => HTMLElement | string} */
function prepared(status, shown) {
  const nights = status.prepared.filter(({ file, input }) => shown(`${file} ${input} prepared`)).reverse();
  if (nights.length === 0) return "";
  return section(
    "Prepared",
    table(nights, {
      Pipeline: ({ file }) => file,
      Input: ({ input }) => input,
      Ready: (night) => html("progress", { value: night.prepared_bytes / Math.max(1, night.bytes) }),
      Files: (night) => `${count(night.prepared_files)} of ${count(night.files)}`,
      Stored: (night) => bytes(night.stored_bytes),
      Listed: ({ listed }) => time(listed),
      Trouble: (night) => night.problems[0]?.error ?? night.waiting_for ?? night.unreadable[0]?.error ?? "",
    }),
  );
}

/** @type {Record<string, (status: Status, shown: (text: string) => boolean) => HTMLElement>} */
export const lists = {
  runs: (status, shown) =>
    html(
      "div",
      {},
      section(
        "Runs",
        table(status.runs.filter((run) => shown(`${run.key} ${run.state} ${terms(run)}`)).reverse(), {
          Key: (run) => runLink(run.key),
          State: (run) => badge(run.state),
          Kind: terms,
          Progress: (run) => html("progress", { value: run.progress }),
          Submitted: (run) => time(run.submitted),
          Time: (run) => seconds(run.seconds),
          "Expected finish": outlook,
          Warnings: warned,
          "Waiting for, or cause": (run) => cause(run) ?? run.waiting_for ?? afterlife(run),
        }),
      ),
      prepared(status, shown),
      refusals(status, shown),
    ),
  workers: (status, shown) =>
    section(
      "Workers, the lost ones first",
      table(
        status.workers
          .filter((worker) => shown(`${worker.id} ${worker.machine} ${worker.address}`))
          .sort((a, b) => Number(a.alive) - Number(b.alive) || byName(a.id, b.id)),
        {
          Worker: (worker) => worker.id,
          State: (worker) =>
            worker.waiting_for
              ? html("span", { class: "lost" }, worker.waiting_for)
              : badge(worker.alive ? "up" : "lost"),
          Machine: (worker) => worker.machine,
          Address: (worker) => worker.address,
          Slots: (worker) => count(worker.slots),
          Memory: (worker) => bytes(worker.memory_bytes),
          "Tasks in hand": (worker) => count(worker.attempts),
        },
      ),
    ),
  series: (status, shown) =>
    section(
      "Series",
      table(
        Object.entries(status.series).filter(([name]) => shown(name)),
        {
          Series: ([name]) => name,
          "Last published number": ([, last]) => count(last),
        },
      ),
    ),
};

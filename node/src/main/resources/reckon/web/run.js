// One run: where it stands, what went wrong, and its timeline and plan.

/** @import { Detail, Run } from "./api" */
import { badge, facts, faint, html, section, table } from "./dom.js";
import { bytes, count, millis, seconds, some, time } from "./format.js";
import { graph } from "./graph.js";
import { afterlife, outlook, terms } from "./lists.js";
import { cause, checks, warning } from "./team.js";
import { timeline } from "./timeline.js";

const MOST_INCIDENTS = 8;

/** @param {Run} run */
function summary(run) {
  const figures = {
    Kind: terms(run),
    Time: seconds(run.seconds),
    Expires: run.expires ? time(run.expires) : "",
    "Gave way": run.yields ? some(run.yields, "time") : "",
    "Expected finish": outlook(run),
    Input: `${some(run.input_rows, "row")}, ${some(run.input_files, "file")}`,
    Tasks: `${count(run.tasks)} in ${some(run.attempts, "attempt")}`,
    Work: seconds(run.task_seconds),
    Redone: seconds(run.redone_seconds),
    "Spent on copies": seconds(run.speculative_seconds),
    Shuffled: bytes(run.shuffled_bytes),
    Rounds: count(run.rounds),
  };
  const place = `${run.trial ? "Tried, with numbers that are not real," : "Published"} at ${run.output}`;
  const standing = cause(run) ?? (afterlife(run) || (run.output ? place : `Waiting for ${run.waiting_for}`));
  return section(
    html("span", {}, `${run.key}: `, badge(run.state), " ", html("progress", { value: run.progress })),
    html("p", { class: run.error ? "failed" : "" }, standing),
    ...(run.warnings ?? []).map(warning),
    facts(figures),
  );
}

/** @param {Detail} detail */
function incidents({ attempts }) {
  const stagesOf = (/** @type {Detail["attempts"]} */ group) => {
    const stages = [...new Set(group.map(([stage]) => stage))].sort((a, b) => a - b);
    return `${stages.length === 1 ? "stage" : "stages"} ${stages.join(", ")}`;
  };
  const byCause = Map.groupBy(
    attempts.filter(([, , , , , , state]) => state === "lost" || state === "failed"),
    (attempt) => attempt[8],
  );
  const lines = [...byCause]
    .slice(0, MOST_INCIDENTS)
    .map(
      ([cause, group]) =>
        `At ${millis(group[0][5])}, ${cause}. That ended ${some(group.length, "attempt")} of ${stagesOf(group)}.`,
    );
  if (byCause.size > MOST_INCIDENTS) lines.push(`And ${byCause.size - MOST_INCIDENTS} more like these.`);
  const redone = attempts.filter(([, , , , , , state]) => state === "redone");
  if (redone.length)
    lines.push(
      `${some(redone.length, "finished task")} of ${stagesOf(redone)} ran again, because the output was lost and still needed.`,
    );
  const copies = attempts.filter(([, , , , , , , copy]) => copy);
  const winners = copies.filter(([, , , , , , state]) => state === "finished" || state === "redone");
  if (copies.length)
    lines.push(
      `${some(copies.length, "slow task")} of ${stagesOf(copies)} got a copy on another worker, of which ${winners.length} won.`,
    );
  return lines.length ? section("What happened", html("ul", {}, ...lines.map((line) => html("li", {}, line)))) : "";
}

/** @param {Detail} detail */
function decisions({ analysis }) {
  const lines = analysis?.decisions.map(({ cause, outcome }) => html("li", {}, `${cause}. ${outcome}`)) ?? [];
  return lines.length ? section("Decisions during the run", html("ul", {}, ...lines)) : "";
}

/** @param {Detail} detail */
function edges({ analysis }) {
  if (!analysis?.edges.length) return "";
  return section(
    "Edges",
    table(analysis.edges, {
      Stages: (edge) => `${edge.from} → ${edge.to.join(", ")}`,
      Routing: (edge) => (edge.keys.length ? `${edge.routing} by ${edge.keys.join(", ")}` : edge.routing),
      Partitions: (edge) => count(edge.partitions),
      "Estimated rows": (edge) => count(edge.estimated_rows),
      Rows: (edge) => count(edge.rows),
      Sent: (edge) => bytes(edge.bytes),
      Mode: (edge) => edge.mode,
    }),
  );
}

/** @type {(run: Run, detail: Detail | undefined, width: number, asked: (HTMLElement | string)[]) => (HTMLElement | string)[]} */
export function runView(run, detail, width, asked) {
  const head = [summary(run), checks(run), ...asked];
  if (!detail) return [...head, faint("No timeline was kept of this run.")];
  const operators = detail.plan.operators.map((line, index) => ({ ...line, ran: detail.analysis?.operators[index] }));
  return [
    ...head,
    incidents(detail),
    decisions(detail),
    timeline(detail, width),
    graph(detail),
    section(
      "Stages",
      table(detail.stages, {
        Stage: (stage) => count(stage.id),
        Does: (stage) => stage.name,
        Tasks: (stage) => `${count(stage.finished)}/${count(stage.tasks)}`,
        Running: (stage) => count(stage.running),
        From: (stage) => millis(stage.start_millis),
        To: (stage) => millis(stage.end_millis),
        Work: (stage) => seconds(stage.task_seconds),
        Spilled: (stage) => bytes(detail.analysis?.stages[stage.id]?.spilled_bytes ?? 0),
      }),
    ),
    edges(detail),
    section(
      "Operators",
      table(operators, {
        Step: (operator) => operator.step,
        Operator: (operator) => operator.operator,
        Class: (operator) => operator.class,
        "Estimated rows": (operator) => count(operator.rows),
        "Up to": ({ ran }) => (ran ? count(ran.most_rows) : ""),
        Rows: ({ ran }) => (typeof ran?.rows === "number" ? count(ran.rows) : ""),
        How: (operator) => operator.how,
      }),
    ),
  ];
}

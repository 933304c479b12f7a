// The plan as a graph of stages, from left to right.

/** @import { Detail, Edge, Stage } from "./api" */
import { faint, section, svg } from "./dom.js";
import { bytes, count, some } from "./format.js";

const WIDTH = 142;
const HEIGHT = 50;
const GAP = 28;
const LETTERS = 21;

/** Each stage stands one column after its latest producer. @param {Detail} detail */
function places({ plan }) {
  /** @type {{x: number, y: number, column: number}[]} */
  const placed = [];
  for (const stage of plan.stages) {
    const producers = plan.edges.filter((edge) => edge.to.includes(stage.id));
    const column = Math.max(-1, ...producers.map((edge) => placed[edge.from].column)) + 1;
    const row = placed.filter((other) => other.column === column).length;
    placed.push({
      column,
      x: 2 + column * (WIDTH + GAP),
      y: 2 + row * (HEIGHT + GAP / 2) + (column % 2) * (HEIGHT / 2),
    });
  }
  return placed;
}

/** @type {(edge: Edge, from: {x: number, y: number}, to: {x: number, y: number}) => SVGElement} */
function line(edge, from, to) {
  const [x, y, endY] = [from.x + WIDTH, from.y + HEIGHT / 2, to.y + HEIGHT / 2];
  const title = `${edge.routing} ${edge.keys.join(", ")}, about ${bytes(edge.bytes)}\n${edge.mode}: ${edge.reason}`;
  return svg(
    "path",
    { class: `edge ${edge.mode}`, d: `M${x},${y} C${x + GAP},${y} ${to.x - GAP},${endY} ${to.x},${endY}` },
    svg("title", {}, title),
  );
}

/** @type {(planned: Detail["plan"]["stages"][0], stage: Stage | undefined, at: {x: number, y: number}) => SVGElement} */
function box(planned, stage, at) {
  const name = planned.name.length > LETTERS ? `${planned.name.slice(0, LETTERS - 1)}…` : planned.name;
  const tasks = stage
    ? `${count(stage.finished)} of ${some(stage.tasks, "task")}${stage.redoing ? `, ${stage.redoing} lost` : ""}`
    : "";
  return svg(
    "g",
    { transform: `translate(${at.x},${at.y})` },
    svg("title", {}, planned.name),
    svg("rect", { class: `stage ${planned.class}`, width: WIDTH, height: HEIGHT, rx: 4 }),
    svg("rect", {
      class: "done",
      x: 2,
      y: 2,
      height: HEIGHT - 4,
      width: stage ? ((WIDTH - 4) * stage.finished) / Math.max(1, stage.tasks) : 0,
    }),
    ...[`Stage ${planned.id}, ${planned.class}`, name, tasks].map((text, row) =>
      svg("text", { x: 6, y: 15 + 14 * row }, text),
    ),
  );
}

/** @param {Detail} detail */
export function graph(detail) {
  const { plan } = detail;
  const at = places(detail);
  const size = {
    width: Math.max(0, ...at.map(({ x }) => x)) + WIDTH + 2,
    height: Math.max(0, ...at.map(({ y }) => y)) + HEIGHT + 2,
  };
  const rounds = [...plan.agreements.map((items) => items.join(" + ")), "publish"].map(
    (round, index) => `(${index + 1}) ${round}`,
  );
  return section(
    "Plan",
    svg(
      "svg",
      { ...size, viewBox: `0 0 ${size.width} ${size.height}`, class: size.width < 1.4 * innerWidth ? "fitted" : "" },
      ...plan.edges.flatMap((edge) => edge.to.map((to) => line(edge, at[edge.from], at[to]))),
      ...plan.stages.map((stage) => box(stage, detail.stages[stage.id], at[stage.id])),
    ),
    faint(
      `Consensus rounds: ${rounds.join(", ")}. Edges: dashed streams, blue is kept at its producer, thick is durable.`,
    ),
  );
}

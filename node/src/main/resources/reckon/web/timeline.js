// Every attempt as a bar on its worker's row. A canvas, since there can be tens of thousands.

/** @import { Detail } from "./api" */
import { html, section } from "./dom.js";
import { byName, millis, some } from "./format.js";

/** @typedef {{attempt: Detail["attempts"][0], kind: keyof typeof KINDS, start: number, end: number, lane: number}} Bar */

/** In the order of drawing, so that trouble stays visible when a row is thinner than a pixel. */
const KINDS = {
  storing: "#cfe8d5",
  done: "#a9c3e3",
  running: "#1f63c4",
  overtaken: "#8d95a1",
  straggler: "#d9b300",
  copy: "#7b3fc4",
  redone: "#ef7d00",
  lost: "#c62828",
};
const LABEL_WIDTH = 110;
const AXIS_HEIGHT = 18;
const TALLEST = 520;
const STRAGGLER_FACTOR = 3;
const STRAGGLER_LEAST_MILLIS = 500;

/** When it left its slot, or -1. @param {Detail["attempts"][0]} attempt */
const leftSlot = (attempt) => (attempt[9] < 0 ? attempt[5] : attempt[9]);

/** Three times its stage's median makes an attempt a straggler. @param {Detail} detail */
function stragglerLimits(detail) {
  const byStage = Map.groupBy(
    detail.attempts.filter((attempt) => attempt[6] === "finished"),
    (attempt) => attempt[0],
  );
  return new Map(
    [...byStage].map(([stage, attempts]) => {
      const times = attempts.map((attempt) => leftSlot(attempt) - attempt[4]).sort((a, b) => a - b);
      return [stage, Math.max(STRAGGLER_LEAST_MILLIS, STRAGGLER_FACTOR * times[times.length >> 1])];
    }),
  );
}

/** @type {(attempt: Detail["attempts"][0], isSlow: boolean) => keyof typeof KINDS} */
function kindOf([, , , , , , state, copy], isSlow) {
  if (state === "lost" || state === "failed") return "lost";
  if (state === "redone") return "redone";
  if (copy) return "copy";
  if (isSlow) return "straggler";
  return state === "running" || state === "overtaken" ? state : "done";
}

/** A worker gets as many lanes as it ran attempts at once. @param {Detail} detail */
function arrange(detail) {
  const limits = stragglerLimits(detail);
  const byWorker = Map.groupBy(
    detail.attempts.filter((attempt) => attempt[4] >= 0),
    (attempt) => attempt[2],
  );
  /** @type {Bar[]} */
  const bars = [];
  /** @type {{worker: string, lane: number}[]} */
  const rows = [];
  let lanes = 0;
  for (const [worker, attempts] of [...byWorker].sort(([a], [b]) => byName(a, b))) {
    /** @type {number[]} */
    const freeAt = [];
    for (const attempt of attempts.sort((a, b) => a[4] - b[4])) {
      const orNow = (/** @type {number} */ time) => (time < 0 ? detail.now_millis : time);
      const [start, end] = [attempt[4], orNow(leftSlot(attempt))];
      const free = freeAt.findIndex((time) => time <= start + (end - start) / 2);
      const lane = free < 0 ? freeAt.length : free;
      freeAt[lane] = end;
      bars.push({
        attempt,
        start,
        end,
        lane: lanes + lane,
        kind: kindOf(attempt, end - start > (limits.get(attempt[0]) ?? Infinity)),
      });
      if (attempt[9] >= 0)
        bars.push({ attempt, start: end, end: orNow(attempt[5]), lane: lanes + lane, kind: "storing" });
    }
    rows.push({ worker, lane: lanes });
    lanes += freeAt.length;
  }
  return { bars, rows, lanes };
}

/** @type {(pen: CanvasRenderingContext2D, endMillis: number, x: (time: number) => number, height: number) => void} */
function drawAxis(pen, endMillis, x, height) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(500, endMillis) / 5));
  const step = decade * ([1, 2, 5].find((factor) => endMillis / (decade * factor) <= 12) ?? 10);
  for (let time = 0; time <= endMillis; time += step) {
    pen.fillStyle = "#e6e9ee";
    pen.fillRect(x(time), 0, 1, height);
    pen.fillStyle = "#5d6878";
    pen.fillText(millis(time), x(time), height + 13);
  }
}

/** @type {(detail: Detail, width: number) => HTMLElement} */
export function timeline(detail, width) {
  const { bars, rows, lanes } = arrange(detail);
  const laneHeight = Math.min(16, TALLEST / Math.max(1, lanes));
  const height = lanes * laneHeight;
  const x = (/** @type {number} */ time) =>
    LABEL_WIDTH + (time / Math.max(1, detail.now_millis)) * (width - LABEL_WIDTH - 40);
  const canvas = html("canvas", {
    width: width * devicePixelRatio,
    height: (height + AXIS_HEIGHT) * devicePixelRatio,
    "aria-label": `${some(new Set(bars.map((bar) => bar.attempt)).size, "attempt")} on ${some(rows.length, "worker")}`,
  });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  drawAxis(pen, detail.now_millis, x, height);
  let labelled = -Infinity;
  for (const { worker, lane } of rows) {
    if (lane * laneHeight - labelled >= 13) {
      labelled = lane * laneHeight;
      pen.fillText(worker, 0, labelled + 11, LABEL_WIDTH - 6);
    }
  }
  for (const [kind, colour] of Object.entries(KINDS)) {
    const least = kind === "lost" ? 3 : 1;
    for (const bar of bars.filter((candidate) => candidate.kind === kind)) {
      const barWidth = Math.max(least, x(bar.end) - x(bar.start) - 1);
      pen.fillStyle = colour;
      pen.fillRect(x(bar.start), bar.lane * laneHeight, barWidth, Math.max(least, laneHeight - 2));
      pen.fillStyle = kind === "done" || kind === "storing" ? "#1c2430" : "#fff";
      if (laneHeight >= 13 && barWidth >= 16)
        pen.fillText(String(bar.attempt[0]), x(bar.start) + 2, bar.lane * laneHeight + 11);
    }
  }
  canvas.onmousemove = ({ offsetX, offsetY }) => {
    const bar = bars.find(
      ({ start, end, lane }) =>
        Math.abs(offsetY - (lane + 0.5) * laneHeight) <= Math.max(1, laneHeight / 2) &&
        x(start) <= offsetX &&
        offsetX <= x(end),
    );
    const [stage, task, worker, , , , state, , note] = bar?.attempt ?? [];
    canvas.title = bar
      ? `Stage ${stage}, task ${task} on ${worker}: ${state}, ${millis(bar.end - bar.start)}. ${note}`
      : "";
  };
  const keys = Object.entries(KINDS).map(([kind, colour]) => {
    const swatch = html("i", {});
    swatch.style.background = colour;
    return html("span", { class: "key" }, swatch, kind);
  });
  return section("Timeline", canvas, html("p", { class: "faint" }, ...keys, "A bar's number is its stage."));
}

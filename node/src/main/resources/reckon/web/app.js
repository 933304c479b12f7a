// Polls the leader and draws the view that the address names.

/** @import { Status } from "./api" */
import { faint, html } from "./dom.js";
import { count, some } from "./format.js";
import { isComparison, lists } from "./lists.js";
import { runView } from "./run.js";
import { differences, record, tokens } from "./team.js";

const POLL_MILLIS = 1000;
const TIMEOUT_MILLIS = 8000;
const SECTION_PADDING = 82;

const element = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const filter = /** @type {HTMLInputElement} */ (element("filter"));
const shown = (/** @type {string} */ text) => text.toLowerCase().includes(filter.value.toLowerCase());
const at = (/** @type {string} */ address) => `${location.protocol}//${address}/${location.hash}`;

/** @type {Status["coordinators"]} */
let coordinators = [];
let drawn = "";
/** @type {Map<string, { path: string, version: string, answer: any }>} */
const kept = new Map();

/** Undefined when there is no such thing. @type {(path: string) => Promise<any>} */
async function get(path) {
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
  const body = await response.json();
  if (!response.ok && response.status !== 404) throw new Error(body.error);
  return response.ok ? body : undefined;
}

/** A failure is given as its text. @type {(path: string) => Promise<any>} */
const attempt = (path) => get(path).catch((error) => error.message);

/** Asks again only when the version has changed. @type {(encodedKey: string, part: string, version: string) => Promise<any>} */
async function partOf(encodedKey, part, version) {
  const path = `/v1/runs/${encodedKey}/${part}`;
  const known = kept.get(part);
  if (known?.path === path && known.version === version && typeof known.answer !== "string") return known.answer;
  const answer = await attempt(path);
  kept.set(part, { path, version, answer });
  return answer;
}

/** Keeps open what the reader has unfolded. @param {(HTMLElement | string)[]} children */
function show(children) {
  const folds = () => [...element("view").querySelectorAll("details")];
  const wereOpen = new Map(folds().map((fold) => [fold.firstChild?.textContent, fold.open]));
  element("view").replaceChildren(...children);
  for (const fold of folds()) fold.open = wereOpen.get(fold.firstChild?.textContent) ?? fold.open;
}

async function draw() {
  const hash = location.hash;
  const [page, encodedKey] = hash.slice(1).split("/");
  /** @type {Status} */
  const status = await get("/v1/status");
  const listed = encodedKey ? status.runs.find(({ key }) => key === decodeURIComponent(encodedKey)) : undefined;
  const ofRun = `${listed?.submitted} ${listed?.state} ${listed?.run_id}`;
  const ofComparisons = String(status.runs.filter(isComparison).map(({ key, state }) => key + state));
  const [detail, recorded, compared] = encodedKey
    ? await Promise.all([
        get(`/v1/runs/${encodedKey}/detail`),
        partOf(encodedKey, "record", ofRun),
        partOf(encodedKey, "differences", ofComparisons),
      ])
    : [];
  const named = page === "tokens" ? await attempt("/v1/tokens") : undefined;
  coordinators = status.coordinators;
  const problem = status.warehouse?.problem;
  const extent = status.warehouse?.in_step ? "Publishing is held up" : "Nothing can be published";
  element("trouble").textContent = problem ? `${extent}: ${problem}` : "";
  // Redrawing what has not changed would drop the reader's selection and tooltips.
  const state = JSON.stringify([
    hash,
    filter.value,
    innerWidth,
    status,
    detail?.now_millis,
    typeof recorded,
    typeof compared,
    named,
  ]);
  if (state === drawn || hash !== location.hash) return;
  drawn = state;
  const alive = status.workers.filter((worker) => worker.alive).length;
  element("cluster").textContent =
    `${coordinators.find(({ leader }) => leader)?.id} leads · ${count(alive)} of ${some(status.workers.length, "worker")} up`;
  filter.hidden = Boolean(encodedKey);
  if (encodedKey) {
    // The status lists only the latest runs.
    const run = listed ?? (typeof recorded === "object" ? recorded : undefined);
    const width = element("view").clientWidth - SECTION_PADDING;
    show(
      run
        ? runView(run, detail, width, [...differences(run, compared), record(run, recorded)])
        : [faint("There is no such run.")],
    );
  } else if (page === "tokens") {
    show([tokens(named, shown)]);
  } else {
    const list = Object.hasOwn(lists, page) ? lists[page] : lists.runs;
    show([list(status, shown)]);
  }
}

async function refresh() {
  try {
    await draw();
  } catch (error) {
    const others = coordinators
      .filter(({ address }) => address !== location.host)
      .map(({ id, address }) => html("a", { href: at(address) }, id));
    element("trouble").replaceChildren(
      `This coordinator cannot speak for the cluster, so what is shown may be old. ${error}`,
      ...others,
    );
  }
}

async function poll() {
  await refresh();
  setTimeout(poll, POLL_MILLIS);
}

addEventListener("hashchange", refresh);
filter.addEventListener("input", refresh);
await poll();

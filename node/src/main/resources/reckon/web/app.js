// Polls the leader and draws the view that the address names.

/** @import { Status } from "./api" */
import { faint, html } from "./dom.js";
import { count } from "./format.js";
import { lists } from "./lists.js";
import { runView } from "./run.js";

const POLL_MILLIS = 1000;
const TIMEOUT_MILLIS = 8000;
const SECTION_PADDING = 82;

const element = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const filter = /** @type {HTMLInputElement} */ (element("filter"));
const at = (/** @type {string} */ address) => `${location.protocol}//${address}/${location.hash}`;

/** @type {Status["coordinators"]} */
let coordinators = [];
let drawn = "";

/** Undefined when there is no such thing. @type {(path: string) => Promise<any>} */
async function get(path) {
  const response = await fetch(location.origin + path, {
    redirect: "manual",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  if (response.type === "opaqueredirect") {
    const leader = (await get("/v1/node")).other_leader;
    if (leader) location.replace(at(leader));
    throw new Error("it no longer leads");
  }
  const body = await response.json();
  if (!response.ok && response.status !== 404) throw new Error(body.error);
  return response.ok ? body : undefined;
}

async function draw() {
  const hash = location.hash;
  const [page, encodedKey] = hash.slice(1).split("/");
  /** @type {Status} */
  const status = await get("/v1/status");
  const detail = encodedKey && (await get(`/v1/runs/${encodedKey}/detail`));
  coordinators = status.coordinators;
  const problem = status.warehouse?.problem;
  element("trouble").textContent = problem ? `Nothing can be published: ${problem}` : "";
  // Redrawing what has not changed would drop the reader's selection and tooltips.
  const state = JSON.stringify([hash, filter.value, innerWidth, status, detail?.now_millis]);
  if (state === drawn || hash !== location.hash) return;
  drawn = state;
  const alive = status.workers.filter((worker) => worker.alive).length;
  element("cluster").textContent =
    `${coordinators.find(({ leader }) => leader)?.id} leads · ${count(alive)} of ${count(status.workers.length)} workers up`;
  filter.hidden = Boolean(encodedKey);
  if (encodedKey) {
    const run = status.runs.find(({ key }) => key === decodeURIComponent(encodedKey));
    element("view").replaceChildren(
      ...(run ? runView(run, detail, element("view").clientWidth - SECTION_PADDING) : [faint("There is no such run.")]),
    );
  } else {
    const list = Object.hasOwn(lists, page) ? lists[page] : lists.runs;
    element("view").replaceChildren(list(status, (text) => text.toLowerCase().includes(filter.value.toLowerCase())));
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

// Builds elements. Text is always added as text, never as markup.

/** @typedef {Node | string} Content */

const LONGEST_TABLE = 200;

/**
 * @template {Element} E
 * @param {E} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Content[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(title: Content, ...children: Content[]) => HTMLElement} */
export const section = (title, ...children) => html("section", {}, html("h2", {}, title), ...children);

/** @type {(text: string) => HTMLElement} */
export const faint = (text) => html("p", { class: "faint" }, text);

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => html("span", { class: state }, state);

/**
 * @template T
 * @param {T[]} rows
 * @param {Record<string, (row: T) => Content>} columns by their headings
 */
export function table(rows, columns) {
  if (rows.length === 0) return faint("None.");
  const head = html("tr", {}, ...Object.keys(columns).map((heading) => html("th", {}, heading)));
  const body = rows
    .slice(0, LONGEST_TABLE)
    .map((row) => html("tr", {}, ...Object.values(columns).map((cell) => html("td", {}, cell(row)))));
  const more = rows.length > LONGEST_TABLE ? faint(`The first ${LONGEST_TABLE} of ${rows.length}.`) : "";
  return html("div", {}, html("table", {}, head, ...body), more);
}

/** @type {(key: string) => HTMLElement} */
export const runLink = (key) => html("a", { href: `#run/${encodeURIComponent(key)}` }, key);

/** Those without a value are left out. @param {Record<string, Content | undefined>} byName */
export const facts = (byName) =>
  html(
    "dl",
    {},
    ...Object.entries(byName).map(([name, value]) =>
      value ? html("div", {}, html("dt", {}, name), html("dd", {}, value)) : "",
    ),
  );

// DOM construction and in-place updates. Strings always become text nodes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SVG_TAGS = new Set(["svg", "path"]);
const STATE_SYMBOLS = { good: "✓", warning: "!", critical: "✕", notice: "i", neutral: "–" };

// Children may be nested arrays; null, undefined and false are omitted.
export function createElement(tag, { style = {}, ...attributes } = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS(SVG_NAMESPACE, tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, value);
  }
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children.flat(Infinity).filter((child) => (child ?? false) !== false));
  return element;
}

export const createSpan = (className, ...children) => createElement("span", { class: className }, children);
export const createBlock = (className, ...children) => createElement("div", { class: className }, children);
export const createNote = (...children) => createElement("p", { class: "muted" }, children);

// A symbol and a word accompany every colour.
export function createState(tone, label) {
  const symbol = createElement("span", { class: "symbol", "aria-hidden": true }, STATE_SYMBOLS[tone]);
  return createSpan(`state ${tone}`, symbol, createSpan("state-label", label));
}

// `rows` holds [key, cells] pairs. On a narrow screen, each cell shows its header from `data-label`.
export function createTable(headers, rows) {
  const createCell = (cell, index) =>
    index === 0
      ? createElement("th", { scope: "row" }, cell)
      : createElement("td", { "data-label": headers[index] }, cell ?? "–");
  const headerCells = headers.map((header) => createElement("th", { scope: "col" }, header));
  const bodyRows = rows.map(([key, cells]) => createElement("tr", { "data-key": key }, cells.map(createCell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headerCells)),
    createElement("tbody", {}, bodyRows),
  );
}

// Nodes that remain are updated in place, which keeps focus, selection and scroll positions.
export function updateContent(selector, ...children) {
  patchChildren(document.querySelector(selector), createElement("div", {}, children));
}

// A node is identified by its `data-key`, or else by its order among its siblings of that name.
function indexChildren(parent) {
  const counts = new Map();
  return new Map(
    [...parent.childNodes].map((node) => {
      const name = `${node.nodeName} ${node.dataset?.key ?? ""}`;
      counts.set(name, (counts.get(name) ?? 0) + 1);
      return [`${counts.get(name)} ${name}`, node];
    }),
  );
}

function patchChildren(target, source) {
  const [current, updated] = [indexChildren(target), indexChildren(source)];
  for (const [key, node] of current) if (!updated.has(key)) node.remove();
  let cursor = target.firstChild;
  for (const [key, updatedNode] of updated) {
    const node = current.get(key) ?? updatedNode;
    if (node !== updatedNode) patchNode(node, updatedNode);
    if (node === cursor) cursor = cursor.nextSibling;
    else target.insertBefore(node, cursor);
  }
}

function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeType === Node.TEXT_NODE) {
    target.data = source.data;
    return;
  }
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    // The user owns `open`. The content security policy permits styles only through the CSSOM.
    if (name === "open" || value === target.getAttribute(name)) continue;
    if (name === "style") target.style.cssText = source.style.cssText;
    else if (value === null) target.removeAttribute(name);
    else target.setAttribute(name, value);
  }
  patchChildren(target, source);
}

// Strings become text nodes. Nothing on this page parses markup, and its policy forbids that.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createNote = (text) => createElement("p", { className: "note" }, text);
export const createBadge = (color, text) => createElement("span", { className: `badge ${color}` }, text);

export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** Keeps unchanged nodes, so that a refresh does not clear the selection or the focus. */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (child.matches?.("table, tr") && existing.nodeName === child.nodeName) updateChildren(existing, [...child.childNodes]);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** Each query has its own container, so a late answer cannot replace the answer to a newer query. */
export async function showResult(id, pendingChildren) {
  const container = createElement("div", {}, createNote("Loading."));
  getElement(id).replaceChildren(container);
  try {
    container.replaceChildren(...(await pendingChildren));
  } catch (error) {
    container.replaceChildren(createElement("p", { className: "failure" }, `Cannot read the ${id}: ${error.message}`));
  }
}

export function clearResults(...ids) {
  ids.forEach((id) => getElement(id).replaceChildren());
}

export function handleSubmit(formId, handler) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handler();
  });
}

export function formatNumber(value) {
  return value === undefined ? "–" : value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export const formatTime = (timeMs) => new Date(Number(timeMs)).toISOString().replace("T", " ").replace("Z", " UTC");

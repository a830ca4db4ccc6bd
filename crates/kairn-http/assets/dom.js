// Builds elements. Strings become text nodes, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** Sets the children of element `id`. Equal children are kept, and a text selection with them. */
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

/** `tone` is one of good, warning, bad, active and neutral. */
export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

/** Shows `[label, value]` pairs in the page's summary row. */
export function setSummary(items) {
  const createItem = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  setContent("summary", ...items.map(createItem));
}

/** Each of `columns` is `[heading, getCell, className]`. Without rows, it returns `emptyText`. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, getContent) => {
    const createCell = (column) => createElement(tag, { class: column[2] ?? "" }, getContent(column));
    return createElement("tr", {}, ...columns.map(createCell));
  };
  const head = createRow("th", ([heading]) => heading);
  const body = rows.map((row) => createRow("td", ([, getCell]) => getCell(row)));
  const sections = [createElement("thead", {}, head), createElement("tbody", {}, ...body)];
  return createElement("table", {}, ...sections);
}

// Element constructors. A string child always becomes a text node, never markup.

const MAX_CLICK_MILLIS = 3000;

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat(Infinity));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createBadge(text, color) {
  return createElement("span", { class: `badge ${color}` }, text);
}

/** `action` names the button's handler in main.js. */
export function createButton(label, action, attributes) {
  return createElement("button", { type: "button", "data-action": action, ...attributes }, label);
}

/** Returns the parts of a message from the API, with each span between backticks as code. */
export function formatMessage(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

/** `columns` maps each heading to the function that renders a row's cell. */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) {
    return emptyText ? createNote(emptyText) : [];
  }
  const headings = Object.keys(columns);
  const createRow = (row) =>
    createElement(
      "tr",
      row.id ? { "data-key": row.id } : {},
      headings.map((label) => createElement("td", { "data-label": label }, columns[label](row))),
    );
  const headerCells = headings.map((heading) => createElement("th", {}, heading));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headerCells)),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

/** The content that waits for the end of a click, by panel id; null while there is no click. */
let deferredContent = null;

/** Keeps a row from moving away between the press and the release of a pointer. */
export function deferUpdatesDuringClicks() {
  let timer;
  const scheduleUpdates = (delayMillis) => {
    clearTimeout(timer);
    timer = setTimeout(() => {
      const contentById = deferredContent;
      deferredContent = null;
      contentById?.forEach((content, id) => setContent(id, content));
    }, delayMillis);
  };
  document.addEventListener("pointerdown", () => {
    deferredContent ??= new Map();
    scheduleUpdates(MAX_CLICK_MILLIS); // A menu consumes the release.
  });
  document.addEventListener("pointerup", () => scheduleUpdates(0));
}

/** Updates a panel in place, which keeps its focus, text selection and typed input. */
export function setContent(id, content) {
  if (deferredContent) {
    deferredContent.set(id, content);
  } else {
    updateChildren(document.getElementById(id), createElement("div", {}, content));
  }
}

/** Identifies each child by its `data-key` or node name, and its index among those that share it. */
function indexChildren(parent) {
  const groups = Map.groupBy(parent.childNodes, (node) => node.dataset?.key ?? node.nodeName);
  return new Map(
    [...groups].flatMap(([key, nodes]) => nodes.map((node, index) => [`${key}:${index}`, node])),
  );
}

function updateChildren(parent, template) {
  const templatesByKey = indexChildren(template);
  const nodesByTemplate = new Map();
  for (const [key, node] of indexChildren(parent)) {
    if (templatesByKey.has(key)) {
      nodesByTemplate.set(templatesByKey.get(key), node);
      updateNode(node, templatesByKey.get(key));
    } else {
      node.remove();
    }
  }
  [...template.childNodes].forEach((child, index) => {
    const node = nodesByTemplate.get(child) ?? child;
    if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) {
    return;
  }
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
    return;
  }
  node
    .getAttributeNames()
    .filter((name) => !template.hasAttribute(name))
    .forEach((name) => node.removeAttribute(name));
  [...template.attributes].forEach(({ name, value }) => node.setAttribute(name, value));
  updateChildren(node, template);
}

// Pages are described as trees of plain objects, and `render` changes only what differs in the
// document. So a refresh keeps the reader's scrolling, focus and selection, and since all text goes
// in as text, nothing that a job is named or logs can become markup.

const SVG = "http://www.w3.org/2000/svg";
const drawn = new WeakMap();

// h("a.link.quiet", {href}, ...children), where the attributes may be left out. An element with
// the attribute `draw` is passed to that function, which renders its content.
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const given = rest[0]?.constructor === Object && !rest[0].tag ? rest.shift() : {};
  const names = [...classes, given.class].filter(Boolean).join(" ");
  return { tag, attributes: { ...given, class: names || null }, children: flatten(rest) };
}

export function render(parent, content) {
  const children = flatten([content]);
  const nodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = fits(nodes[index], child) ? nodes[index] : create(parent, child);
    update(node, child);
    if (!nodes[index]) parent.append(node);
    else if (node !== nodes[index]) nodes[index].replaceWith(node);
  });
  nodes.slice(children.length).forEach((node) => node.remove());
}

// A child that is left out keeps its place as empty text, so that its coming displaces no other.
function flatten(children) {
  return children
    .flat(Infinity)
    .map((child) => (child?.tag ? child : String(child === false ? "" : (child ?? ""))));
}

function fits(node, child) {
  return node && (child.tag ? node.localName === child.tag : node.nodeType === Node.TEXT_NODE);
}

function create(parent, child) {
  if (!child.tag) return document.createTextNode(child);
  return document.createElementNS(child.tag === "svg" ? SVG : parent.namespaceURI, child.tag);
}

function update(node, child) {
  if (!child.tag) {
    if (!child.startsWith(node.data)) node.data = child;
    else if (child.length > node.length) node.appendData(child.slice(node.length));
    return;
  }
  const before = drawn.get(node) ?? {};
  for (const name in { ...before, ...child.attributes }) {
    if (child.attributes[name] !== before[name]) set(node, name, child.attributes[name]);
  }
  // Once the reader has chosen, the attribute no longer selects.
  if (child.attributes.selected && !node.selected) node.selected = true;
  drawn.set(node, child.attributes);
  if (child.attributes.draw) child.attributes.draw(node);
  else render(node, child.children);
}

function set(node, name, value) {
  if (name === "draw") return;
  if (name.startsWith("on")) node[name] = value;
  else if (name === "value" && node.localName === "input") node.value = value ?? "";
  else if (name.startsWith("--")) node.style.setProperty(name, value ?? "");
  else if (value === null || value === undefined || value === false) node.removeAttribute(name);
  else node.setAttribute(name, value);
}

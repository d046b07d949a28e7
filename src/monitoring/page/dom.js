// Builds and updates the document. Strings only ever become text nodes or attribute values, so no
// name can inject markup.

import {formatEnum} from './format.js';

const SVG_TAGS = new Set(['svg', 'line', 'path', 'text']);

// The policy of the page forbids the attribute `style`, but not the property.
function setAttribute(element, name, value) {
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

// `selector` is a tag with optional classes, such as "span.badge.ok". Children that are false, null
// or undefined are omitted, and arrays are flattened.
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = SVG_TAGS.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag)
                                    : document.createElement(tag);
  if (classes.length > 0) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...children.flat(Infinity).filter(child => (child ?? false) !== false));
  return element;
}

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.nodeName !== expected.nodeName || node.nodeType !== Node.ELEMENT_NODE) {
    node.replaceWith(expected);
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!expected.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of expected.attributes) setAttribute(node, name, value);
  updateChildren(node, expected);
}

function updateChildren(parent, expectedParent) {
  const nodes = [...parent.childNodes];
  const expectedNodes = [...expectedParent.childNodes];
  expectedNodes.forEach((expected, index) => {
    if (index < nodes.length) updateNode(nodes[index], expected);
    else parent.append(expected);
  });
  for (const node of nodes.slice(expectedNodes.length)) node.remove();
}

// Changes only what differs, so that a refresh keeps the focus, tooltips and selected text.
export function renderContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement('div', {}, children));
}

// The selection is in the URL's fragment, so that a view can be bookmarked.
export function getSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return Object.fromEntries(
    ['volume', 'host', 'owner'].map(name => [name, parameters.get(name) ?? '']));
}

export function getLinkTarget(changes) {
  const entries = Object.entries({...getSelection(), ...changes}).filter(([, value]) => value);
  return `#${new URLSearchParams(entries)}`;
}

export function createVolumeLink(volume) {
  return createElement('a.volume-name', {href: getLinkTarget({volume}), title: volume}, volume);
}

export function createHostLink(host) {
  return createElement('a', {href: getLinkTarget({host})}, host);
}

export function createConditionBadge({code, severity}) {
  return createElement(`span.badge.${formatEnum(severity, 'SEVERITY_')}`, {}, code);
}

export function createBar(fraction) {
  return createElement('div.bar', {style: `--fraction: ${fraction.toFixed(3)}`});
}

export function createNote(...children) {
  return createElement('p.note', {}, children);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement('tr', {}, cells.map(cell => createElement(tag, {}, cell)));
  return createElement('table', {}, createRow('th', headings),
                       rows.map(cells => createRow('td', cells)));
}

export function createLegend(labelsByClass) {
  return createElement('div.legend', {}, Object.entries(labelsByClass).map(([name, label]) =>
    createElement('span', {}, createElement(`i.${name}`), label)));
}

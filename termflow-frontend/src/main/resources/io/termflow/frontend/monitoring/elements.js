// Builds DOM nodes. Strings become text nodes or attribute values, and are never parsed as markup.

export const getElement = (id) => document.getElementById(id);

export const compareNames = new Intl.Collator('en', {numeric: true}).compare;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function createRow(...cells) {
  return createElement('tr', {}, ...cells.map((cell) => createElement('td', {}, cell)));
}

export function createBadge(tone, text) {
  return createElement('span', {class: `badge ${tone}`}, text);
}

// Changes only what differs, so that a refresh keeps the focus, the selection and a click in progress.
export function updateChildren(parent, children) {
  const previousChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (!previous) {
      parent.append(child);
    } else if (previous.nodeName !== child.nodeName) {
      previous.replaceWith(child);
    } else if (child.nodeType === Node.TEXT_NODE) {
      if (previous.data !== child.data) previous.data = child.data;
    } else if (!previous.isEqualNode(child)) {
      updateAttributes(previous, child);
      updateChildren(previous, [...child.childNodes]);
    }
  });
  previousChildren.slice(children.length).forEach((previous) => previous.remove());
}

function updateAttributes(element, model) {
  element.getAttributeNames().filter((name) => !model.hasAttribute(name))
      .forEach((name) => element.removeAttribute(name));
  for (const {name, value} of model.attributes) {
    // The Content-Security-Policy forbids setting the style attribute.
    if (name === 'style') element.style.cssText = value;
    else element.setAttribute(name, value);
  }
}

export function setText(id, text) {
  updateChildren(getElement(id), [document.createTextNode(text)]);
}

export function formatDuration(millis) {
  const seconds = millis / 1000;
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

const TIME_FORMAT = new Intl.DateTimeFormat('en', {
  month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZoneName: 'short',
});

export const formatTime = (millis) => TIME_FORMAT.format(millis);

export const formatCount = (count, noun) => `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;

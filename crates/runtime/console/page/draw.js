// Builds DOM elements, and updates the page to match them. Text is never parsed as HTML.

const builder =
  (namespace) =>
  (name, attributes, ...children) => {
    const element = document.createElementNS(namespace, name);
    for (const [key, value] of Object.entries(attributes)) {
      if (value !== false && value != null) element.setAttribute(key, value === true ? "" : value);
    }
    element.append(...present(children));
    return element;
  };

const present = (children) => children.flat(Infinity).filter((child) => child !== false && child != null);

export const html = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");
export const byId = (id) => document.getElementById(id);

/**
 * Replaces an element's children. It changes only what differs, so that the focus, a selection and a click in
 * progress are kept.
 */
export function show(id, ...children) {
  patchChildren(byId(id), [...html("div", {}, children).childNodes]);
}

function patchChildren(parent, wanted) {
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(next);
    else if (!old.isEqualNode(next)) patch(old, next);
  });
}

function patch(old, next) {
  if (old.nodeName !== next.nodeName || !(old instanceof Element)) return old.replaceWith(next);
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) old.setAttribute(name, value);
  patchChildren(old, [...next.childNodes]);
}

export const count = (number) => Math.round(number).toLocaleString("en-US");
/** Money arrives as text, since a JavaScript number would lose digits. */
export const money = (digits) => BigInt(digits).toLocaleString("en-US");
export const clock = (unixMs) => new Date(unixMs).toISOString().slice(11, 19);
export const day = (unixMs) => new Date(unixMs).toISOString().slice(0, 10);
export const sentence = (words) => words.charAt(0).toUpperCase() + words.slice(1);
export const list = (words) => new Intl.ListFormat("en-GB").format(words);

export function duration(ms) {
  if (ms >= 1000) return `${Number((ms / 1000).toFixed(1))} s`;
  return `${ms < 10 ? Number(ms.toFixed(1)) : Math.round(ms)} ms`;
}

/** Takes Unix milliseconds, or a time as the API writes it. */
export const moment = (time) => `${day(time)} ${clock(time)}`;

export function age(ms) {
  const [unit, unitMs] = ms < 3_600_000 ? ["minute", 60_000] : ms < 172_800_000 ? ["hour", 3_600_000] : ["day", 86_400_000];
  return new Intl.RelativeTimeFormat("en").format(-Math.floor(Math.max(ms, 0) / unitMs), unit);
}

// Names come from operators, clouds and applications, so they enter the page only as text nodes.

export const $ = (selector) => document.querySelector(selector);
export const count = (n) => Math.round(n).toLocaleString("en");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function element(tag, className, ...children) {
  const e = Object.assign(document.createElement(tag), { className });
  e.append(...children);
  return e;
}

export const text = (value, tone = "") => Object.assign(element("td", tone, value), { title: value });
export const figure = (value, tone = "") => element("td", `n ${tone}`, value);

export function fill(table, rows) {
  table.hidden = rows.length === 0;
  table.tBodies[0].replaceChildren(...rows.map((cells) => element("tr", "", ...cells)));
}

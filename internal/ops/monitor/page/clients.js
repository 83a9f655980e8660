// What the gateways' clients have seen.

import { $, count, element, figure, fill, plural, text } from "./elements.js";

// A chart is this many moments wide, which is five minutes.
const width = 150;

const rate = (n) => n > 0 && n < 10 ? n.toFixed(1) : count(n);
const time = (seconds) => seconds >= 1 ? `${seconds.toFixed(1)} s` : `${rate(seconds * 1000)} ms`;

const charts = [
  { title: "Commands a second", format: rate, lines: [["reads", "busy", (m) => m.reads.rate], ["writes", "good", (m) => m.writes.rate]] },
  { title: "Time of a read", format: time, lines: [["p99", "warn", (m) => m.reads.p99], ["median", "busy", (m) => m.reads.p50]] },
  { title: "Time of a write", format: time, lines: [["p99", "warn", (m) => m.writes.p99], ["median", "good", (m) => m.writes.p50]] },
  { title: "Errors a second", format: rate, lines: [["NOTAPPLIED", "warn", (m) => m.not_applied], ["UNKNOWN", "bad", (m) => m.unknown]] },
];

function shape(tag, attributes, ...children) {
  const e = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, value);
  e.append(...children);
  return e;
}

function chart({ title, format, lines }, moments) {
  const top = Math.max(0, ...lines.flatMap(([, , value]) => moments.map(value)));
  const points = (value) => moments.map((m, i) => `${width + 1 + i - moments.length},${top ? 100 - 100 * value(m) / top : 100}`).join(" ");
  return element("figure", "",
    element("figcaption", "", title, element("small", "", `at most ${format(top)}`)),
    shape("svg", { viewBox: `0 0 ${width} 100`, preserveAspectRatio: "none" }, ...lines.map(([, tone, value]) => shape("polyline", { class: tone, points: points(value) }))),
    ...lines.map(([name, tone, value]) => element("span", tone, `${name} `, element("b", "", format(value(moments.at(-1)))))));
}

export function showClients(clients) {
  const moments = clients?.moments ?? [];
  $("#gateways-count").textContent = clients?.gateways
    ? `the last five minutes at ${plural(clients.gateways, "gateway")}, timed from a command's arrival`
    : "no gateway is reporting";
  $("#charts").replaceChildren(...moments.length ? charts.map((c) => chart(c, moments)) : []);
  fill($("#gateways"), (clients?.notable ?? []).map(({ name, clients, last }) => {
    const errors = last.not_applied + last.unknown;
    return [
      element("td", "wide", name), figure(count(clients)), figure(rate(last.reads.rate + last.writes.rate)),
      figure(time(last.reads.p99)), figure(time(last.writes.p99)), figure(rate(errors), errors ? "bad" : ""),
    ];
  }));
}

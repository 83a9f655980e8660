import { showClients } from "./clients.js";
import { $, count, element, figure, fill, plural, text } from "./elements.js";

const maxMachines = 30;
const maxTroubles = 10;

// A machine is in the first state that fits. The order is also the tables'.
const states = [
  { name: "silent", tone: "bad", fits: (m) => m.silent },
  { name: "doomed", tone: "bad", fits: (m) => m.deadline },
  { name: "ailing", tone: "bad", fits: (m) => m.ailing },
  { name: "full", tone: "bad", fits: (m) => m.full },
  { name: "draining", tone: "warn", fits: (m) => m.draining },
  { name: "slow", tone: "warn", fits: (m) => m.slow },
  { name: "at risk", tone: "warn", fits: (m) => m.at_risk },
  { name: "receiving", tone: "busy", fits: (m) => m.incoming > 0 },
  { name: "up", tone: "", fits: () => true },
];

const byName = new Intl.Collator("en", { numeric: true }).compare;
const square = (state) => element("i", state.name.replace(" ", "-"));

function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 5);
  return `${(n / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function countdown(deadline, now) {
  if (!deadline) return "";
  const left = Math.ceil((deadline - now) / 1000);
  return left > 0 ? `${Math.floor(left / 60)}:${String(left % 60).padStart(2, "0")}` : "overdue";
}

function verdict({ shards, cells }) {
  const silent = cells.filter((cell) => Number(cell.planner) === 0 && !cell.vacant).length;
  if (silent) return ["bad", `No answer from ${plural(silent, "cell")}`];
  if (shards.unavailable) return ["bad", `${plural(shards.unavailable, "shard")} unavailable`];
  if (shards.parked) return ["bad", `${plural(shards.parked, "shard")} refusing writes`];
  if (shards.degraded) return ["warn", `Serving everything, with ${plural(shards.degraded, "shard")} degraded`];
  return ["good", "Every shard is healthy"];
}

function showSummary(s, machines) {
  const [tone, words] = verdict(s);
  Object.assign($("#verdict"), { className: tone, textContent: words });
  document.title = `spotkv: ${words}`;
  $("#size").textContent = `${plural(s.shards.total, "shard")} on ${plural(machines.length, "machine")} in ` +
    `${plural(s.cells.length, "cell")}.`;
  $("#advice").replaceChildren(...(s.advice ?? []).map((words) => element("p", "", words)));
  $("#figures").replaceChildren(...[
    ["healthy shards", s.shards.healthy, "good"],
    ["degraded", s.shards.degraded, "warn"],
    ["parked", s.shards.parked, "bad"],
    ["unavailable", s.shards.unavailable, "bad"],
    ["standbys ready", s.shards.standbys, s.shards.standbys < s.standbys_wanted ? "warn" : "good"],
    ["machines on notice", machines.filter((m) => m.state.name === "doomed").length, "bad"],
    ["copies in flight", s.copies, "busy"],
    ["operations a second", machines.reduce((sum, m) => sum + m.load, 0), ""],
  ].map(([label, n, tone]) => element("div", "", element("b", n ? tone : "", count(n)), element("span", "", label))));
  const without = s.shards.total - s.shards.standbys;
  Object.assign($("#standbys"), {
    hidden: without === 0,
    textContent: `No standby for ${plural(without, "shard")}${s.standbys_note ? `: ${s.standbys_note}` : " just now"}.`,
  });
  $("#copies").replaceChildren(...s.shards.by_safe_copies.map((n, copies) => element(
    "div", n === 0 ? "" : copies === 5 ? "good" : copies >= 3 ? "warn" : "bad",
    element("b", "", count(n)), element("span", "", `with ${copies}`),
    Object.assign(document.createElement("progress"), { max: s.shards.total, value: n && Math.max(n, s.shards.total / 50) }),
  )).reverse());
}

function showPools(s, machines) {
  const members = Map.groupBy(machines, (m) => m.pool);
  const losing = (pool) => pool.leaving + pool.silent > 0;
  fill($("#pools"), (s.pools ?? []).toSorted((a, b) => losing(b) - losing(a)).map((pool) => {
    const own = members.get(pool.name) ?? [];
    const squares = own.map((m) => Object.assign(square(m.state), { title: `${m.name}: ${m.state.name}`, machine: m }));
    return [
      text(pool.name), text(pool.zone),
      figure(count(pool.staying), pool.staying < pool.wanted ? "warn" : ""),
      figure(pool.on_demand ? "on-demand" : count(pool.wanted)), figure(bytes(pool.bytes)),
      figure(countdown(own.find((m) => m.state.name === "doomed")?.deadline, s.now), "bad"),
      element("td", "wide", ...squares),
    ];
  }));
}

function showTroubles(s) {
  const worst = (s.troubles ?? []).slice(0, maxTroubles);
  $("#troubles-count").textContent = worst.length ? `the worst ${worst.length}` : "none reported";
  fill($("#troubles"), worst.map((t) => [
    text(String(t.shard)), text(t.state, t.state === "degraded" ? "warn" : "bad"),
    figure(t.safe_copies), element("td", "wide", t.why),
  ]));
}

function showMachines(s, machines) {
  const filter = $("#filter").value.trim().toLowerCase();
  const found = machines.filter((m) => [m.name, m.addr, m.pool, m.zone, m.state.name].some((field) => field.toLowerCase().includes(filter)));
  // The dead need nobody's attention, and after a wave they would fill the table. But they may have copies of shards that their planner does not know.
  const blank = (m) => Boolean(m.silent && !m.replicas);
  const held = (m, amount) => figure(s.unknown && blank(m) ? "?" : amount);
  const shown = found.toSorted((a, b) => s.unknown ? 0 : blank(a) - blank(b)).slice(0, maxMachines);
  $("#machines-count").textContent = `${count(shown.length)} of ${count(found.length)}, those in trouble first`;
  fill($("#machines"), shown.map((m) => [
    text(m.name), text(m.state.name, m.state.tone), figure(m.silent ? "" : countdown(m.deadline, s.now), "bad"), text(m.pool), text(m.addr),
    figure(count(m.cell)), held(m, count(m.replicas)), ...[m.standbys, m.leaders, m.incoming].map((n) => figure(count(n))),
    held(m, bytes(m.bytes)), figure(bytes(m.disk_free)), figure(count(m.load)), text(m.release ?? ""),
  ]));
}

function showHotspots(s) {
  const row = (k, size) => [text(String(k.shard)), figure(size), figure(k.db), element("td", "wide", k.key)];
  fill($("#hottest-shards"), (s.hottest_shards ?? []).map((h) => [text(String(h.shard)), figure(count(h.load)), element("td", "wide", h.leader)]));
  fill($("#hottest-keys"), (s.hottest_keys ?? []).map((k) => row(k, count(k.load))));
  fill($("#heaviest-keys"), (s.heaviest_keys ?? []).map((k) => row(k, bytes(k.bytes))));
  fill($("#largest-keys"), (s.largest_keys ?? []).map((k) => row(k, bytes(k.bytes))));
}

function show(s) {
  const machines = s.machines
    .filter((m) => !m.gone && !m.fenced)
    .map((m) => ({ ...m, state: states.find((state) => state.fits(m)) }))
    .sort((a, b) => states.indexOf(a.state) - states.indexOf(b.state) || (a.deadline ?? 0) - (b.deadline ?? 0) || byName(a.name, b.name));
  showSummary(s, machines);
  showClients(s.clients);
  showPools(s, machines);
  showTroubles(s);
  showHotspots(s);
  showMachines(s, machines);
  $("#filter").oninput = () => showMachines(s, machines);
  $("main").hidden = false;
}

let updated;

async function refresh() {
  let problem = "";
  try {
    // Built from parts, since fetch refuses an address that has a password in it.
    const response = await fetch(new URL("status.json", location.origin + location.pathname), { signal: AbortSignal.timeout(10000) });
    if (!response.ok) throw new Error(await response.text());
    show(await response.json());
    updated = new Date();
  } catch (error) {
    problem = `No status${updated ? ` since ${updated.toLocaleTimeString()}` : ""}: ${error.message}`;
    Object.assign($("#verdict"), { className: "bad", textContent: "State unknown" });
    document.title = "spotkv: state unknown";
  }
  Object.assign($("#problem"), { hidden: !problem, textContent: problem });
  $("main").classList.toggle("stale", problem !== "");
}

$("#legend").append(...states.toReversed().map((state) => element("span", "", square(state), state.name)));
$("#pools").onpointerdown = ({ target }) => {
  if (!target.machine) return;
  $("#filter").value = target.machine.addr;
  $("#filter").oninput();
  $("#filter").scrollIntoView();
};

for (;;) {
  await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, 1000))]);
}

#!/usr/bin/env python3
"""Judges a record made by cross_history.py.

    python3 cross_check.py DIR            # exits 1 if a promise is broken
    python3 cross_check.py DIR lies       # plants lies, and exits 1 unless each is caught
    python3 cross_check.py DIR timeline   # the faults, and each second's outcomes and latency

Each log's last value orders its writes. Those orders, what was read, real time and each connection's order must make no cycle.
"""
import bisect, collections, copy, gc, json, os, random, sys, zlib

DOUBT, CLOSE_DELAY = ("unknown", "lost"), 100_000


def load(folder):
    gc.disable()
    return [json.loads(line) for line in open(folder + "/ops.jsonl")], json.load(open(folder + "/events.json"))


def brief(o):
    return f"[{o['f']} {o['id']} {o['st']} {o.get('why', '')} {o['t0'] / 1e6 % 10000:.3f}..{o['t1'] / 1e6 % 10000:.3f} g{o['g']} c{o['conn']} depth {o['depth']} {o.get('k', '')} {o.get('steps', '')}]"


def faults(ops):
    found = collections.defaultdict(list)
    final = {o["k"]: o.get("v", "") for o in ops if o["f"] == "final" and o["st"] == "ok"}
    order = {k: [v[i:i + 8] for i in range(0, len(v), 8)] for k, v in final.items()}
    place = {k: {w: i + 1 for i, w in enumerate(ws)} for k, ws in order.items()}
    for o in ops:
        if o.get("bad"):
            found["a reply is wrong by itself"].append(o["bad"] + brief(o))
        if o["st"] == "err" and "no such key" not in o["why"]:
            found["an unexpected error"].append(brief(o))
        if o["st"] == "lost" and o["why"] == "40s true":
            found["no answer in 40 s"].append(brief(o))
    ops = [o for o in ops if o["f"] != "final"]
    at = {o["id"]: i for i, o in enumerate(ops)}
    for k, ws in order.items():
        if len(place[k]) != len(ws):
            found["a write applied twice"] += [k + brief(ops[at[w]]) for w, n in collections.Counter(ws).items() if n > 1]
    edges, live, touches = collections.defaultdict(list), [], collections.defaultdict(list)
    for i, o in enumerate(ops):
        steps = [s for s in o.get("steps", []) if s["k"] in final]
        shown = [o["id"] in place[s["k"]] for s in steps if s.get("w")]
        if any(shown) and not all(shown):
            found["half a transaction"].append(brief(o))
        elif o["st"] == "ok" and not all(shown):
            found["a confirmed write is lost"].append(brief(o))
        elif any(shown) and o["st"] not in ("ok", *DOUBT):
            found["a refused write shows"].append(brief(o))
        if o["st"] != "ok" and not any(shown):
            continue
        live.append(i)
        for j, s in enumerate(steps):
            k, ws = s["k"], order[s["k"]]
            if s.get("w"):
                n = place[k].get(o["id"])
                if n and o["st"] == "ok" and n != s["n"]:
                    found["a write's reply is wrong"].append(brief(o))
                if n and n > 1:
                    edges[at[ws[n - 2]]].append(i)
                if n and o["st"] == "ok":
                    touches[k, o["g"]].append((n - 1, o))
            elif o["st"] == "ok" or (o["f"] == "watch" and s.get("sum")):
                n = s["n"]
                if n > len(ws) or zlib.crc32(final[k][:8 * n].encode()) != s.get("sum", 0):
                    found["a read was rolled back"].append(brief(o))
                    continue
                if n:
                    edges[at[ws[n - 1]]].append(i)
                if n < len(ws):
                    edges[i].append(at[ws[n]])
                if o["f"] != "watch":
                    touches[k, o["g"]].append((n, o))
    previous = {}
    for i in live:
        o = ops[i]
        if o["st"] in DOUBT:
            for s in o["steps"]:
                n = s.get("w") and place.get(s["k"], {}).get(o["id"])
                for before, other in touches[s["k"], o["g"]] if n else []:
                    if before < n and other["t0"] > o["t1"] + CLOSE_DELAY * (o["st"] == "lost"):
                        found[f"a given-up write ({o['st']}) landed after its gateway's later command"].append(brief(o) + brief(other))
        if o["order"]:
            if o["conn"] in previous:
                edges[previous[o["conn"]]].append(i)
            if o["st"] == "ok":
                previous[o["conn"]] = i
    ended = sorted((ops[i]["t1"], i) for i in live if ops[i]["st"] == "ok")
    times, base = [t for t, _ in ended], len(ops)
    for n, (_, i) in enumerate(ended):
        edges[i].append(base + n)
        edges[base + n].append(base + n + 1)
    for i in live:
        if n := bisect.bisect_left(times, ops[i]["t0"]):
            edges[base + n - 1].append(i)
    state = {}
    for root in live:
        if root in state:
            continue
        state[root], stack = 1, [(root, iter(edges[root]))]
        while stack and len(found.get("no serial order", [])) < 5:
            node, rest = stack[-1]
            for to in rest:
                if to not in state:
                    state[to] = 1
                    stack.append((to, iter(edges[to])))
                    break
                if state[to] == 1 and to != node:
                    found["no serial order"].append("\n      ".join(brief(ops[n]) for n in shortest(edges, to, base) if n < base))
            else:
                state[stack.pop()[0]] = 2
        if stack:
            break
    sets = collections.defaultdict(list)
    for o in ops:
        if o["f"] in ("MSET", "MSETNX", "DEL") and o["st"] == "ok":
            sets[o["k"]].append((o["t0"], o["t1"]))
    for spans in sets.values():
        spans.sort()
        for n in range(len(spans) - 2, -1, -1):
            spans[n] = (spans[n][0], min(spans[n][1], spans[n + 1][1]))
    for o in ops:
        if o["f"] == "MGET" and o.get("v"):
            w, spans = ops[at[o["v"]]], sets[o["k"]]
            n = bisect.bisect_right(spans, (w["t1"], float("inf")))
            if w["st"] not in ("ok", *DOUBT):
                found["a refused write shows"].append(brief(w))
            elif w["st"] == "ok" and n < len(spans) and spans[n][1] < o["t0"]:
                found["a stale MGET"].append(brief(w) + brief(o))
    return found


def shortest(edges, start, base):
    came, queue = {}, collections.deque([start])
    while start not in came:
        node = queue.popleft()
        for to in edges[node]:
            if to not in came and to != node:
                came[to] = node
                queue.append(to) if to < base else queue.appendleft(to)
    path = [came[start]]
    while path[-1] != start:
        path.append(came[path[-1]])
    return path[::-1]


def judge(folder):
    ops, events = load(folder)
    found = faults(ops)
    for e in events:
        if e["what"].startswith("BROKEN"):
            found[e["what"]].append(str(e["who"]))
    print(len(ops), "requests:", dict(collections.Counter(o["st"] for o in ops)), dict(collections.Counter(o["f"] for o in ops if o["st"] == "ok")))
    for what, cases in found.items():
        print(f"{what}: {len(cases)}", *[c[:2500] for c in cases[:3]], sep="\n    ")
    return list(found)


def lies(folder):
    ops, missed = load(folder)[0], 0
    good = lambda f: [o for o in ops if o["f"] == f and o["st"] == "ok" and o.get("steps")]
    written = lambda: random.choice([o for o in good("multi") if o["steps"][0].get("w")])
    def refused():
        return written(), {"st": "notapplied"}
    def stale():
        o = random.choice(good("mget")[:200])
        o = next(o for o in good("mget") if 3 < o["steps"][0]["n"] < 40 and o["steps"][0]["k"][1] != "{")
        return o, {"t0": o["t0"] + 20_000_000, "t1": o["t1"] + 20_000_000}
    def torn():
        o = written()
        return o, {"st": "unknown", "steps": o["steps"] + [{"k": good("mget")[-1]["steps"][0]["k"], "w": True, "n": 0}]}
    for lie in refused, stale, torn:
        o, change = lie()
        was = copy.copy(o)
        o.update(change)
        print(lie.__name__, caught := list(faults(ops)))
        missed += not caught
        o.update(was)
    return missed


def timeline(folder):
    ops, events = load(folder)
    seconds = collections.defaultdict(list)
    for o in ops:
        seconds[o["t0"] // 10**6].append(o)
    for s, some in sorted(seconds.items()):
        took = sorted((o["t1"] - o["t0"]) // 1000 for o in some if o["depth"] == 1) or [0]
        why = collections.Counter("".join(c for c in o["why"] if not c.isdigit())[:70] for o in some if o["st"] in ("notapplied", "unknown"))
        print(s % 10000, dict(collections.Counter(o["st"] for o in some)), "p50", took[len(took) // 2], "max", took[-1], why.most_common(2) or "",
              *[f"<{e['what']} {e['who']}>" for e in events if e["t"] // 10**6 == s])


if __name__ == "__main__":
    sys.exit(bool({"lies": lies, "timeline": timeline}.get("".join(sys.argv[2:]), judge)(sys.argv[1])))

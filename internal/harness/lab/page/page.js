const runs = JSON.parse(document.getElementById("results").textContent);
const never = 1e9, recoveryLimitMs = 5000;
const duration = ms => ms >= never ? "never" : millis(ms);
const latency = ms => ms >= never ? "over 1% failed" : millis(ms);
const plural = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;
const pill = (tone, text) => el("span", "pill " + tone, text);
const runColour = run => run.course.server === "Steadyhand" ? "--accent" : "--rival";
const seconds = s => +s.toFixed(1) + " s";
const disturbances = run => [...run.faults ?? [], ...run.bursts ?? []].sort((a, b) => a.at_s - b.at_s);

// shortName is a disturbance in plain words, for the chart.
function shortName(d) {
  const [kind, amount] = d.what.split(" ");
  const names = { fsync: `${amount} ms disk`, cpu: `${amount}% of a CPU`, loss: `${amount}% packet loss`, delay: `${amount} ms delay` };
  return names[kind] ?? d.what.split(" on ")[0];
}

const bands = run => disturbances(run).filter(d => !d.skipped).map(d => ({ from: d.at_s, to: d.at_s + d.for_s, label: shortName(d) }));

// column adds a run's part of a section.
function column(section, run, ...children) {
  const name = el("h3", "", run.course.server);
  name.style.setProperty("--tone", `var(${runColour(run)})`);
  document.querySelector(`#${section} .runs`).append(el("div", "", name, ...children));
}

function table(headings, rows) {
  return el("table", "", el("tr", "", ...headings.map(h => el("th", "", h))), ...rows.map(row => el("tr", "", ...row.map(c => el("td", "", c)))));
}

// All runs share their scales. A step in which over 1% failed is drawn at the top.
const answered = runs.flatMap(run => run.course.p99).filter(ms => ms > 0 && ms < never);
const ceiling = Math.max(100, ...answered, ...runs.map(run => run.course.p99.includes(never) ? run.course.scenario.timeout_ms : 0));
const longest = Math.max(...runs.map(run => run.course.scenario.seconds));
const mostMiB = Math.max(1, ...runs.flatMap(run => (run.replicas ?? []).flatMap(r => r.memory_mib)));

function showLatency(run) {
  const c = run.course, s = c.scenario, box = el("div", "chart");
  column("latency", run,
    el("p", "faint", `${s.replicas} replicas, ${plural(s.clients, c.stock_client ? "etcd client" : "native client")}, ` +
      `${count(run.offered_per_s)} commands a second, ${count(s.keys)} keys of ${size(s.value_bytes)}`),
    el("p", "", el("b", "", `Over 25 ms for ${seconds(run.stalled / 1000)}`),
      ` · ${count(run.failed)} failed · healthy p99 ${latency(run.healthy_p99)} · ${plural(run.leader_changes, "leader change")}`), box,
    c.p99.includes(never) && el("p", "faint", "Where the line is flat at the top, over 1% of commands failed."));
  const series = [{ label: "p99", colour: runColour(run), width: 1.75, fill: true }];
  const y = ms => ms > ceiling ? latency(never) : millis(ms);
  return () => timeChart(box, { series, log: true, x: seconds, y, yTick: decade })(
    [c.p99.map((_, i) => c.from_s + (i + 0.5) * c.step_s), c.p99.map(ms => Math.min(ms, ceiling * 1.01) || null)],
    { x: [0, longest], y: [Math.min(1, ...answered), ceiling * 3], bands: bands(run), marks: c.leaders.map(l => ({ at: l.at_s, label: l.name })) });
}

function showFaults(run) {
  const rows = disturbances(run).map(d => {
    const what = d.what + (d.replicas ? ` (${d.replicas.join(", ")})` : "");
    if (d.skipped) return [seconds(d.at_s), `${what}: ${d.skipped}`, pill("plain", "skipped"), ""];
    return [seconds(d.at_s), what, pill(d.recovery <= recoveryLimitMs ? "good" : "bad", d.recovery ? duration(d.recovery) : "at once"), latency(d.settled_p99)];
  });
  column("faults", run, rows.length ? table(["At", "What", "Recovery", "Settled p99"], rows) : el("p", "faint", "There were none."));
}

function showPromises(run) {
  // Each has the count of what could have broken it: a promise that nothing tested has not held.
  const rows = [
    ["linearizable", "Linearizable", run.ops, "record"],
    ["durable", "Acknowledged writes survive", run.acknowledged_writes, "write"],
    ["exactly-once", "Applied exactly once", run.acknowledged_writes, "write"],
    ["watch", "Watches have no gaps", run.watch_events, "event"],
    ["lease", "Leases end on time", run.expiries_seen, "ended lease"],
    ["fencing", "Old lock holders are fenced", run.fenced_writes, "fenced write"],
    ["convergence", "Replicas agree at the end", run.digests, "digest"],
    ["well-formed", "Answers are well formed", run.ops, "record"],
  ].map(([promise, name, tested, thing]) => {
    const broken = run.by_promise?.[promise];
    return [name, broken ? pill("bad", plural(broken, "violation")) : tested ? pill("good", "held") : pill("plain", "not tested"), plural(tested ?? 0, thing)];
  });
  const stuck = run.stuck ?? [], whole = run.crashes + stuck.length === 0;
  rows.push(["Replicas come back unaided", pill(whole ? "good" : "bad", whole ? "held" : "broken"), `${count(run.crashes)} crashed, ${stuck.length} stuck`]);
  const problems = [...(run.examples ?? []).map(v => `${v.promise}: ${v.detail}`), run.unfinished && "Unfinished: " + run.unfinished];
  column("promises", run, table(["Promise", "Verdict", "Evidence"], rows), ...problems.filter(Boolean).map(text => el("p", "violation", text)));
}

function showMemory(run) {
  const colours = ["#2f6fed", "#0f9d8a", "#d98a00", "#a459d1", "#d6456b", "#6b7a90", "#6aa121"];
  const replicas = run.replicas ?? [], box = el("div", "chart");
  const series = replicas.map((_, i) => ({ label: "r" + (i + 1), colour: colours[i % colours.length], width: 1.5 }));
  column("memory", run, el("p", "key", ...series.map(key)), box);
  return () => timeChart(box, { series, x: seconds, y: mib => count(mib) + " MiB" })(
    [(replicas[0]?.memory_mib ?? []).map((_, i) => i * run.sample_s), ...replicas.map(r => r.memory_mib)],
    { x: [0, longest], y: [0, mostMiB * 1.15], bands: bands(run) });
}

const distinct = of => [...new Set(runs.map(of))];
document.title = document.getElementById("title").textContent = "Steadyhand lab: " + distinct(run => run.scenario).join(", ");
document.getElementById("why").textContent = distinct(run => `${run.course.scenario.why} Seed ${run.seed}.`).join(" ");
runs.forEach(showFaults);
runs.forEach(showPromises);
// Charts are drawn last, when every column has its width.
[...runs.map(showLatency), ...runs.map(showMemory)].forEach(draw => draw());

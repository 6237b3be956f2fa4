const pollMs = 250, patienceMs = 2000, shownSeconds = 90;
const activityPollMs = 1000, activityPatienceMs = 6000;
const byId = id => document.getElementById(id);
const clock = ms => new Date(ms).toLocaleTimeString("en-GB");

const verdictNames = { disk: "slow disk", cpu: "slow CPU", network: "slow network", behind: "behind", silent: "silent", "cut off": "cut off" };
const verdictName = resource => verdictNames[resource] ?? "slow";
const eventTones = { slow: "bad", leaderless: "bad", waiting: "warn", healthy: "good", leader: "info", swap: "info" };

// cardHooks are called with each card and its member, whenever it is drawn.
const cardHooks = [];
const cards = new Map();
let points = [], drawChart, shownEvents;

function showSummary(tone, headline, findings) {
  byId("summary").className = tone;
  if (byId("headline").textContent !== headline) byId("headline").textContent = headline;
  byId("findings").replaceChildren(...findings.map(finding => el("li", "", finding)));
  document.title = headline + " · Steadyhand";
}

function summarize(r) {
  const names = members => members.map(m => m.name).join(" and ");
  const slow = r.members.filter(m => m.slow && !m.probation), probation = r.members.filter(m => m.probation);
  const waiting = r.members.filter(m => m.waiting), relays = (r.relays ?? []).filter(relay => relay.slow);
  if (r.healthy) showSummary("good", "All is well", [`${r.leader} leads, and no replica is slow.`, ...r.warnings ?? []]);
  else if (r.two_histories) showSummary("bad", "Two histories", r.findings);
  else if (r.members.length === 0) showSummary("bad", "No news of the cluster", r.findings);
  else if (!r.leader) showSummary("bad", "No leader", r.findings);
  else if (slow.length) showSummary("bad", slow.map(m => `${m.name}: ${verdictName(m.slow)}`).join(", "), r.findings);
  else if (relays.length > 1) showSummary("bad", `${relays.length} relays are unwell`, r.findings);
  else if (relays.length) showSummary("bad", `Relay ${relays[0].name}: ${verdictName(relays[0].slow)}`, r.findings);
  else if (probation.length) showSummary("warn", names(probation) + " on probation", r.findings);
  else if (waiting.length) showSummary("warn", names(waiting) + " not serving", r.findings);
  else showSummary("warn", "Not in full health", r.findings);
  byId("about").textContent = r.witness &&
    `revision ${count(r.revision)} · ${size(r.state_bytes)} of ${size(r.quota_bytes)} · as seen by ${r.witness}`;
}

function showTotals(state) {
  const load = state.clients ?? state.report.load;
  const total = (name, value, tone) => el("div", tone, el("dt", "", name), el("dd", "", value));
  byId("totals").replaceChildren(
    total(state.clients ? "p99 at clients" : "p99 in replicas", load.p99_ms ? millis(load.p99_ms) : "–", load.p99_ms > limitMs ? "bad" : ""),
    total("answers a second", count(load.answered_per_s)),
    total("failures a second", count(load.failed_per_s), load.failed_per_s > 0 ? "bad" : ""));
}

function showChart(state) {
  const series = state.clients
    ? [{ label: "p99 in replicas", field: "p99", colour: "--second", width: 1.25 }, { label: "p99 at clients", field: "client_p99", colour: "--accent", fill: true }]
    : [{ label: "median", field: "p50", colour: "--second", width: 1.25 }, { label: "p99", field: "p99", colour: "--accent", fill: true }];
  if (!drawChart) {
    drawChart = timeChart(byId("chart"), { series, log: true, x: s => clock(s * 1000), y: millis, yTick: decade });
    byId("key").append(...series.map(key).reverse(), el("span", "band", "verdict"), el("span", "mark", "new leader"));
  }
  points = points.concat(state.points ?? []).filter(p => p.at > state.now - shownSeconds * 1000);
  const columns = series.map(s => points.map(p => p[s.field] || null)), values = columns.flat().filter(Boolean);
  const now = state.now / 1000, from = Math.min(now - 20, (points[0]?.at ?? state.now) / 1000), events = state.events ?? [];
  drawChart([points.map(p => p.at / 1000), ...columns], {
    x: [from, now], y: [Math.min(1, ...values) * 0.8, Math.max(80, ...values) * 2.2],
    bands: events.filter(e => e.kind === "slow")
      .map(e => ({ from: e.at / 1000, to: e.until / 1000 || now, label: `${e.member}: ${verdictName(e.resource)}` })),
    marks: events.filter(e => e.kind === "leader").map(e => ({ at: e.at / 1000, label: e.member + " leads" })),
  });
}

function standing(m, r) {
  if (m.waiting && r.leader) return ["warn", m.waiting === "stopping" ? "stopping" : "not serving"];
  if (m.probation) return ["warn", "probation"];
  if (m.slow) return ["bad", verdictName(m.slow)];
  if (m.error || !m.figures) return ["plain", "no news"];
  if (m.troubles?.length) return ["warn", "in trouble"];
  return m.waiting ? ["warn", "waiting"] : ["good", "healthy"];
}

// roundTripTo is the middle one of the others' round trips to m, so that one slow observer does not count.
function roundTripTo(m, r) {
  const trips = r.members.map(other => other.figures?.round_trip_p99_ms[m.name]).filter(Boolean).sort((a, b) => a - b);
  return trips[(trips.length - 1) >> 1];
}

// catchUp shows how far a member has come: in bytes while it copies state, and then in log entries.
function catchUp(card, m, r) {
  const copying = m.figures?.copying;
  if (!m.figures || !r.leader || !(copying || m.waiting || m.slow === "behind")) {
    card.worstLag = 0;
    return null;
  }
  const bar = el("progress"), copied = m.figures.copied_bytes ?? 0;
  card.worstLag = Math.max(card.worstLag ?? 0, m.lag, 1);
  bar.value = Math.min(0.98, copying ? copied / Math.max(r.state_bytes, 1) : 1 - m.lag / card.worstLag);
  return el("div", "faint", bar, copying ? `Copied ${size(copied)} of about ${size(r.state_bytes)}` : `${count(m.lag)} entries to catch up`);
}

function showCard(card, m, r) {
  const [tone, verdict] = standing(m, r), f = m.figures, time = ms => ms ? millis(ms) : "–";
  const rows = [
    ["fsync p99", time(f?.fsync_p99_ms), "disk"],
    ["CPU wait", f ? millis(f.loop_delay_ms) : "–", "cpu"],
    ["Round trip", time(roundTripTo(m, r)), "network"],
    ["Entries behind", m.applied ? count(m.lag) : "–", "behind"],
    ["Clients", f ? count(f.clients) : "–"],
    ["Answers/s", f ? count(f.answered_per_s) : "–"],
  ];
  if (m.zone) rows.unshift(["Zone", m.zone + (m.zone === r.leader_zone ? " (should lead)" : "")]);
  card.className = "panel card " + tone;
  const name = el("h3", "", m.name), leads = m.name === r.leader;
  name.title = m.endpoint;
  card.firstChild.replaceChildren(
    el("div", "title", name, el("span", leads ? "leader" : "faint", leads ? "leader" : m.role === "unknown" || m.role === "waiting" ? "" : m.role), el("span", "pill", verdict)),
    el("dl", "", ...rows.flatMap(([label, value, resource]) => {
      const blame = resource && resource === m.slow ? "culprit" : "";
      return [el("dt", blame, label), el("dd", blame, value)];
    })),
    ...[catchUp(card, m, r)].filter(Boolean));
  cardHooks.forEach(hook => hook(card, m));
}

// showCards keeps each card's element, so that what a hook has added to it stays clickable.
function showCards(r) {
  if (r.members.length === 0) return;
  const wanted = r.members.map(m => {
    if (!cards.has(m.name)) cards.set(m.name, el("article", "", el("div", "body")));
    const card = cards.get(m.name);
    card.dataset.member = m.name;
    showCard(card, m, r);
    return card;
  });
  const shown = byId("replicas").children;
  if (shown.length !== wanted.length || wanted.some((card, i) => card !== shown[i])) byId("replicas").replaceChildren(...wanted);
}

function showMatrix(r) {
  const heading = m => el("th", m.slow ? "bad" : "", m.name);
  const cell = (from, to) => {
    const ms = from.figures?.round_trip_p99_ms[to.name];
    if (from === to) return el("td", "", "·");
    if (!from.figures) return el("td", "plain", "–");
    return ms ? el("td", ms > limitMs ? "bad" : ms > limitMs / 2.5 ? "warn" : "good", millis(ms)) : el("td", "bad", "none");
  };
  byId("matrix").replaceChildren(el("tr", "", el("th"), ...r.members.map(heading)),
    ...r.members.map(from => el("tr", "", heading(from), ...r.members.map(to => cell(from, to)))));
}

function showRelays(relays) {
  const time = ms => ms ? millis(ms) : "–";
  const verdict = relay => relay.slow ? verdictName(relay.slow) : relay.stopping ? "stopping" : "healthy";
  const row = (tag, tone, cells) => el("tr", tone, ...cells.map(text => el(tag, "", text)));
  byId("relay-panel").hidden = relays.length === 0;
  byId("relays").replaceChildren(row("th", "", ["Name", "Clients", "p99", "CPU wait", "Verdict"]),
    ...relays.map(relay => row("td", relay.slow ? "bad" : "", [relay.name + (relay.zone ? ` (${relay.zone})` : ""), count(relay.clients), time(relay.p99_ms), time(relay.pause_ms), verdict(relay)])));
}

function showTimeline(events) {
  const text = JSON.stringify(events);
  if (text === shownEvents) return; // which keeps a reader's selection
  shownEvents = text;
  byId("timeline").replaceChildren(...events.slice().sort((a, b) => a.at - b.at).reverse().map(e =>
    el("li", eventTones[e.kind] ?? "plain", el("time", "faint", clock(e.at)), el("i"), el("span", "", e.text))));
}

// besidePage leaves out any user and password in the page's URL, which fetch would refuse. The browser still sends them.
const besidePage = path => new URL(path, location.origin + location.pathname);
let loggedOut = false; // and so nothing more is asked, since each request would try the old password

async function fetchJSON(path, timeoutMs) {
  const response = await fetch(besidePage(path), { headers: { "X-Requested-With": "console" }, signal: AbortSignal.timeout(timeoutMs) });
  loggedOut ||= response.status === 401;
  return response.json();
}

async function poll() {
  let state;
  try {
    state = await fetchJSON("console.json?after=" + (points.at(-1)?.at ?? 0), patienceMs);
  } catch {
    if (loggedOut) {
      showSummary("bad", "Your login is no longer accepted", ["What follows is out of date. Reload the page to log in again."]);
      document.body.classList.add("stale");
      return;
    }
    showSummary("bad", "This console has stopped answering", ["What follows is out of date. Any other replica's console shows the whole cluster too."]);
  }
  setTimeout(poll, pollMs);
  document.body.classList.toggle("stale", !state?.report?.members.length);
  if (!state?.report) return;
  summarize(state.report);
  showTotals(state);
  showChart(state);
  showCards(state.report);
  showRelays(state.report.relays ?? []);
  showMatrix(state.report);
  showTimeline(state.events ?? []);
}

// showActivity keeps each table's frame, and so how far a reader has scrolled it.
function showActivity({ tables, remarks }) {
  const row = (tag, cells) => el("tr", "", ...cells.map(text => el(tag, "", text)));
  const parent = byId("activity");
  if (tables.map(t => "top-" + t.name).join() !== [...parent.children].map(frame => frame.id).join()) {
    parent.replaceChildren(...tables.map(t => Object.assign(el("div", "scrolls", el("h3", "", t.title), el("table")), { id: "top-" + t.name })));
  }
  tables.forEach(t => byId("top-" + t.name).lastChild.replaceChildren(row("th", t.columns), ...t.rows.map(cells => row("td", cells))));
  byId("remarks").replaceChildren(...remarks.map(remark => el("li", "", remark)));
}

async function pollActivity() {
  const selection = getSelection(), copying = !selection.isCollapsed && byId("activity").contains(selection.anchorNode);
  if (copying) byId("remarks").replaceChildren(el("li", "", "Paused while text is selected."));
  try {
    if (!copying && !document.hidden) showActivity(await fetchJSON("activity.json", activityPatienceMs));
  } catch {
    showActivity({ tables: [], remarks: ["No answer."] });
  }
  if (!loggedOut) setTimeout(pollActivity, activityPollMs);
}

poll();
pollActivity();

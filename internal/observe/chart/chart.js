"use strict";

const limitMs = 25; // the p99 above which a scheduler notices

// el makes an element. Strings become text, so nothing that is shown can be taken for markup.
function el(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children.filter(child => child != null && child !== false));
  return e;
}

function colour(name) {
  return name.startsWith("--") ? getComputedStyle(document.documentElement).getPropertyValue(name) : name;
}

function millis(ms) {
  if (ms < 9.95) return ms.toFixed(1) + " ms";
  if (ms < 999.5) return ms.toFixed(0) + " ms";
  return (ms / 1000).toFixed(ms < 9950 ? 1 : 0) + " s";
}

function count(n) { return Math.round(n).toLocaleString("en"); }

function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"], i = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const n = bytes / 1024 ** i;
  return n.toFixed(i > 0 && n < 10 ? 1 : 0) + " " + units[i];
}

// key makes the legend's entry for a series.
function key(series) {
  const entry = el("span", "", series.label);
  entry.style.setProperty("--swatch", series.colour.startsWith("--") ? `var(${series.colour})` : series.colour);
  return entry;
}

// timeChart draws in box, whose size it follows, and returns the function that gives it data.
//
//   series:  [{label, colour, width, fill}]
//   log:     a logarithmic scale of milliseconds, with a line at limitMs
//   x, y:    format a value of each axis; yTick is for y's axis, if that differs
//
// That function takes uPlot's columns, and {x: [from, to], y: [from, to], bands: [{from, to, label}],
// marks: [{at, label}]}.
function timeChart(box, { series, log, x, y, yTick = y }) {
  let view = { x: [0, 1], y: [1, 10], bands: [], marks: [] };
  const font = "12px " + getComputedStyle(document.body).fontFamily;
  const axis = { font, stroke: () => colour("--faint"), ticks: { show: false }, grid: { stroke: () => colour("--grid"), width: 1 } };
  const decades = (_u, _axis, from, to) => [0.1, 1, 10, 100, 1e3, 1e4].filter(v => v >= from && v <= to);
  const tip = el("div", "tip");
  tip.hidden = true;

  const plot = new uPlot({
    width: box.clientWidth, height: box.clientHeight, padding: [log ? 22 : 10, 12, 0, 0],
    legend: { show: false }, cursor: { y: false, drag: { x: false } },
    scales: { x: { time: false, range: () => view.x }, y: { distr: log ? 3 : 1, range: () => view.y } },
    axes: [
      { ...axis, size: 28, space: 76, incrs: [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600], values: (_, ticks) => ticks.map(x) },
      { ...axis, size: 62, values: (_, ticks) => ticks.map(yTick), ...(log && { splits: decades, filter: (_, ticks) => ticks }) },
    ],
    series: [{}, ...series.map(s => ({
      stroke: () => colour(s.colour), width: s.width ?? 2, points: { show: false },
      fill: s.fill && (() => colour(s.colour).trim() + "14"), fillTo: () => view.y[0],
    }))],
    hooks: {
      draw: [u => annotate(u, view, log)],
      setCursor: [u => {
        const i = u.cursor.idx;
        if ((tip.hidden = i == null || u.data[0][i] == null)) return;
        const lines = series.flatMap((s, n) => u.data[n + 1][i] == null ? [] : s.label + ": " + y(u.data[n + 1][i]));
        tip.textContent = [x(u.data[0][i]), ...lines].join("\n");
        tip.style.left = Math.max(0, Math.min(u.cursor.left + 76, box.clientWidth - tip.offsetWidth)) + "px";
      }],
    },
  }, [[], ...series.map(() => [])], box);
  box.append(tip);
  new ResizeObserver(() => plot.setSize({ width: box.clientWidth, height: box.clientHeight })).observe(box);
  return (columns, next) => {
    view = { bands: [], marks: [], ...next };
    plot.setData(columns);
  };
}

// annotate adds the bands, the marks and the limit. A label that would cover another is left out.
function annotate(u, view, log) {
  const c = u.ctx, { left, top, width, height } = u.bbox, px = uPlot.pxRatio;
  const xOf = value => Math.max(left, Math.min(left + width, u.valToPos(value, "x", true)));
  const line = (x0, y0, x1, y1, tone, dash) => {
    c.strokeStyle = colour(tone);
    c.lineWidth = 1.25 * px;
    c.setLineDash(dash.map(d => d * px));
    c.beginPath(); c.moveTo(x0, y0); c.lineTo(x1, y1); c.stroke();
  };
  const taken = []; // the labels so far
  const label = (text, x, y, tone) => {
    const w = c.measureText(text).width + 8 * px;
    x = Math.min(x, left + width - w);
    if (taken.some(other => other.y === y && x < other.x + other.w && other.x < x + w)) return;
    taken.push({ x, y, w });
    c.fillStyle = colour(tone);
    c.fillText(text, x, y);
  };
  c.save();
  c.font = `600 ${11.5 * px}px ${getComputedStyle(document.body).fontFamily}`;
  c.textAlign = "left";
  c.textBaseline = "middle";
  // The widest band is labelled first, or a short one's label would stand over it.
  const shownWidth = band => xOf(band.to) - xOf(band.from);
  for (const band of view.bands.filter(b => b.to > view.x[0]).sort((a, b) => shownWidth(b) - shownWidth(a))) {
    c.fillStyle = colour("--band");
    c.fillRect(xOf(band.from), top, Math.max(xOf(band.to) - xOf(band.from), px), height);
    if (log) label(band.label, xOf(band.from), top - 10 * px, "--bad");
  }
  for (const mark of view.marks.filter(m => m.at > view.x[0])) {
    line(xOf(mark.at), top, xOf(mark.at), top + height, "--faint", [2, 3]);
    label(mark.label, xOf(mark.at) + 6 * px, top + 11 * px, "--faint");
  }
  if (log) {
    const y = u.valToPos(limitMs, "y", true);
    line(left, y, left + width, y, "--bad", [6, 4]);
    c.textAlign = "right";
    c.fillStyle = colour("--bad");
    c.fillText(limitMs + " ms", left - 5 * px, y);
  }
  c.restore();
}

function decade(ms) { return ms >= 1000 ? ms / 1000 + " s" : ms + " ms"; }

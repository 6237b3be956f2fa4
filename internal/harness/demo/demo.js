// The demo's buttons. This runs after console.js, and only in the demo.

const buttons = [
  ["disk", "Disk", "Add 300 ms to every sync"],
  ["cpu", "CPU", "Let it run for 5 ms in every 100"],
  ["network", "Network", "Delay what its peers send by 50 ms"],
  ["kill", "Kill", "End the process, as a crash would"],
  ["heal", "Heal", "Remove the fault, or start it again"],
];
let faults = {};

function showFaults() {
  for (const button of document.querySelectorAll(".controls button")) {
    const fault = faults[button.closest(".card").dataset.member], action = button.dataset.action;
    button.ariaPressed = action === fault;
    button.disabled = action === (fault || "heal");
  }
}

async function askDemo(path, method) {
  const response = await fetch("demo/" + path, { method }).catch(() => null); // the console reports a lost connection
  if (response?.ok) faults = await response.json();
  // With every replica dead, nobody names the members, and a page that has just loaded would have nothing to heal them by.
  if (cards.size === 0) showCards({ members: Object.keys(faults).sort().map(name => ({ name, role: "unknown" })) });
  showFaults();
}

cardHooks.push((card, member) => {
  if (card.querySelector(".controls")) return;
  card.append(el("div", "controls", el("p", "faint", "Slow it down"), ...buttons.map(([action, label, help]) => {
    const button = el("button", "", label);
    button.dataset.action = action;
    button.title = help;
    button.ariaLabel = `${label}, ${member.name}: ${help}`;
    button.onclick = () => askDemo(`${member.name}/${action}`, "POST");
    return button;
  })));
  queueMicrotask(showFaults);
});

document.querySelector("h1").after(el("p", "faint", "Demo: slow the leader, and watch the blue line."));
askDemo("faults");
setInterval(askDemo, 1000, "faults");

// Polls the nodes, draws their answers, and handles the operator's input.
//
// Invariant: a display that is out of date says so and is greyed out, because a stale green status would
// mislead the operator.

import { chooseCutoff, showBooks } from "./books.js";
import { followPointer, showCharts } from "./charts.js";
import { Cluster, siteName } from "./cluster.js";
import { byId, clock, html, sentence, show } from "./draw.js";
import { forgetLookup, lookUp, showHottest, showStatement } from "./ledger.js";
import { showCluster, showVerdict } from "./map.js";
import { showApprovals, showAuditLog, showDisks, showDuties } from "./oversight.js";
import { request } from "./request.js";
import { showTimeline, degradedPeriods, mergeEvents } from "./timeline.js";

const VIEWS_EVERY_MS = 400;
const LEDGER_EVERY_MS = 3000;
const SWITCHES = {
  link: ["Cut the link", "Heal the link"],
  a: ["Kill site A", "Start site A"],
  b: ["Kill site B", "Start site B"],
  witness: ["Kill the witness", "Start the witness"],
};

const cluster = new Cluster();
const main = document.querySelector("main");
const lab = { broken: null, busy: new Set(), error: null };
/** The data of the last successful refresh. */
let drawn = { at: null, seconds: [], degradedPeriods: [] };
/** The ID of the ledger that everything on the page belongs to. */
let shownLedger = null;

async function refresh() {
  const { ok, status, ledger, body } = await request(`/console/views?since=${cluster.since}`);
  lab.broken = body.lab;
  showLab();
  if (body.reason === "certificate_revoked") return showRevoked();
  if (status === 401 || status === 403) {
    return showStale(
      "The console needs an operator's login",
      "Run “meridian console”, and open the link that it prints.",
    );
  }
  if (!ok)
    return showStale(
      "The console has lost its connection",
      `The cluster itself may be healthy: ${body.message}.`,
    );
  // Another ledger reuses the numbers of audit entries and cut-offs, so nothing that is remembered may stay.
  if (ledger !== (shownLedger ??= ledger)) return location.reload();
  // Machines that were given up may still answer for the old ledger, and must not be shown.
  cluster.take(body.replaced_by ? { views: [] } : body);
  if (cluster.view) return draw();
  if (body.replaced_by) {
    return showStale(
      "The ledger has changed",
      `A recovery or a restore has replaced it with ledger ${body.replaced_by}. Run “meridian console” again, with that ledger's cluster file.`,
    );
  }
  if (body.revoked) return showRevoked();
  const awaited = Object.entries(body.silent).map(([node, why]) => `${node}: ${why}`);
  showStale("No node answers", "The cluster is down, or this machine cannot reach it.", awaited);
}

function draw() {
  const incidents = mergeEvents(cluster);
  drawn = { at: cluster.view.now_ms, seconds: cluster.seconds, degradedPeriods: degradedPeriods(incidents) };
  main.hidden = false;
  main.classList.remove("stale");
  showViewpoints();
  showCluster(cluster);
  drawCharts();
  showTimeline(cluster, incidents);
  showHottest(cluster.hottest);
  showDuties(cluster.view);
  showDisks(cluster.status.nodes);
}

function drawCharts() {
  showCharts(drawn.seconds, drawn.degradedPeriods);
}

function showStale(title, text, awaited) {
  main.classList.add("stale");
  showVerdict({
    tone: "bad",
    title,
    awaited,
    text: drawn.at ? `${text} The data shown is from ${clock(drawn.at)} UTC.` : text,
  });
}

function showRevoked() {
  showStale("Your certificate has been revoked", "The cluster itself may be healthy.");
}

function showViewpoints() {
  const option = ({ name }) => html("option", { value: name, disabled: !cluster.views.has(name) }, name);
  const group = (site) =>
    html("optgroup", { label: sentence(siteName(site)) }, cluster.nodesOf(site).map(option));
  const isChosen = cluster.views.has(cluster.chosen);
  const alone = cluster.views.size + Object.keys(cluster.silent).length === 1;
  const usual = alone
    ? `${viewpoint()} alone, with its own traffic`
    : `the best informed${isChosen ? "" : ` (${viewpoint()})`}`;
  show("viewpoint", html("option", { value: "" }, usual), !alone && ["a", "b", "witness"].map(group));
  byId("viewpoint").value = isChosen && !alone ? cluster.chosen : "";
}

function viewpoint() {
  return cluster.status?.seen_by;
}

function showLab() {
  const button = ([part, labels]) => {
    const broken = lab.broken[part];
    const attributes = { "data-part": part, "data-tone": broken && "good", disabled: lab.busy.has(part) };
    return html("button", attributes, labels[Number(broken)]);
  };
  show(
    "lab",
    lab.broken && [html("span", { class: "muted" }, "This is a lab:"), Object.entries(SWITCHES).map(button)],
    lab.error && html("span", { class: "note", "data-tone": "bad" }, lab.error),
  );
}

async function flip(part) {
  lab.busy.add(part);
  showLab();
  const { ok, body } = await request(`/console/lab/${part}`, { put: { broken: !lab.broken[part] } });
  lab.error = ok ? null : body.message;
  lab.busy.delete(part);
}

async function repeat(work, pauseMs) {
  try {
    await work();
  } catch (error) {
    showStale("The console has failed", `“meridian status” still works. ${error}.`);
    reportError(error);
  }
  setTimeout(repeat, pauseMs, work, pauseMs);
}

addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.part) flip(dataset.part);
  if (dataset.cutoff) chooseCutoff(dataset.cutoff);
  if (dataset.statement) showStatement(dataset.statement, viewpoint(), dataset.cursor);
  if (dataset.find) {
    lookUp(dataset.find, viewpoint());
    byId("lookup").scrollIntoView({ block: "nearest" });
  }
});
byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUp(event.target.elements.what.value.trim(), viewpoint());
});
byId("lookup").addEventListener("input", forgetLookup);
byId("viewpoint").addEventListener("change", ({ target }) => {
  cluster.chosen = target.value;
});
followPointer(drawCharts);

await repeat(refresh, VIEWS_EVERY_MS);
repeat(() => viewpoint() && showBooks(viewpoint()), LEDGER_EVERY_MS);
repeat(() => viewpoint() && showApprovals(viewpoint()), LEDGER_EVERY_MS);
repeat(() => viewpoint() && showAuditLog(viewpoint(), cluster.view.duties), LEDGER_EVERY_MS);

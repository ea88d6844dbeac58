// The console's panels about the operators' work: the audit log, proposals, the last backup and disk space.

import { isInReserve } from "./cluster.js";
import { age, count, html, moment, show } from "./draw.js";
import { badge, cannotSay, facts, note, table } from "./parts.js";
import { request } from "./request.js";

const ENTRIES_SHOWN = 50;
const HOUR_MS = 3_600_000;
const STANDBY_LAG_MAX_MS = 5_000;

const unread = (node) => note(`${node} has not been able to read the audit log yet.`);

/** The latest entries of the audit log, oldest first. An entry never changes, so each is fetched once. */
let entries = [];

export async function showAuditLog(node, duties) {
  if (!duties) return show("audit", unread(node));
  let after = Math.max(Number(entries.at(-1)?.number ?? 0), duties.entries - ENTRIES_SHOWN);
  while (after < duties.entries) {
    const { ok, body } = await request(`/v1/audit?after=${after}&limit=${ENTRIES_SHOWN}`, { node });
    if (!ok) return show("audit", cannotSay(node, body));
    if (!body.entries.length) break;
    entries = [...entries, ...body.entries].slice(-ENTRIES_SHOWN);
    after = Number(body.next);
  }
  const row = (it) => [
    it.number,
    moment(it.recorded_at ?? it.asked_at),
    it.operator,
    [it.what, it.approved_by && note(`Proposed by ${it.proposed_by}, and approved by ${it.approved_by}.`)],
  ];
  const columns = { Entry: "", Recorded: "", Operator: "", Act: "words" };
  show("audit", entries.length ? table(columns, entries.toReversed().map(row)) : note("It is empty."));
}

/** An approval stays open when it is used, so only the audit log shows that: how often, up to entry `through`. */
const uses = { counts: new Map(), refusals: new Map(), through: 0 };

/** Returns the failure, if the log could not be read to its end. A proposal has the number of its own entry. */
async function countUses(oldest, node) {
  uses.through = Math.max(uses.through, Number(oldest.proposal));
  for (;;) {
    const { ok, body } = await request(`/v1/audit?after=${uses.through}`, { node });
    if (!ok) return body;
    if (!body.entries.length) return null;
    for (const { proposal, outcome } of body.entries.filter((it) => it.approved_by)) {
      const tally = ["refused", "declined"].includes(outcome) ? uses.refusals : uses.counts;
      tally.set(proposal, (tally.get(proposal) ?? 0) + 1);
    }
    uses.through = Number(body.next);
  }
}

export async function showApprovals(node) {
  const open = [];
  let page;
  do {
    const { ok, body } = await request(`/v1/proposals?after=${open.at(-1)?.proposal ?? 0}`, { node });
    if (!ok) return show("approvals", cannotSay(node, body));
    page = body;
    open.push(...page.proposals);
  } while (page.proposals.length);
  const failure = open.some((it) => it.approved_by) && (await countUses(open[0], node));
  if (failure) return show("approvals", cannotSay(node, failure));
  open.sort((one, other) => stageOf(one) - stageOf(other));
  show(
    "approvals",
    open.length ? html("ul", {}, open.map(ofProposal)) : note("Nothing is waiting."),
    !page.two_person && note("The two-person rule is off.", "warn"),
  );
}

const STAGES = [
  ["awaits approval", "warn"],
  ["approved", "busy"],
  ["refused", "bad"],
  ["used", "quiet"],
];

function stageOf({ proposal, approved_by }) {
  if (!approved_by) return 0;
  return uses.refusals.has(proposal) ? 2 : uses.counts.has(proposal) ? 3 : 1;
}

function ofProposal(it) {
  const { proposal, proposed_by, approved_by, acts, count: total, expires } = it;
  return html(
    "li",
    {},
    html("b", {}, `Proposal ${proposal}, by ${proposed_by} `),
    badge(...STAGES[stageOf(it)]),
    acts.map((act) => html("p", { class: "words" }, act)),
    total > acts.length && note(`It has ${count(total)} acts in all.`, "warn"),
    approved_by && note(`Approved by ${approved_by}. Acts done under it: ${count(uses.counts.get(proposal) ?? 0)}.`),
    uses.refusals.has(proposal) && note(`Acts that the ledger refused: ${count(uses.refusals.get(proposal))}.`, "warn"),
    note(`It expires at ${moment(expires)} UTC.`),
  );
}

function standbyState({ is_obsolete, machines }) {
  if (is_obsolete) return badge("none for this ledger", "warn");
  if (machines.some((machine) => machine.stopped)) return badge("stopped by a failed check", "bad");
  const lagMs = Math.min(...machines.map((machine) => machine.lag_ms ?? Infinity));
  if (lagMs === Infinity) return badge("no cut reported", "bad");
  return [lagMs >= STANDBY_LAG_MAX_MS && [badge("behind", "bad"), " "], `${(lagMs / 1000).toFixed(1)} s behind`];
}

/** A duty is overdue when its alert in monitoring/alerts.yml says so. */
export function showDuties({ duties, now_ms, status }) {
  if (!duties) return show("duties", unread(status.seen_by));
  const failed = (hasFailed) => hasFailed && [badge("not sound", "bad"), " "];
  const last = (atMs, hours) => {
    if (atMs === 0) return badge("none in the last month", "warn");
    return [now_ms - atMs > hours * HOUR_MS && [badge("overdue", "warn"), " "], `${moment(atMs)}, ${age(now_ms - atMs)}`];
  };
  show(
    "duties",
    facts({
      "Backup finished": last(duties.backup_ms, 26),
      "Backup checked": [failed(duties.backup_check_failed), last(duties.backup_check_ms, Infinity)],
      "Cut-off taken": last(duties.cutoff_ms, 26),
      "Verification finished": [failed(duties.verify_failed), last(duties.verify_ms, 8 * 24)],
      ...(status.standby && { Standby: standbyState(status.standby) }),
    }),
  );
}

export function showDisks(nodes) {
  const gigabytes = (bytes) => `${(bytes / 1e9).toLocaleString("en-US", { maximumFractionDigits: 1 })} GB`;
  const lasts = (space) => {
    if (isInReserve(space)) return badge("in its reserve", "bad");
    return space.seconds_left == null ? "–" : count(Math.floor(space.seconds_left / 86_400));
  };
  const row = ({ name, disk_space: it }) =>
    it
      ? [name, ...[it.size_bytes, it.free_bytes, it.reserve_bytes].map(gigabytes), lasts(it)]
      : [name, "–", "–", "–", "–"];
  const columns = { Node: "", Size: "figure", Free: "figure", Reserve: "figure", "Days left": "figure" };
  show("disks", table(columns, nodes.map(row)));
}

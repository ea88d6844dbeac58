// The console's panels about the operators' work: the audit log, waiting approvals, the last backup and disk space.

import { count, html, moment, show } from "./draw.js";
import { badge, cannotSay, facts, note, table } from "./parts.js";
import { request } from "./request.js";

const ENTRIES_SHOWN = 50;
const HOUR_MS = 3_600_000;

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

export async function showApprovals(node) {
  const open = [];
  let page;
  do {
    const { ok, body } = await request(`/v1/proposals?after=${open.at(-1)?.proposal ?? 0}`, { node });
    if (!ok) return show("approvals", cannotSay(node, body));
    page = body;
    open.push(...page.proposals);
  } while (page.proposals.length);
  const waiting = open.filter((it) => !it.approved_by);
  show(
    "approvals",
    waiting.length ? html("ul", {}, waiting.map(ofProposal)) : note("Nothing is waiting."),
    !page.two_person && note("The two-person rule is off.", "warn"),
  );
}

function ofProposal({ proposal, proposed_by, acts, count: total, expires }) {
  return html(
    "li",
    {},
    html("b", {}, `Proposal ${proposal}, by ${proposed_by}`),
    acts.map((act) => html("p", { class: "words" }, act)),
    total > acts.length && note(`It has ${count(total)} acts in all.`, "warn"),
    note(`It expires at ${moment(expires)} UTC.`),
  );
}

/** A duty is overdue when its alert in monitoring/alerts.yml says so. */
export function showDuties({ duties, now_ms, status }) {
  if (!duties) return show("duties", unread(status.seen_by));
  const last = (atMs, hours) => {
    if (atMs === null) return "not recorded before rules 4";
    if (atMs === 0) return badge("none in the last month", "warn");
    return [now_ms - atMs > hours * HOUR_MS && [badge("overdue", "warn"), " "], moment(atMs)];
  };
  show(
    "duties",
    facts({
      "Backup finished": last(duties.backup_ms, 26),
      "Cut-off taken": last(duties.cutoff_ms, 26),
      "Verification begun": last(duties.verify_ms, 8 * 24),
    }),
    note("Only its own command knows whether a verification succeeded."),
  );
}

export function showDisks(nodes) {
  const gigabytes = (bytes) => `${(bytes / 1e9).toLocaleString("en-US", { maximumFractionDigits: 1 })} GB`;
  const lasts = ({ free_bytes, reserve_bytes, seconds_left }) => {
    if (free_bytes < reserve_bytes) return badge("in its reserve", "bad");
    return seconds_left == null ? "–" : count(Math.floor(seconds_left / 86_400));
  };
  const row = ({ name, disk_space: it }) =>
    it
      ? [name, ...[it.size_bytes, it.free_bytes, it.reserve_bytes].map(gigabytes), lasts(it)]
      : [name, "–", "–", "–", "–"];
  const columns = { Node: "", Size: "figure", Free: "figure", Reserve: "figure", "Days left": "figure" };
  show("disks", table(columns, nodes.map(row)));
}

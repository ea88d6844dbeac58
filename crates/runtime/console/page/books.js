// The console's panels about cut-offs: whether the books balance, the latest cut-offs, and the members'
// positions at one of them.

import { count, html, moment, money, show } from "./draw.js";
import { badge, cannotSay, link, note, table } from "./parts.js";
import { request } from "./request.js";

const CUTOFFS_SHOWN = 10;

/** Oldest first. A cut-off never changes, so these are fetched again only when there is a new one. */
let cutoffs = [];
/** The number of the cut-off whose positions are shown, unless that is the latest. */
let chosen = null;

const verdict = ({ total }) =>
  BigInt(total) === 0n ? badge("the books balance", "good") : badge("out of balance", "bad");

export async function showBooks(node) {
  const { ok, status, body: latest } = await request("/v1/cutoffs/latest", { node });
  if (!ok) {
    const why = (words) => (status === 404 ? note(words) : cannotSay(node, latest));
    show("cutoff", why("A cut-off shows whether they balance. None has been taken yet."));
    show("cutoffs", why("None has been taken yet."));
    show("members-title", "Members");
    return show("members", why("The first cut-off will list them. Until then, look one up as “member 7”."));
  }
  const sum = `All balances add up to ${money(latest.total)} at cut-off ${latest.cutoff}`;
  show(
    "cutoff",
    html("p", { class: "total" }, html("b", {}, `Cut-off ${latest.cutoff}`), verdict(latest)),
    note(`${sum}, over ${count(latest.positions.length)} members and the issuer. ${moment(latest.asked_at)} UTC.`),
  );
  const wanted = Math.min(Number(latest.cutoff), CUTOFFS_SHOWN);
  if (cutoffs.length < wanted || cutoffs.at(-1).cutoff !== latest.cutoff)
    cutoffs = [...(await before(Number(latest.cutoff), wanted - 1, node)), latest];
  drawCutoffs();
}

async function before(number, wanted, node) {
  const found = [];
  while (found.length < wanted) {
    const limit = wanted - found.length;
    const { ok, body } = await request(`/v1/cutoffs?after=${number - 1 - limit}&limit=${limit}`, { node });
    if (!ok || !body.cutoffs.length) break;
    found.push(...body.cutoffs);
  }
  return found;
}

export function chooseCutoff(number) {
  chosen = number === cutoffs.at(-1).cutoff ? null : number;
  drawCutoffs();
}

/** The opening balances of new accounts are the only other way in which a position changes. */
const opened = (it) => BigInt(it.balance) - BigInt(it.previous_balance) - BigInt(it.net) - BigInt(it.issued);

function drawCutoffs() {
  const ofCutoff = (it) => [link(it.cutoff, { "data-cutoff": it.cutoff }), moment(it.asked_at), verdict(it)];
  show("cutoffs", table({ Number: "", Taken: "", Result: "figure" }, cutoffs.toReversed().map(ofCutoff)));

  const { cutoff, positions, issuer } = cutoffs.find((it) => it.cutoff === chosen) ?? cutoffs.at(-1);
  // The position comes first, because large amounts push the last columns out of view.
  const headings = ["Position", "Previous", "Net", "Debits", "Credits", "Issued", "Opened", "Held"];
  const figures = Object.fromEntries(headings.map((it) => [it, "figure"]));
  // A cut-off from before the ledger had payments has only the balances.
  const ofMember = (it) => [
    link(`member ${it.member}`, { "data-find": `member ${it.member}` }),
    html("b", {}, money(it.balance)),
    money(it.previous_balance),
    ...(it.net ? [it.net, it.debits, it.credits, it.issued, opened(it), it.held].map(money) : Array(6).fill("–")),
  ];
  show("members-title", `Members at cut-off ${cutoff}`);
  show("members", table({ Member: "", ...figures }, positions.map(ofMember)), issuer != null && note(`The issuer's position is ${money(issuer)}.`));
}

// The console's panels about money: the hottest accounts, the last cut-off, and lookups.

import { byId, clock, count, day, html, money, sentence, show, svg } from "./draw.js";
import { request } from "./request.js";

const note = (words, tone) => html("p", { class: "note", "data-tone": tone }, words);
const account = (number) => html("button", { class: "account", "data-account": number }, number);
const badge = (words, tone) =>
  html("span", { class: "badge", "data-tone": tone }, words.replaceAll("_", " "));
const facts = (pairs) =>
  html(
    "dl",
    {},
    Object.entries(pairs).map(
      ([name, value]) => value != null && [html("dt", {}, name), html("dd", {}, value)],
    ),
  );

export function showHottest(hottest) {
  const share = (rate) => `${(100 * rate) / hottest[0].total}%`;
  const row = (hot) =>
    html(
      "li",
      { title: `${count(hot.debits)} debits and ${count(hot.credits)} credits a second` },
      account(hot.account),
      html("b", {}, `${count(hot.total)}/s`),
      svg(
        "svg",
        {},
        svg("rect", { class: "debits", width: share(hot.debits), height: "100%" }),
        svg("rect", { class: "credits", x: share(hot.debits), width: share(hot.credits), height: "100%" }),
      ),
    );
  const legend = html(
    "div",
    { class: "legend" },
    ["debits", "credits"].map((it) => html("span", { class: `dot ${it}` }, it)),
  );
  show(
    "hottest",
    hottest.length ? [html("ol", {}, hottest.map(row)), legend] : note("No account stands out."),
  );
}

export async function showCutoff(node) {
  const { ok, status, body } = await request("/v1/cutoffs/latest", { node });
  if (!ok)
    return show(
      "cutoff",
      note(status === 404 ? "None has been taken yet." : `${node} cannot say: ${body.message}.`),
    );
  const [balances, at] = [BigInt(body.total) === 0n, Date.parse(body.asked_at)];
  show(
    "cutoff",
    html(
      "p",
      { class: "total" },
      html("b", {}, money(body.total)),
      balances ? badge("the books balance", "good") : badge("out of balance", "bad"),
    ),
    note(
      `The sum of every balance at cut-off ${body.cutoff}, over ${count(body.positions.length)} members and the issuer. ${day(at)} ${clock(at)} UTC.`,
    ),
  );
}

let lookups = 0;

export async function lookUp(what, node) {
  const [turn, isAccount] = [++lookups, /^\d+$/.test(what)];
  byId("lookup").elements.what.value = what;
  if (!/^[\w-]+$/.test(what))
    return show("found", note("That is neither a transfer's ID nor an account's number.", "bad"));
  show("found", note(`Asking ${node}…`));
  const { ok, status, body } = await request(`/v1/${isAccount ? "accounts" : "transfers"}/${what}`, { node });
  if (turn !== lookups) return;
  // Only a 400 or a 404 is shown as the ledger's answer. A node that could not answer must never look like a
  // transfer that did not happen.
  const answer = ok
    ? (isAccount ? ofAccount : ofTransfer)(body)
    : status === 400 || status === 404
      ? note(`${sentence(body.message)}.`, "warn")
      : note(`${node} cannot say: ${body.message}.`, "bad");
  show("found", answer, html("small", {}, `Asked of ${node} at ${clock(Date.now())} UTC.`));
}

function ofAccount({ member, balance, overdraft_limit, status }) {
  return facts({
    Balance: html("b", {}, money(balance)),
    "Overdraft limit": money(overdraft_limit),
    Member: member,
    Status: badge(status, status === "open" ? "good" : "warn"),
  });
}

function ofTransfer({ outcome, reason, amount, debit, credit }) {
  return facts({
    Outcome: badge(reason ? `${outcome}: ${reason}` : outcome, outcome === "settled" ? "good" : "warn"),
    Amount: html("b", {}, money(amount)),
    Debit: account(debit),
    Credit: account(credit),
  });
}

// The console's panels about money: the hottest accounts, lookups and statements.

import { byId, clock, count, html, moment, money, sentence, show, svg } from "./draw.js";
import { account, badge, cannotSay, facts, note, table } from "./parts.js";
import { request } from "./request.js";

const POSTINGS_SHOWN = 50;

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

let lookups = 0;

export async function lookUp(what, node) {
  const [turn, isAccount] = [++lookups, /^\d+$/.test(what)];
  byId("lookup").elements.what.value = what;
  byId("statement-panel").hidden = true;
  const member = /^member\s*(\d+)$/i.exec(what)?.[1];
  if (!member && !/^[\w-]+$/.test(what))
    return show("found", note("That is neither a transfer's ID, an account's number nor a member.", "bad"));
  show("found", note(`Asking ${node}…`));
  const [path, describe] = member
    ? [`members/${member}/position`, ofMember]
    : isAccount
      ? [`accounts/${what}`, ofAccount]
      : [`transfers/${what}`, ofTransfer];
  const { ok, status, body } = await request(`/v1/${path}`, { node });
  if (turn !== lookups) return;
  // Only a 400 or a 404 is shown as the ledger's answer. A node that could not answer must never look like a
  // transfer that did not happen.
  const answer = ok
    ? describe(body)
    : status === 400 || status === 404
      ? note(`${sentence(body.message)}.`, "warn")
      : cannotSay(node, body);
  show("found", answer, html("small", {}, `Asked of ${node} at ${clock(Date.now())} UTC.`));
  if (ok && isAccount) await showStatement(what, node);
}

/** Shows one page of an account's postings: the newest, or those from `cursor` on. */
export async function showStatement(number, node, cursor = "") {
  const turn = ++lookups;
  const query = new URLSearchParams({ limit: POSTINGS_SHOWN, cursor });
  const { ok, body } = await request(`/v1/accounts/${number}/statement?${query}`, { node });
  if (turn !== lookups) return;
  show("statement-title", `Statement of account ${number}`);
  show("statement", ok ? ofStatement(number, body) : cannotSay(node, body));
  byId("statement-panel").hidden = false;
  byId("statement").scrollTop = 0;
}

function ofStatement(number, { postings, next, opening_balance }) {
  const columns = {
    Time: "",
    Transfer: "",
    "Other account": "",
    Reference: "words",
    Amount: "figure",
    Balance: "figure",
  };
  const row = (it) => [
    moment(it.time),
    it.transfer,
    it.funding ? "the issuer" : it.counterparty && account(it.counterparty),
    it.reference,
    money(it.amount),
    money(it.balance),
  ];
  return [
    postings.length > 0 && table(columns, postings.map(row)),
    next
      ? html("button", { "data-statement": number, "data-cursor": next }, "Older postings")
      : note(`The opening balance was ${money(opening_balance)}.`),
  ];
}

function ofMember({ balance, held, overdraft_limit, available }) {
  return facts({
    Position: html("b", {}, money(balance)),
    Held: money(held),
    "Overdraft limits": money(overdraft_limit),
    Available: money(available),
  });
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

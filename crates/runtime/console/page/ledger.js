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
/** The page of postings that is shown. It stays if the next one cannot be had. */
let statement = null;

const noNode = () => note("No node answers.", "bad");

/** An answer must not stay under another question. */
export function forgetLookup() {
  lookups += 1;
  statement = null;
  byId("statement-panel").hidden = true;
  show("found");
}

export async function lookUp(what, node) {
  forgetLookup();
  const [turn, isAccount] = [lookups, /^\d+$/.test(what)];
  byId("lookup").elements.what.value = what;
  const member = /^member\s*(\d+)$/i.exec(what)?.[1];
  if (!member && !/^[\w-]+$/.test(what))
    return show("found", note("That is neither a transfer's ID, an account's number nor a member.", "bad"));
  if (!node) return show("found", noNode());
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
  const { ok, body } = node ? await request(`/v1/accounts/${number}/statement?${query}`, { node }) : {};
  if (turn !== lookups) return;
  if (ok) statement = body;
  show("statement-title", `Statement of account ${number}`);
  show("statement", !ok && (node ? cannotSay(node, body) : noNode()), statement && ofStatement(number, statement));
  byId("statement-panel").hidden = false;
  byId("statement").scrollTop = 0;
}

const phrases = (...parts) => parts.filter(Boolean).join(", ");

function kindOf({ funding, amount, step, leg, code }) {
  if (funding) return amount.startsWith("-") ? "withdrawal" : "funding";
  return phrases(["payment", "post"][step] ?? "return", leg && `linked leg ${leg}`, code && `code ${code}`);
}

function ofStatement(number, { postings, next, opening_balance }) {
  const columns = {
    Time: "",
    Transfer: "",
    Kind: "",
    "Other account": "",
    Reference: "words",
    Amount: "figure",
    Balance: "figure",
  };
  const row = (it) => [
    moment(it.time),
    it.transfer,
    kindOf(it),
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

function ofMember(position) {
  const { balance, held, overdraft_limit, available, net_debit, status, cap, headroom, low } = position;
  return facts({
    Position: html("b", {}, money(balance)),
    Held: money(held),
    "Overdraft limits": money(overdraft_limit),
    Available: money(available),
    Status: badge(status, status === "active" ? "good" : "warn"),
    "Net debit": money(net_debit),
    Cap: cap && money(cap),
    Headroom: cap && [money(headroom), low && [" ", badge("low", "warn")]],
  });
}

function ofAccount({ member, balance, held, overdraft_limit, available, status }) {
  return facts({
    Balance: html("b", {}, money(balance)),
    Held: money(held),
    "Overdraft limit": money(overdraft_limit),
    Available: money(available),
    Member: member,
    Status: badge(status, status === "open" ? "good" : "warn"),
  });
}

/** `state` and not `outcome` says how a hold has ended. */
function ofTransfer({ id, time, state, reason, amount, debit, credit, linked, returned, reference, expires, steps }) {
  const leg = (it, index) => [`Linked leg ${index + 1}`, [money(it.amount), " to ", account(it.credit)]];
  return [
    facts({
      Transfer: id,
      Time: `${moment(time)} UTC`,
      Outcome: badge(reason ? `${state}: ${reason}` : state, state === "settled" ? "good" : "warn"),
      Amount: html("b", {}, money(amount)),
      Debit: account(debit),
      Credit: account(credit),
      ...Object.fromEntries(linked.map(leg)),
      Returned: returned === "0" ? null : money(returned),
      Reference: reference && html("span", { class: "words" }, reference),
      Expires: state === "held" ? `${moment(expires)} UTC` : null,
    }),
    steps.length > 1 && html("ol", { class: "steps" }, steps.map(ofStep)),
  ];
}

function ofStep({ kind, amount, outcome, reason, code, time, return_id }) {
  const result = phrases(outcome, reason?.replaceAll("_", " "), code && `code ${code}`, return_id && `ID ${return_id}`);
  return html("li", { title: time }, `${sentence(kind)} of ${money(amount)}: ${result}`);
}

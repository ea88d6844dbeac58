// The small elements that several panels share.

import { html } from "./draw.js";

export const note = (words, tone) => html("p", { class: "note", "data-tone": tone }, words);
export const link = (words, data) => html("button", { class: "plain", ...data }, words);
export const account = (number) => link(number, { "data-find": number });
export const badge = (words, tone) =>
  html("span", { class: "badge", "data-tone": tone }, words.replaceAll("_", " "));
export const facts = (pairs) =>
  html(
    "dl",
    {},
    Object.entries(pairs).map(
      ([name, value]) => value != null && [html("dt", {}, name), html("dd", {}, value)],
    ),
  );

/** `columns` maps each heading to its cells' class. */
export function table(columns, rows) {
  const kinds = Object.values(columns);
  const row = (name, cells) =>
    html(
      "tr",
      {},
      cells.map((cell, index) => html(name, { class: kinds[index] }, cell)),
    );
  const body = rows.map((cells) => row("td", cells));
  return html("table", {}, html("thead", {}, row("th", Object.keys(columns))), html("tbody", {}, body));
}

export const cannotSay = (node, { message }) => note(`${node} cannot say: ${message}.`, "bad");

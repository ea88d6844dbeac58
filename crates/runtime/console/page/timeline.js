// One story out of every node's events. Many nodes tell of the same thing, and it gets one line.

import { siteName } from "./cluster.js";
import { clock, day, duration, html, list, sentence, show } from "./draw.js";

/** Reports that are alike and closer than this are of one happening. */
const SAME_WITHIN_MS = 1500;
const LINES_MAX = 100;
const TONES = { ERROR: "bad", WARN: "warn" };
const MODES = ["normal", "degraded", "recovering"];
const GOOD_NEWS = ["normal", "resumed", "grant_released"];

export function showTimeline(cluster, story) {
  const line = (happening) => {
    const { event, level, at_ms } = happening;
    const stamp = `${clock(at_ms)}.${String(at_ms % 1000).padStart(3, "0")}`;
    const isToday = day(at_ms) === day(cluster.now * 1000);
    return html(
      "li",
      { "data-tone": TONES[level] ?? (GOOD_NEWS.includes(event) ? "good" : "quiet") },
      html("time", { class: "dot" }, isToday ? stamp : `${day(at_ms).slice(5)} ${clock(at_ms)}`),
      html("span", {}, words(cluster, happening)),
    );
  };
  show("timeline", story.slice(-LINES_MAX).reverse().map(line));
}

/** The times in which a grant was held, as pairs of Unix seconds. */
export function spells(story) {
  const grants = story.filter(({ event }) => event === "grant_held" || event === "grant_released");
  const spell = (grant, place) => [grant.at_ms / 1000, (grants[place + 1]?.at_ms ?? Infinity) / 1000];
  return grants.flatMap((grant, place) => (grant.event === "grant_held" ? [spell(grant, place)] : []));
}

/** Oldest first. */
export function tell(cluster) {
  const [story, latest] = [[], new Map()];
  for (const report of reports(cluster)) {
    const key = [report.event, topic(cluster, report)].join();
    let happening = latest.get(key);
    // A node that was away tells of a grant late. Its epoch says that it is the same one.
    if (!happening || (!report.epoch && report.at_ms > happening.at_ms + SAME_WITHIN_MS)) {
      happening = { ...report, tellers: new Set(), pauseMs: 0 };
      latest.set(key, happening);
      story.push(happening);
    }
    happening.tellers.add(report.teller);
    happening.pauseMs = Math.max(happening.pauseMs, report.leaderless_ms ?? 0);
  }
  return joinSubjects(story);
}

/** Nodes share a line only if the very same others lost or regained them, or two faults read as a third. */
function joinSubjects(story) {
  const latest = new Map();
  return story.filter((happening) => {
    if (!happening.subject) return true;
    const key = [happening.event, ...[...happening.tellers].sort()].join();
    const earlier = latest.get(key);
    const isNew = !earlier || happening.at_ms > earlier.at_ms + SAME_WITHIN_MS;
    if (isNew) latest.set(key, Object.assign(happening, { subjects: new Set() }));
    latest.get(key).subjects.add(happening.subject);
    return isNew;
  });
}

function topic(cluster, { event, teller, subject, epoch, message }) {
  if (subject) return subject;
  if (["resumed", "unavailable"].includes(event)) return cluster.siteOf(teller);
  return epoch ?? message;
}

/** Leaves out what is news only to a node that has just started or returned. */
function* reports(cluster) {
  const [missed, starting] = [new Set(), new Set()];
  for (const report of cluster.events) {
    const { event, teller, nodes, holder } = report;
    const site = cluster.siteOf(teller);
    if (event === "started") starting.add(teller);
    if (event === "contact_lost" || event === "contact_made") {
      for (const subject of nodes.split(", ")) {
        const pair = `${teller} ${subject}`;
        if (event === "contact_lost" ? missed.add(pair) : missed.delete(pair)) yield { ...report, subject };
      }
    } else if (event === "resumed" || event === "unavailable") {
      if (site !== "witness" && !(event === "resumed" && starting.has(teller))) yield report;
    } else if (!holder || holder === site) {
      yield report;
    }
    if (MODES.includes(event)) starting.delete(teller);
  }
}

function words(cluster, { event, message, tellers, subjects, pauseMs, epoch }) {
  const who = names(cluster, tellers).replace(/^(site|the) /, sentence);
  switch (event) {
    case "started":
      return `${who} started`;
    case "peer_stopped":
      return message;
    case "stopping":
      return `${who} began to hand over`;
    case "contact_lost":
      return `${who} lost contact with ${names(cluster, subjects)}`;
    case "contact_made":
      return `${who} regained contact with ${names(cluster, subjects)}`;
    case "resumed":
      return `${who} resumed, after ${duration(pauseMs)} without a leader`;
    case "unavailable":
      return `${who} began to refuse calls`;
  }
  const text = sentence(message.replace(/\bsite ([ab])\b/g, (_, site) => siteName(site)));
  return epoch ? `${text} (epoch ${epoch})` : text;
}

/** A site, or most of a large one, goes by its own name. */
function names(cluster, nodes) {
  const ofSite = (site) => {
    const all = cluster.nodesOf(site).map((node) => node.name);
    const some = all.filter((name) => nodes.has(name));
    const rest = all.filter((name) => !nodes.has(name));
    if (!rest.length) return siteName(site);
    return some.length > 3 && rest.length < some.length ? `${siteName(site)} (except ${list(rest)})` : some;
  };
  return list(["a", "b", "witness"].flatMap(ofSite));
}

// Merges all nodes' events into one timeline. When several nodes report the same thing, it gets one line.

import { siteName } from "./cluster.js";
import { clock, day, duration, html, list, sentence, show } from "./draw.js";

/** Matching reports that are closer together than this describe the same incident. */
const SAME_WITHIN_MS = 1500;
const LINES_MAX = 100;
const TONES = { ERROR: "bad", WARN: "warn" };
const MODES = ["normal", "degraded", "recovering"];
const GOOD_NEWS = ["normal", "resumed", "grant_released"];

export function showTimeline(cluster, incidents) {
  const line = (incident) => {
    const { event, level, at_ms } = incident;
    const stamp = `${clock(at_ms)}.${String(at_ms % 1000).padStart(3, "0")}`;
    const isToday = day(at_ms) === day(cluster.now * 1000);
    return html(
      "li",
      { "data-tone": TONES[level] ?? (GOOD_NEWS.includes(event) ? "good" : "quiet") },
      html("time", { class: "dot" }, isToday ? stamp : `${day(at_ms).slice(5)} ${clock(at_ms)}`),
      html("span", {}, words(cluster, incident)),
    );
  };
  show("timeline", incidents.slice(-LINES_MAX).reverse().map(line));
}

/** Returns the periods in which a grant was held, as pairs of Unix seconds. */
export function degradedPeriods(incidents) {
  const grants = incidents.filter(({ event }) => event === "grant_held" || event === "grant_released");
  const period = (grant, index) => [grant.at_ms / 1000, (grants[index + 1]?.at_ms ?? Infinity) / 1000];
  return grants.flatMap((grant, index) => (grant.event === "grant_held" ? [period(grant, index)] : []));
}

/** Returns the merged incidents, oldest first. */
export function mergeEvents(cluster) {
  const [incidents, latest] = [[], new Map()];
  for (const report of reports(cluster)) {
    const key = [report.event, topic(cluster, report)].join();
    let incident = latest.get(key);
    // A node that was cut off reports a grant late. The number shows that it is the same grant.
    if (!incident || (!report.number && report.at_ms > incident.at_ms + SAME_WITHIN_MS)) {
      incident = { ...report, reporters: new Set(), pauseMs: 0 };
      latest.set(key, incident);
      incidents.push(incident);
    }
    incident.reporters.add(report.reporter);
    incident.pauseMs = Math.max(incident.pauseMs, report.leaderless_ms ?? 0);
  }
  return joinSubjects(incidents);
}

/**
 * Merges the lines about several nodes, but only if exactly the same nodes lost or regained contact with
 * them. Otherwise two separate faults could look like a different, single one.
 */
function joinSubjects(incidents) {
  const latest = new Map();
  return incidents.filter((incident) => {
    if (!incident.subject) return true;
    const key = [incident.event, ...[...incident.reporters].sort()].join();
    const earlier = latest.get(key);
    const isNew = !earlier || incident.at_ms > earlier.at_ms + SAME_WITHIN_MS;
    if (isNew) latest.set(key, Object.assign(incident, { subjects: new Set() }));
    latest.get(key).subjects.add(incident.subject);
    return isNew;
  });
}

function topic(cluster, { event, reporter, subject, number, message }) {
  if (subject) return subject;
  if (["resumed", "unavailable"].includes(event)) return cluster.siteOf(reporter);
  return number ?? message;
}

/** Yields the events, except those that only reflect a node starting or reconnecting. */
function* reports(cluster) {
  const [missed, starting] = [new Set(), new Set()];
  for (const report of cluster.events) {
    const { event, reporter, nodes, holder } = report;
    const site = cluster.siteOf(reporter);
    if (event === "started") starting.add(reporter);
    if (event === "contact_lost" || event === "contact_made") {
      for (const subject of nodes.split(", ")) {
        const pair = `${reporter} ${subject}`;
        if (event === "contact_lost" ? missed.add(pair) : missed.delete(pair)) yield { ...report, subject };
      }
    } else if (event === "resumed" || event === "unavailable") {
      if (site !== "witness" && !(event === "resumed" && starting.has(reporter))) yield report;
    } else if (!holder || holder === site) {
      yield report;
    }
    if (MODES.includes(event)) starting.delete(reporter);
  }
}

function words(cluster, { event, message, reporters, subjects, pauseMs, number }) {
  const who = names(cluster, reporters).replace(/^(site|the) /, sentence);
  switch (event) {
    case "started":
      return `${who} started`;
    case "peer_stopped":
      return message;
    case "stopping":
      return `${who} began to shut down`;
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
  return number ? `${text} (grant ${number})` : text;
}

/** Lists nodes in words. A whole site, or most of a large one, is listed by the site's name. */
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

// Draws the cluster's state: a summary in words, the sites and the links between them, and the leaders.

import { isInReserve, siteName } from "./cluster.js";
import { byId, count, duration, html, sentence, show, svg } from "./draw.js";

const OTHER = { a: "b", b: "a" };

export function showVerdict({ tone, mode, title, text, awaited = [], warnings = [] }) {
  byId("verdict").dataset.tone = tone;
  document.title = `${title} · Meridian`;
  show(
    "verdict",
    html(
      "div",
      {},
      html("h1", {}, mode && html("span", { class: "badge" }, mode), title),
      html("p", {}, text),
    ),
    notices("Waiting for", awaited),
    notices("Warnings", warnings),
  );
}

const notices = (heading, lines) =>
  lines.length > 0 &&
  html(
    "div",
    { class: "awaited" },
    html("h2", {}, heading),
    html(
      "ul",
      {},
      lines.map((it) => html("li", {}, it)),
    ),
  );

export function showCluster(cluster) {
  const { mode, waiting_for: awaited } = cluster.status;
  const warnings = cluster.warnings.map((it) => it.text);
  const { tone, ...words } = verdict(cluster, cluster.status);
  const isUneasy = tone === "good" && awaited.length + warnings.length > 0;
  showVerdict({ mode, awaited, warnings, tone: isUneasy ? "warn" : tone, ...words });
  show("map", site(cluster, "a"), middle(cluster), site(cluster, "b"));
  show(
    "partitions",
    cluster.status.partitions.map((it) => partition(cluster, it)),
  );
}

function verdict(cluster, { mode, grant, protection, evicted, slow_site, seen_by, nodes, out_of_space }) {
  const [holder, other] = grant ? [siteName(grant), siteName(OTHER[grant])] : [];
  if (out_of_space && mode !== "unavailable") {
    return { tone: "bad", title: "The disks are full", text: "New transfers are refused until space is freed. Reads go on." };
  }
  if (mode === "normal") {
    const drained = nodes.filter((node) => node.drain_state === "drained");
    const idle = ["a", "b"].find((it) => cluster.nodesOf(it).every((node) => node.drain_state === "drained"));
    const tone = nodes.every((node) => node.ready && !node.sidelined) && !drained.length ? "good" : "warn";
    return {
      tone,
      title: idle ? sentence(`${siteName(idle)} is drained`) : "Both sites serve",
      text: "Every transfer is saved in both sites before it is acknowledged.",
    };
  }
  if (mode === "degraded" && !grant) {
    const text = "Every transfer is saved in both sites, but a slow part makes it late.";
    return { tone: "warn", title: "Both sites serve, slowly", text };
  }
  if (mode === "degraded") {
    const granted = slow_site ? `Commits took too long with ${other}.` : "The witness has granted it service.";
    const why = evicted === OTHER[grant] ? `An operator has evicted ${other}.` : granted;
    const where = protection?.protected ? "and, encrypted, at the witness" : "only";
    const text = `${why} New transfers are saved in ${holder} ${where}.`;
    return { tone: "warn", title: sentence(`${holder} serves alone`), text };
  }
  if (mode === "recovering" && !reaches(nodes, "witness")) {
    const text = sentence(`${holder} serves, and keeps the grant until the witness is back.`);
    return { tone: "warn", title: "The ledger waits for the witness", text };
  }
  if (mode === "recovering") {
    const text = sentence(`${holder} holds the grant, and serves the members meanwhile.`);
    return { tone: "busy", title: sentence(`${other} is catching up`), text };
  }
  const here = cluster.siteOf(seen_by);
  const whole = refuses(cluster, here);
  if (!cluster.chosen && refuses(cluster, "a") && refuses(cluster, "b")) {
    const text = `${sentence(siteName(here))}: ${whyRefusing(cluster, here, cluster.status)}`;
    return { tone: "bad", title: "No site serves", text };
  }
  if (here === "witness") {
    const title = cluster.status.partitions.some((it) => it.leader) ? "Some accounts cannot be served" : "No site serves";
    return { tone: "bad", title, text: `That is the witness's view. ${whyRefusing(cluster, here, cluster.status)}` };
  }
  return {
    tone: "bad",
    title: `${whole ? sentence(siteName(here)) : seen_by} refuses calls`,
    text: `${whyRefusing(cluster, here, cluster.status)} Members are told to retry.`,
  };
}

const reaches = (nodes, site) => nodes.some((node) => node.site === site && node.up);

function refuses(cluster, site) {
  const own = cluster.statusesOf(site);
  return own.length > 0 && own.every((status) => status.mode === "unavailable");
}

function whyRefusing(cluster, here, { grant, nodes, partitions }) {
  if (grant && grant !== here && !reaches(nodes, grant)) {
    return `It cannot reach ${siteName(grant)}, which holds the grant, so any balance here could be out of date.`;
  }
  if (here in OTHER && !reaches(nodes, OTHER[here]) && !reaches(nodes, "witness")) {
    return `It reaches neither ${siteName(OTHER[here])} nor the witness. Bring either back, or repair its link.`;
  }
  const leaderless = partitions.filter((it) => !it.leader).length;
  if (!leaderless) return "Its leaders cannot serve yet.";
  return `It cannot reach a leader for ${leaderless} of ${partitions.length} partitions.`;
}

function siteState(cluster, name) {
  const [nodes, { grant, evicted, out_of_space }] = [cluster.nodesOf(name), cluster.status];
  const dead = nodes.filter((node) => !cluster.isAlive(node.name)).length;
  if (refuses(cluster, name)) return ["bad", "refusing"];
  if (dead === nodes.length) return ["bad", "no contact"];
  if (!cluster.statusesOf(name).length && !reaches(nodes, name)) return ["warn", "unreachable"];
  if (grant === OTHER[name]) {
    if (evicted === name) return ["warn", "evicted"];
    if (dead > 0) return ["warn", `lacks ${dead} of ${nodes.length} machines`];
    return reaches(cluster.roster, "witness") ? ["busy", "catching up"] : ["warn", "waits for the witness"];
  }
  if (nodes.every((node) => node.drain_state === "drained")) return ["warn", "drained"];
  if (!out_of_space) return ["good", "serving"];
  return nodes.some((node) => isInReserve(node.disk_space)) ? ["bad", "out of space"] : ["warn", "reads only"];
}

function site(cluster, name) {
  const [nodes, [tone, state]] = [cluster.nodesOf(name), siteState(cluster, name)];
  return html(
    "article",
    { class: "panel site", "data-site": name, "data-tone": tone },
    html(
      "div",
      { class: "heading" },
      html("h2", {}, sentence(siteName(name))),
      cluster.status.grant === name &&
        html("span", { class: "badge", "data-tone": "warn" }, "holds the grant"),
      html("span", { class: "badge" }, state),
    ),
    html(
      "ul",
      { class: nodes.length > 4 ? "nodes many" : "nodes" },
      nodes.map((node) => machine(cluster, node)),
    ),
    refuses(cluster, name) && html("p", { class: "why" }, whyRefusing(cluster, name, cluster.statusesOf(name)[0])),
  );
}

function spaceNotice(cluster, { name, disk_space }) {
  const isWarned = cluster.warnings.some(({ topic, about }) => topic === "disk_space" && about === name);
  return isWarned && (isInReserve(disk_space) ? "disk full" : "disk filling");
}

function machine(cluster, node) {
  const [tone, state] = condition(cluster, node);
  // A node that cannot reach the leaders does not know how far behind it is.
  const knowsLag = cluster.status.mode !== "unavailable";
  const caughtUp = node.missing_history_bytes ? "copying old history" : "caught up";
  const lag = node.ready ? caughtUp : knowsLag && `${count(node.entries_behind)} entries behind`;
  const sync = node.disk_sync_us != null && `sync ${duration(node.disk_sync_us / 1000)}`;
  const details = [lag, sync, spaceNotice(cluster, node)].filter(Boolean).join(" · ");
  return html(
    "li",
    { "data-tone": tone, title: [state, details, node.release && `release ${node.release}`, cluster.silent[node.name]].filter(Boolean).join("\n") },
    html("b", { class: "dot" }, node.name),
    html("span", {}, state),
    html("small", {}, details),
  );
}

function condition(cluster, { name, site, up, ready, drain_state, sidelined, catch_up }) {
  const { mode, seen_by, partitions } = cluster.status;
  if (drain_state === "stopping" || drain_state === "stopped") return ["warn", up ? "stopping" : "stopped"];
  if (!up && cluster.isAlive(name)) return ["warn", `cut off from ${seen_by}`];
  if (!up) return ["bad", name in cluster.silent ? "no answer" : "no contact"];
  if (catch_up) {
    const left = catch_up.seconds_left == null ? "" : `, ${catch_up.seconds_left} s left`;
    return ["busy", `copying: ${catch_up.percent}%${left}`];
  }
  if (site !== "witness" && cluster.views.get(name)?.status.mode === "unavailable") return ["bad", "refusing"];
  if (!ready && site !== "witness")
    return mode === "unavailable" ? ["warn", "waiting"] : ["busy", "catching up"];
  if (!ready && mode !== "unavailable") return ["warn", "not ready"];
  const led = partitions.filter((it) => it.leader === name).map((it) => it.id);
  if (!led.length && drain_state === "drained") return ["warn", "drained"];
  if (sidelined) return ["warn", "sidelined"];
  if (!led.length && [cluster.status.evicted, cluster.status.slow_site].includes(site)) return ["warn", "evicted"];
  return [
    "good",
    led.length > 4 ? `leads ${led.length} partitions` : led.length ? `leads ${led.join(", ")}` : "ready",
  ];
}

const LINKS = {
  up: ["good", (ms) => `${duration(ms)} round trip`],
  partial: ["warn", () => "partly cut"],
  cut: ["bad", () => "cut"],
  silent: ["quiet", () => "no contact"],
  unknown: ["quiet", () => "not known"],
};

function middle(cluster) {
  const link = (one, other, d, x, y) => {
    const { state, roundTripMs } = cluster.link(one, other);
    const [tone, words] = LINKS[state];
    const label = svg("text", { x, y }, words(roundTripMs));
    return svg(
      "g",
      { class: "link", "data-link": `${one}:${other}`, "data-state": state, "data-tone": tone },
      svg("path", { d }),
      label,
    );
  };
  const witness = cluster.nodesOf("witness")[0];
  const [tone, state] = condition(cluster, witness);
  const grant = cluster.status.grant;
  return svg(
    "svg",
    { viewBox: "0 0 380 170", class: "links" },
    link("a", "b", "M0 40H380", 190, 28),
    link("a", "witness", "M0 124H120", 60, 113),
    link("b", "witness", "M260 124H380", 320, 113),
    svg(
      "g",
      { class: "witness", "data-tone": tone },
      svg("rect", { x: 120, y: 94, width: 140, height: 60, rx: 10 }),
      svg("circle", { cx: 157, cy: 114, r: 4 }),
      svg("text", { x: 196, y: 119, class: "name" }, "Witness"),
      svg(
        "text",
        { x: 190, y: 140 },
        tone !== "good" ? state : grant ? `has chosen ${siteName(grant)}` : "no grant is held",
      ),
    ),
  );
}

function partition(cluster, { id, leader, term, voters }) {
  return html(
    "li",
    {
      "data-site": cluster.siteOf(leader),
      "data-tone": !leader && "bad",
      title: `term ${term}; voters ${voters.join(", ")}`,
    },
    html("small", {}, id),
    html("b", {}, leader ?? "no leader"),
  );
}

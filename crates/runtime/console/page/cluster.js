// The page's model of the cluster, built from the nodes' views. This file draws nothing.
//
// Each node reports its own view, and after a fault the views disagree. The page shows one node's view,
// called the viewpoint. It uses the others to tell a machine that is down from one that is only cut off.

export const SECONDS_KEPT = 300;
const EVENTS_KEPT = 5000;
const ACCOUNTS_SHOWN = 8;
/** Consecutive requests overlap by this many seconds, so that no event is missed. */
const OVERLAP_S = 3;

export const siteName = (site) => (site === "witness" ? "the witness" : `site ${site.toUpperCase()}`);

export const isInReserve = (space) => Boolean(space) && space.free_bytes < space.reserve_bytes;

export class Cluster {
  /** The views of the nodes that answered the last request, by name. */
  views = new Map();
  /** The error for each node that did not answer. It is empty if a node served the page directly. */
  silent = {};
  /** Every node, as listed in the latest view. */
  roster = [];
  /** The node that the operator chose as the viewpoint, if any. */
  chosen = "";
  /** Per-second statistics, by Unix time and then by node. They are kept after a node fails. */
  #seconds = new Map();
  #events = new Map();
  #hasNewNodes = true;

  /** The Unix time from which the next request should fetch statistics and events. */
  get since() {
    const clocks = [...this.views.values()].map((view) => Math.floor(view.now_ms / 1000));
    return this.#hasNewNodes || !clocks.length ? 0 : Math.min(...clocks) - OVERLAP_S;
  }

  take({ views, silent = {} }) {
    const hadAll = this.since === 0;
    this.#hasNewNodes = !hadAll && views.some((view) => !this.views.has(view.status.seen_by));
    this.views = new Map(views.map((view) => [view.status.seen_by, view]));
    this.silent = silent;
    this.roster = this.status?.nodes ?? this.roster;
    for (const [node, view] of this.views) this.#remember(node, view);
    for (const at of this.#seconds.keys()) if (at < this.now - SECONDS_KEPT) this.#seconds.delete(at);
    for (const key of [...this.#events.keys()].slice(0, -EVENTS_KEPT)) this.#events.delete(key);
  }

  #remember(node, { seconds, events }) {
    for (const second of seconds) {
      this.#seconds.set(second.at, (this.#seconds.get(second.at) ?? new Map()).set(node, second));
    }
    for (const event of events) this.#events.set(node + JSON.stringify(event), { ...event, reporter: node });
  }

  /**
   * The chosen node's view while that node answers, and otherwise the best-informed view. A higher grant
   * number is more recent.
   */
  get view() {
    const knowledge = ({ status }) => [
      this.siteOf(status.seen_by, status.nodes) !== "witness",
      status.grant_number,
      status.mode !== "unavailable",
      !status.draining,
      status.nodes.filter((node) => node.up).length,
    ];
    const better = (one, other) =>
      knowledge(other)
        .map((it, index) => it - knowledge(one)[index])
        .find(Boolean) ?? 0;
    return this.views.get(this.chosen) ?? [...this.views.values()].sort(better)[0];
  }

  get status() {
    return this.view?.status;
  }

  /** The viewpoint's warnings, and the other nodes' on anything else, as `meridian status` merges them. */
  get warnings() {
    const known = [...this.status.warnings];
    const isNews = (it) =>
      it.topic !== "standby" && !known.some(({ topic, about }) => topic === it.topic && about === it.about);
    for (const { status } of this.views.values()) known.push(...status.warnings.filter(isNews));
    return known;
  }

  /** In Unix seconds, by the viewpoint's clock and not the browser's. */
  get now() {
    return Math.floor((this.view?.now_ms ?? 0) / 1000);
  }

  get events() {
    return [...this.#events.values()].sort((one, other) => one.at_ms - other.at_ms);
  }

  siteOf(name, nodes = this.roster) {
    return nodes.find((node) => node.name === name)?.site;
  }

  nodesOf(site) {
    return this.roster.filter((node) => node.site === site);
  }

  /** The statuses that the site's own nodes report. */
  statusesOf(site) {
    return this.nodesOf(site).flatMap((node) => this.views.get(node.name)?.status ?? []);
  }

  /** Whether the node answers this page, or is up in the view of any node that does. */
  isAlive(name) {
    const sees = ({ status }) => status.nodes.some((node) => node.name === name && node.up);
    return [...this.views.values()].some(sees);
  }

  /** The state of the link between two locations, judged from the pairs of live nodes at its ends. */
  link(one, other) {
    const across = (from, to) =>
      this.statusesOf(from).flatMap((status) => status.nodes.filter((node) => node.site === to));
    const reports = [...across(one, other), ...across(other, one)];
    const pairs = reports.filter((node) => this.isAlive(node.name));
    const trips = pairs
      .filter((node) => node.up)
      .map((node) => node.round_trip_us / 1000)
      .sort((a, b) => a - b);
    if (!pairs.length) return { state: reports.length ? "silent" : "unknown" };
    if (!trips.length) return { state: "cut" };
    return { state: trips.length < pairs.length ? "partial" : "up", roundTripMs: trips[trips.length >> 1] };
  }

  /**
   * The statistics for each second, summed over the nodes, oldest first. The latest second is left out,
   * because some nodes have not reported it yet.
   */
  get seconds() {
    const sum = (parts, pick) => parts.reduce((total, part) => total + pick(part), 0);
    const first = Math.min(...this.#seconds.keys(), this.now);
    return Array.from({ length: this.now - 1 - first }, (_, offset) => {
      const at = first + offset;
      const parts = [...(this.#seconds.get(at)?.values() ?? [])];
      const totals = ["settled", "declined", "retry", "reads"].map((key) => [
        key,
        sum(parts, (it) => it[key]),
      ]);
      const within = (parts[0]?.within ?? []).map((_, index) => sum(parts, (it) => it.within[index]));
      return {
        at,
        ...Object.fromEntries(totals),
        p50: this.#quantile(within, 0.5),
        p99: this.#quantile(within, 0.99),
      };
    });
  }

  /** Estimates a quantile from a histogram. A value beyond the last bound is reported as that bound. */
  #quantile(within, share) {
    const [bounds, rank] = [this.view.bounds_ms, within.at(-1) * share];
    if (!rank) return null;
    const index = within.findIndex((total) => total >= rank);
    if (index === bounds.length) return bounds.at(-1);
    const [low, below] = [bounds[index - 1] ?? 0, within[index - 1] ?? 0];
    return low + ((bounds[index] - low) * (rank - below)) / (within[index] - below);
  }

  get hottest() {
    const accounts = new Map();
    for (const hot of [...this.views.values()].flatMap((view) => view.hottest)) {
      const { debits = 0, credits = 0 } = accounts.get(hot.account) ?? {};
      const sums = { debits: debits + hot.debits_per_s, credits: credits + hot.credits_per_s };
      accounts.set(hot.account, { account: hot.account, ...sums, total: sums.debits + sums.credits });
    }
    return [...accounts.values()].sort((one, other) => other.total - one.total).slice(0, ACCOUNTS_SHOWN);
  }
}

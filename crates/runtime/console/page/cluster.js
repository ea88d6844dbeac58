// What the nodes have told this page, and what follows from it. Nothing here draws.
//
// Each node gives its own view, and after a fault they disagree. One of them is the viewpoint, whose word
// is shown. The others tell a machine that is dead from one that is only cut off.

export const SECONDS_KEPT = 300;
const EVENTS_KEPT = 5000;
const ACCOUNTS_SHOWN = 8;
/** Each request goes back this far, so that nothing falls between two of them. */
const OVERLAP_S = 3;

export const siteName = (site) => (site === "witness" ? "the witness" : `site ${site.toUpperCase()}`);

export class Cluster {
  /** The views of the nodes that answered last time, by name. */
  views = new Map();
  /** Why each of the others did not. A page that a node served has asked no others. */
  silent = {};
  /** Every node, as the last view had it. */
  roster = [];
  /** The node that the operator chose as the viewpoint, if any. */
  chosen = "";
  /** By Unix time and then by node. It outlives the node. */
  #seconds = new Map();
  #events = new Map();
  #hasNewcomers = true;

  /** The Unix time from which news is needed. */
  get since() {
    const clocks = [...this.views.values()].map((view) => Math.floor(view.now_ms / 1000));
    return this.#hasNewcomers || !clocks.length ? 0 : Math.min(...clocks) - OVERLAP_S;
  }

  take({ views, silent = {} }) {
    const hadAll = this.since === 0;
    this.#hasNewcomers = !hadAll && views.some((view) => !this.views.has(view.status.seen_by));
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
    for (const event of events) this.#events.set(node + JSON.stringify(event), { ...event, teller: node });
  }

  /** The chosen node's view while it answers, or else the best informed. Grants only grow. */
  get view() {
    const knowledge = ({ status }) => [
      this.siteOf(status.seen_by, status.nodes) !== "witness",
      status.grant_epoch,
      status.mode !== "unavailable",
      !status.draining,
      status.nodes.filter((node) => node.up).length,
    ];
    const better = (one, other) =>
      knowledge(other)
        .map((it, place) => it - knowledge(one)[place])
        .find(Boolean) ?? 0;
    return this.views.get(this.chosen) ?? [...this.views.values()].sort(better)[0];
  }

  get status() {
    return this.view?.status;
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

  /** What the site's own nodes say. */
  statusesOf(site) {
    return this.nodesOf(site).flatMap((node) => this.views.get(node.name)?.status ?? []);
  }

  /** Whether it answers this page, or any node that does. */
  isAlive(name) {
    const sees = ({ status }) => status.nodes.some((node) => node.name === name && node.up);
    return [...this.views.values()].some(sees);
  }

  /** The way between two places, judged by the pairs of living nodes at its ends. */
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

  /** Each whole second, summed over the nodes, oldest first. Some nodes have yet to report the very last. */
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
      const within = (parts[0]?.within ?? []).map((_, place) => sum(parts, (it) => it.within[place]));
      return {
        at,
        ...Object.fromEntries(totals),
        p50: this.#quantile(within, 0.5),
        p99: this.#quantile(within, 0.99),
      };
    });
  }

  /** Beyond the last bound, that bound is all that is known. */
  #quantile(within, share) {
    const [bounds, rank] = [this.view.bounds_ms, within.at(-1) * share];
    if (!rank) return null;
    const place = within.findIndex((total) => total >= rank);
    if (place === bounds.length) return bounds.at(-1);
    const [low, below] = [bounds[place - 1] ?? 0, within[place - 1] ?? 0];
    return low + ((bounds[place] - low) * (rank - below)) / (within[place] - below);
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

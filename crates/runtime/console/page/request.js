// Sends the page's requests, with the key that authenticates them.
//
// The key is removed from the address bar, and stored for this tab only. A page that a node served directly
// has no key, and is authenticated by the browser's client certificate.

const TIMEOUT_MS = 4000;

function takeKey() {
  if (!location.hash) return;
  sessionStorage.setItem("key", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
takeKey();
addEventListener("hashchange", takeKey);

/** Never throws. A `status` of 0 means that no answer came. `node` is the node that should answer a read. */
export async function request(path, { node = "", put } = {}) {
  const headers = {
    authorization: `Bearer ${sessionStorage.getItem("key")}`,
    "content-type": "application/json",
    "meridian-node": node,
  };
  try {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    const response = await fetch(path, {
      headers,
      signal,
      method: put ? "PUT" : "GET",
      body: JSON.stringify(put),
    });
    const ledger = response.headers.get("meridian-ledger");
    return { ok: response.ok, status: response.status, ledger, body: await response.json() };
  } catch {
    return { ok: false, status: 0, body: { message: "no answer came" } };
  }
}

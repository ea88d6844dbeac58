# 59 The console is reached through a read-only proxy on the operator's machine

**Status:** Current.

- The API needs mutual TLS under a private authority, which an operator's browser does not have.
- `meridian console` therefore runs a read-only proxy on loopback, which holds the certificate and takes a token in a header, with no cookie.
- The page combines the views of all nodes, because one node cannot tell a dead site from a cut link.

## The problem
The API port is mutual TLS under a private authority. A browser trusts no such authority and holds no such certificate, and an
operator at three in the morning will not import either. Yet the console shows every account, so it needs a real login.

| Option | Opens at once | New ways in | Shows both sides of a cut link |
|---|---|---|---|
| The operator's certificate in the browser | no: two imports | a key that moves money, sent with any request that any page provokes | no |
| A second port on each node, with passwords or tokens | after a certificate warning | a port without client certificates on every node, and secrets to spread and revoke | no |
| **A door on the operator's machine** | yes | none on a node | yes |

We reasoned about the second and did not build it. The first comes free, since every node serves the page, and it is tested. The door
is what we tell people to use. It holds the certificate, listens on loopback, and can only `GET` four paths. So revoking an operator
closes their console too, and there is no second list of who may enter.

**No cookie.** Cookies ignore ports, so every other program on 127.0.0.1 would be sent the login, and a browser attaches them to forged
requests. The key travels after the link's `#`, lives in the tab, and goes out in a header. Another site can neither read it nor send
that header. The cost is that a new tab needs the link again. The link is good until the command ends, so it is a secret.

The door also settled where a lab's buttons go. A node cannot start its own dead site, and must not know that it is in a lab. A real
cluster's door has no such route.

## Whose word?
Real outages last because nobody can see which half has failed. One node cannot say: to it, a dead site and a cut link are the same.
So the page gets every node's view. A machine is alive if it answers the page or anyone who does, and a link is *cut* only if there
are living machines at both ends. Otherwise it says *no contact*, which is all that is known. Times are sent as counts between bounds,
because percentiles cannot be added up.

There is no framework and no build step. It is eight small scripts, and a dozen lines that patch the page, so that a redraw does not
swallow a click.

## What the screenshots showed
The first two of these would have passed any test that we had thought of.
- Seen from the refusing site, the nodes that served were "114 entries behind". A node without leaders does not know where the logs
  end, so it now shows no lag.
- With 12 machines a site, we killed a7 and cut b3 from site A. The timeline said that everybody had "lost contact with site A". It had
  joined all who lost something with all that was lost. Peers now share a line only if the very same nodes lost them, and a test has
  the case.
- A refused lookup stayed on the page after the site was back, and read as news. Each answer now says who gave it, and when.

## Not done
It has been run in Chromium only. History is five minutes of each node's memory; anything longer is Prometheus's job. Seconds from
different nodes are matched by their wall clocks, so a clock that is wrong smears the charts, though never the state.

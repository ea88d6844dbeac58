# 316 The package, the deployment guide and the old client

A model ran all of this, on one busy Debian 12 machine.

## The package and the guide

`deploy/release.sh` packaged `229cab29`, and then built and packaged `e16204be`. Each was installed with `dpkg -i`, and the guide was followed with it outside the checkout, on seven loopback addresses.
The second was also installed over the first. Every step that was run worked: an import that took two operators and refused one, a payment, Prometheus 2.42, a frozen site, a backup and `verify`.

- **systemd was not running.** The unit passed `systemd-analyze verify`, and its command ran as the user `meridian`, without its sandbox.
- `a1` was really installed, and the other six with `--root`. The firewall's step was left out.
- Mended: the package lacked the unit, the architecture and the clients' pages, to which its manual links. Links to the journal and the source still lead nowhere there.
  The guide took the authority's key offline without a certificate for the backup job, and did not say what a purge leaves.

## Monitoring

**The dashboard has not been opened in Grafana,** which neither Debian nor our copy of conda-forge has. Its 19 queries ran on that Prometheus. Eighteen gave series with the labels that their legends use,
and the other counts members' declines, of which there were none. [A failed backup](../bugs/operations-107-a-failed-backup-raised-no-alert.md) now counts as missed.
The console's 12 browser tests pass, and its picture is new.

## The client and the guide of `d1827beb`

Their own tests ran unchanged against both programs: 83 passed, one failed as expected, and two failed. The Python client itself and the guide's HTTP calls need no change.

| Test | What differs | The changelog's step |
|---|---|---|
| The integration guide | Its line 203 runs `meridian transfer` without `--id`. Without a terminal that now exits with 2, and sends nothing | Give `--id` |
| A rate limit and a change of certificate | `certs revoke --superseded` exits with 1 while the old certificate is connected | Wait, or give `--force` |

With those two steps both pass against `229cab29`, and the guide prints exactly what it says.

## Open bugs

[promises-15](../bugs/promises-15-a-verification-spans-a-migration.md) has a rule against it, but was not reproduced.
[security-76](../bugs/security-76-large-proposals-cause-a-failover.md) caused no election in three labs.

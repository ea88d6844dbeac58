# 83 A review of the grant and of `declare-lost`

**Status:** A report. [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted the override and its two-phase commit, and [90](../decisions/90-three-rules-for-single-site-mode.md) extends the fix for a forgotten grant.

- Reading found three bugs where features meet: a lost machine could shut out every survivor, a forgotten grant could displace the one in use, and an override could leave only two copies.
- A declaration that nobody had heard could also take effect much later, and lose acknowledged transfers.
- We fixed the three bugs, and made the declaration a two-phase commit.

## The problem
[71](71-review-of-replica-moves.md) found its bugs where two features meet. We read the other meetings in the same spirit: the grant,
admission, the witness, the override, and planned work. Each bug below failed its script on 20 of 20 seeds, and passes 50 now.

## What was wrong
**A lost machine could fence the whole cluster.** a1 stores a declaration against site B, and dies before anyone hears. B comes
back after all, and a1 is declared lost. Both declarations are number 1, and the greater set of nodes won. So when a1 started again,
all six survivors took themselves for lost, for good. Now, if some node is spared by both, a node does not hear the rival from a machine
that it holds lost. If none is, two halves have each declared the other lost, and the order still stops one of them.
Naming the declaring node in the declaration would be more exact, but changes two formats for the same result here.

**A forgotten grant could displace the one in use.** The witness outbids a grant that turns up late, but only once it is admitted.
One that came during an ordinary restart was believed. B then held the grant and only A had voters, so that nothing could close it.
A starting witness now ignores a grant whose epoch its own disk gave to the other site, and outbids it when admitted.

**An override could leave two copies with no grant.** With a1, a2 and the witness lost, the voters were a3 and b1, though b2 and b3
were well. B now gets the grant, which is a case that P1 allows and that the status calls `degraded`. One replica in each site is still
accepted, since the alternative is a restore.

## What we did not find
The random runs end at their one override. A scratch schedule made up to three, with random faults between and after them, often before
the election. It let lost disks return, and restored old ones. In 13,000 runs, 3,000 of them with changes of machines, the only failure
was its own: it declared lost a replacement that had just started, and waited for that to serve. Its first form also failed 23 of 600.
The five that we read were its checks judging lost disks, or a fenced node's voters, so it stopped doing that. It found none of the three above.
After the fixes, 6,400 more passed, with drains and evictions in force at the declaration.

## A declaration that nobody heard
It took effect when its node returned, however late. If the operator had meanwhile brought the named site back, and it had served alone,
what it acknowledged was lost: 20 of 20 seeds of `named_site_returns_before_a_declaration_that_nobody_heard`, which `--without pledge` still shows.

| Option | Why, or why not |
|---|---|
| Warn, in the command and the guide | Our first answer. It leaves members' money to an operator's memory of a failed command |
| The witness refuses a declaration that a grant has overtaken | The named site would still fence itself on hearing of it, and the witness may be among the lost |
| Two-phase commit, with abort presumed | Chosen. Its known fault is that it blocks when the coordinator dies. An override needs every survivor anyway, and a second one ends the wait |

The asked node holds an attempt in memory. Each survivor stores a pledge, and stops hearing the named nodes. Only then is the declaration
made, as before. A restart of the coordinator is an abort that needs no write, and its next ping says so. `peers` already keeps only the
latest ping of the latest boot, so a late one ends no pledge.

Our first design had two holes, both found by reading, and each has a script now.
- A second attempt, which names the dead coordinator too, *replaced* the first pledge. If it then failed, the named site was let back in.
  A node now keeps one pledge for each coordinator.
- A machine that replaced the dead coordinator would know of no attempt, and end the pledges. Changes of machines now wait.

We also expected trouble if the grant changed sites under an unheard declaration. Its script passed with no further rule: the longest log
leads, and hands over.

Two older scripts set up states that the pledges now nearly always prevent: two declarations with one number, and a survivor that alone
knows of a move. The rules that they guard are still needed, so they make their declaration with no pledges, and are otherwise unchanged.

## Left as it is
This is from reading alone.
- Pledges bind only survivors. Named machines that can serve by themselves are not stopped, and an emptied disk forgets its pledge.
- A coordinator whose removal was logged before the pledges, and commits after them, takes them with it.
- A survivor's disk that was out of use at the declaration is not fenced, and may hold commits that were given up. The guide forbids it.
- A survivor's disk from before the last two declarations is fenced, and must be emptied.
- A witness that loses its disk a second time can still believe a forgotten grant. [90](../decisions/90-three-rules-for-single-site-mode.md) has since closed this.

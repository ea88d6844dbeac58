# 83 Doubting the grant and the override

## The problem
[71](71-doubting-the-moves.md) found its bugs where two features meet. We read the other meetings in the same spirit: the grant,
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

## Left as it is
**A declaration that nobody heard takes effect when its node returns,** however late. If the operator has meanwhile brought the named
site back, and it has served alone, what it acknowledged is lost: 10 of 10 seeds of a scratch script. The override does require that
those machines stay off, but a failed command hid that it might hold. The command and the guide now say so. That is a warning, and no cure.
A witness could refuse a declaration that a grant has overtaken, but the named site would still fence itself on hearing of it. A cure needs two
phases, so that nobody is fenced before every survivor has agreed. We have not built that.

The rest is from reading alone.
- A survivor's disk that was out of use at the declaration is not fenced, and may hold commits that were given up. The guide forbids it.
- A survivor's disk from before the last two declarations is fenced, and must be emptied.
- A witness that loses its disk a second time can still believe a forgotten grant. An override should end the wait.

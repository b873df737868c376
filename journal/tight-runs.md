# Full scale on 400 cores

## Question

Both runs with 12,000 peers on 200 machines with two cores [failed](where-the-time-goes.md), and the changes that followed them have run only on 1,000 cores.
Does the archive keep every promise at 30 peers for each core, through churn, a storm, a split, a power loss and departures of holders directly after their writes?
Is every overwrite and every document of the departed peers read back? One machine cannot show it: among a few hundred peers most connections are open, and at full scale nearly every exchange needs a handshake.

Run 1 asks the smaller question on 12 machines: what do the processors do at that density, beside a virtual network that runs on the same cores?
It left the first question open: 720 peers have 64 groups, so their repairs after a split are not paced, their directory is small, and a fifth of their connections are open already.

Run 3 asks, on 12 machines again, whether a starved leader causes the refusals of run 2, and whether a transfer of its leadership ends them. On one machine, the other work starves all peers alike.

Run 4 repeats the first question with the staged commit and the fixes below, and lasts for an epoch plus 80 s after the heal.

# Writes beside absent holders

Once writes waited for parity, `custody bench --objects 5000 --groups 16 --reads 300 --writes 5 --duration 60s` answered 65% of them with `--scenario split`, 25% after its heal, and 89% with `night`. A write has 6 s there.
All figures below are from a tmpfs on a shared machine with `GOMAXPROCS=4`, so they show causes, and no rates.

## Causes

One run of `split` logged the stripe behind each refusal. Of 77 failed writes:

| Writes | Cause | State |
|---|---|---|
| 56 | The old version's stripe could not decode on the leader's side, so no fill was possible | By design: T2 |
| 12 | The new stripe's rows had yet to leave their encoder | T1 now holds from the derivation's commit |
| 6 | An election in the split's first seconds | By design |
| 3 | A fill was late | [Silent sources](bugs/silent-sources-delayed-other-stripes.md) |

After the heal, [abandoned offers](bugs/abandoned-offers-blocked-writes-after-a-heal.md) had every receiver's slots. At the default epoch, [outdated marks](bugs/marks-refused-writes-after-a-heal.md) refused writes for minutes.

A 60/40 split of 20 peers leaves a leader about half of its 15 holders, so many stripes have under 8 shards on its side. The 96% of before came from overwrites that ignored this.
Admitting them on the remaining shards alone was rejected: if the absent holders are mostly dead, the ended member can be the shard that would have let the stripe decode.

## Figures

Both builds have the staged commit. The second also has the three fixes above, and ten minutes of other work. Three alternating runs:

| Writes answered | Before | After |
|---|---|---|
| In the split | 79, 75, 78% | 78, 69, 87% |
| From the heal until its cleanup | 96, 88, 69% | 92, 0, 77% |

**These runs show no gain.** The undecodable stripes dominate, and the machine was short of processors. Each fix has a simulator test that fails without it.

In the run with 0%, and in three others on either build, the load generator's *reads* also fell to nearly none, while the peers rotated at their usual rate.
Its one process runs the client, and in a split the proxy too. Those runs had a read p99 above 200 ms before any fault, against 5 to 20 ms in quieter hours, so a starved client is the likely cause. That is not proven.

| `night` | Writes answered |
|---|---|
| 20 peers, 6 s for a write, before the staged commit | 99.4% of 675 |
| 100 peers, 7 witnesses, `--duration 4m --writes 10`, 30 s for a write, before the staged commit | 100% of 3,141 |
| The same with the staged commit and these fixes, on a saturated machine whose reads collapsed as above | 92.7% of 2,838 |
| 100 peers, 5 witnesses, `--duration 60s`, 6 s for a write | 85%: four of 16 groups lost their majority faster than repair |

The last build has no run on a quiet machine.

## What deletes and overwrites cost

12 peers, 16 groups, the default epoch, 10,000 imported documents of 2 KB. The single commands are 40 each, four at a time, and include the start of a process.

| | All peers present, two runs | Three frozen, one run |
|---|---|---|
| Overwrite, median; longest | 0.19 and 0.34 s; 0.9 s | 0.26 s; one was refused after 28 s |
| Delete, median; longest | 0.55 and 0.63 s; 1.0 s | 0.29 s; one was refused after 29 s |
| `rm --recursive` of the rest | 21 and 46 s | Refused after 48 s, with 162 documents left |

Each of the 14 longest waits was for a stripe with at least 9 shards on the frozen peers. The refusal names those holders, and the command resumes once one returns.

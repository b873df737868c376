# Four unexplained observations

Each was left open by an earlier measurement. The original runs cannot be repeated: two needed the virtual machines, and the build or the output of the others was not kept.

## Holds of 661 to 705 s around a split

The limit [in that run](thousand-machines.md) was 660 s. Its split lasted about 70 s, and left 46% of the objects without a majority, for which P5 promises nothing.
One that was due when the split began is 670 s old at the heal, so 705 s is a backlog of 35 s. The samples did not tell those objects from the others.

**Tried:** The oracle of `TestLastingFaultSeeds` does, and checks P5 for each object that can move while a cut lasts. The [runs on one machine](fleet-on-one-machine.md) repeat the split, and their audits found nothing overdue.
Neither shows a late object. A holder that reached both sides of a split did stall, which is fixed.

## 71 wrong answers

The explanation [at the time](twelve-thousand-peers.md) was that a late import had replaced overwrites which the readers' oracle still expected.

**Tried:** On 7 real peers, `custody bench` loaded 2,000 objects, read and overwrote for 10 s, loaded again, and ran again with its first state file. It reported 303 wrong answers, and those that we read returned the imported contents.
Without the second load there was none. So that mistake of the procedure suffices, with an archive that answers correctly.

## One violation in `mixed-storm`

[That run](paced-streams.md) imported for 151 s, reported no evacuation time, and had a limit of 250 s.

**Tried:** `custody bench --links mixed --scenario storm --epoch 60s` without that limit. The import took 150 s, the warm-up 60 s and the evacuation 37 s, so with its start-up the limit would have ended the storm, as suspected.
No object was overdue, missing or duplicated. The run had another violation: 128 read-backs in flight exceed the read share of a holder with 5 Mbit/s, and 376 were refused as `overloaded`, which is the [stated limit of reads](read-admission.md). The build 71a83a0 had 405.
With 16 in flight, 6 first attempts were refused, and their repetitions were answered. The benchmark has since been [fixed](bugs/read-back-overloads-holders.md).

## A loop of messages to the local replica

A [dropped build](tail-latency.md) hedged at once past a suspect witness, and the simulator ran out of memory.

**Tried:** The same change again. The seeds exceeded 2 GB in `groupCall.sendNext`. A failed reply ends the pause between two rounds. That build began each pause with a request still in flight, so no pause lasted,
and the local replica answers without delay. When a failure no longer ended the pause, the same seeds passed in 5 s.
The shipped router has no such loop: a failed reply starts one request in place of its own, so only the hedge timer, or the one measurement of a witness, adds a request that can end a pause.

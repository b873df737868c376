# The timeout of an encoder

## Problem

A derivation ended only when its encoder stopped answering, which the leader checked after 8 s and for 5 s. One with a hung or slow disk answered for good.
One that died after its commit was noticed only once its rows were overdue, an epoch later. A write that waits for its parity waits for all of that.

## Options

- **A deadline for the whole derivation, from its size.** Not built: the leader knows no rate of the sources, and a stripe of 64 MiB rightly takes several epochs on home links.
- **A timer on the encoder.** Not built: where every disk is slow, each attempt would meet a new encoder with the shortest timeout, and none would finish.
- **The leader names a timeout in each probe**, which shipped. The encoder compares it with its running disk operation, and adds as much again for each 16 MiB of outputs. Requests to sources keep their own timeouts.
  The timeout starts at 3 s. It doubles with each failure of a job or of the group's last attempt, and falls to twice the duration of a success. An encoder that has exceeded one declines further offers for a minute, so other groups avoid it too.

After the commit the leader pings the encoder while it has outputs, at growing intervals, and marks it as missing by the ordinary rule, which asks a follower. Removing the stripe instead would be quicker, but could drop the only way to a member whose holder has died unnoticed.

## Measurements

The simulator, 24 peers, a 10-minute epoch, stripes of 1 and of 8 members, five seeds each. The time runs from the fault until a polling client sees protection.

| Fault of the encoder | Before | After |
|---|---|---|
| Killed or silent before its commit, a hung disk, or writes of 25 s | Over the 10 s that the test waits | 3 to 7 s |
| Killed or silent after its commit | Over the 15 s that the test waits | Up to 13 s |

## What remains

An encoder that answers, announces no fault and sends its rows slowly is replaced only after three epochs. A full uplink looks the same, and there another encoding would add load.
An encoder of the previous release ignores the timeout.

# A holder checked its copies without a pause

After each check, a holder scheduled the next one for every batch that still needed it. A batch whose commit was running could not be checked yet, but its due time had passed.
The timer therefore fired at once, and checked the group's undecided batches, which asked to be checked again. Over a network that repeats at each round trip until the commit ends.
A holder that also leads the group gets its answers within one event, so its commit never ran, and the peer hung.

Seed 708 of `TestParityRecoverySeeds` found it after unrelated changes of timing, and never ends without the fix. Only a batch that can be checked now schedules a check; the end of a commit already asks for its own.
A seed that hangs in one instant of simulated time fails only at the timeout of `go test`.

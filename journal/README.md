# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, what failed, and the choice.
An entry describes the code and the names of its time, and a later one can supersede it. [docs/](../docs) describes the present.
A tester or reviewer in an entry is a language model.

Start with [Raft groups](raft-groups.md), [epoch keys](epoch-keys.md) and [the simulator](simulator.md).

## Custody protocol

- [Raft groups, not a leaderless register](raft-groups.md)
- [Epoch keys, rejected](epoch-keys.md)
- [Mechanisms that were planned and left out](protocol-simplifications.md)
- [Rescue of the last intact copy](rescue.md)
- [Peers that return, and what a client knows](returning-peers.md)
- [Stopped clocks, expired holders and other false reports of safety](false-safety.md)
- [Group recovery without wrong answers](group-recovery.md), partly superseded
- [One decision for recovery, merge, rescue and salvage](recovery-verdicts.md)
- [What an independent reader found in that decision](recovery-review.md)
- [Confirming a lease without feedback](lease-confirmation.md)
- [Recovery of many groups](mass-recovery.md)
- [One command after a raid](raid-command.md)
- [Running two releases together](mixed-releases.md)
- [One function decides every wipe](copy-decision.md)
- [Refusing the name of a lost store](disputes.md)
- [One format version](format-version.md)

## Parity and collections

- [Parity across documents: the code and its format](parity-code.md)
- [What the models of parity say](parity-models.md)
- [Where parity's state lives, and how its rules are checked](parity-state.md)
- [Stripes in the ledger](stripes-in-the-ledger.md)
- [Planning stripes and repairs](repair-planning.md)
- [Early stripes](early-stripes.md)
- [Cutting the members of a small stripe](cut-stripes.md)
- [The encoder](parity-encoder.md)
- [An oracle for the tolerance of stripes](tolerance-oracle.md)
- [The timeout of an encoder](encoder-timeout.md)
- [Placement classes](placement-classes.md)
- [A read races its holder against a decoder](decoding-reads.md)
- [One rule for "protected"](protected-rule.md)
- [A write waits for its parity](confirmed-writes.md)
- [Writes beside absent holders](writes-beside-absent-holders.md)
- [The staged commit](staged-commit.md)
- [Checking the staged commit](staged-commit-checks.md)
- [One measure of a stripe](stripe-tolerance.md)
- [The first figures of parity on real processes](parity-figures.md)
- [Home links with parity](home-links-with-parity.md)
- [The longest hold beside household traffic](household-margin.md)
- [The keys of a collection](collection-keys.md)
- [The scope of a credential](collection-scope.md)
- [The hold and the epoch of a collection](collection-settings.md)
- [Evidence of a deposit](evidence.md)

## Witnesses

- [Raft hosting, election clocks and latency](core-structure.md)
- [Witness log: one append-only file](witness-log.md)
- [A compact ledger](compact-ledger.md)
- [Idle groups](idle-groups.md)
- [Replacing a witness on a slow link](witness-replacement.md)
- [A large group on a slow uplink](slow-leaders.md)
- [False elections: the leader's snapshot](leader-stalls.md)
- [A leader on a bad link](leader-link.md)
- [Witnesses on slow uplinks](slow-witnesses.md)
- [Witnesses that stop and sleep](seats.md)
- [Resuming beside a silent voter](monitors.md)
- [Which fork detectors the monitors make unnecessary](fork-detectors.md)

## Handoffs and placement

- [Receiver choice: random, with a dial when needed](receiver-choice.md)
- [Store placement: the leader asks before it chooses](store-placement.md)
- [Making a store cheaper](store-fsyncs.md)
- [Batch cap](batch-cap.md)
- [Stopping a peer](stopping-a-peer.md)
- [Active hours, monthly traffic and the suspend hook](volunteer-limits.md)
- [Handoff speed](handoff-speed.md)
- [The tuning rules, in full](tuning-rules.md)
- [What robustness costs a handoff](handoff-cost.md)
- [Overload at many peers](overload-collapse.md)
- [Mechanisms that overload turned against the archive](fewer-mechanisms.md)
- [Pacing the starts of handoffs](start-pacing.md)
- [Admitting transfers by the disk's queue](disk-admission.md)
- [What a split costs before it heals](cheap-splits.md)
- [The overload loop](overload-loop.md)
- [Storms and heals on saturated processors](storm-and-heal.md)

## Reads and clients

- [Read path: the holder confirms, and the client's cache expires](read-path.md)
- [Reads in four round trips, without the leader](quorum-reads.md)
- [Tail latency: what each change gained](tail-latency.md)
- [Client](client.md)
- [Faults of clients that stay, and why](client-limits.md)
- [Large documents](large-documents.md)
- [Client operations as state machines](client-operations.md)
- [Lost documents in listings](lost-documents-in-listings.md)
- [An index by sealed prefix](listing-index.md)
- [Gatherers](gatherers.md)
- [The first comparison of views](first-comparison.md)
- [S3 listings that descend the tree](sorted-listings.md)
- [Working while a tenth of the peers are away](absent-holders.md)

## Disks

- [Copy storage: reused extents against a file per batch](copy-storage.md)
- [Disks that fail, misread and fill up](disk-faults.md)
- [What an acknowledgement and "safe" mean for the directory file](safe-disk.md)
- [A peer that loses its copies](lost-copies.md)
- [Which groups a peer must hear from after a power failure](group-index.md)

## Network and membership

- [Transport: MessagePack frames over TLS, with calls in the deterministic core](transport.md)
- [Framing of objects on data connections](stream-framing.md)
- [Connections and the cost of a transfer at 12,000 peers](connections.md)
- [The transfer between strangers](sparse-transfers.md)
- [Outbound-only peers](outbound-only-peers.md)
- [Routers without hairpin NAT, and MTU black holes](home-routers.md)
- [Directory and gossip](directory-gossip.md)
- [Expiry and the size of the directory](directory-size.md)
- [How liveness spreads](liveness.md), partly superseded by the next
- [Budgets for gossip and absence](gossip-budgets.md)
- [Gossip and checks in a storm](gossip-in-a-storm.md)
- [A peer checks itself](self-checks.md)
- [One upload limit for all traffic](upload-limit.md)
- [Reaching the archive after every contact has left](stable-contacts.md)

## Home links

- [The emulated home network](home-network.md)
- [One scheduler for a home link](bandwidth-scheduler.md), superseded by the next
- [Paced streams replace the delay-based controller](paced-streams.md)
- [Placement follows each uplink](capacity-placement.md)
- [Reads get what rotation leaves](read-admission.md)
- [The scheduler on 72 machines](seventy-two-machines.md)

## Security

- [Sealing](sealing.md)
- [The handshake](handshake.md)
- [Finding and revoking credentials](credentials.md)
- [The key check is in every certificate](signed-key-check.md)
- [When a revoked peer deletes its custody logs](void-revocations.md)

## Interfaces

- [Commands, their input and the guides](commands.md)
- [Following the guides without knowing the project](following-the-guides.md)
- [Conflicts, durability and times in import and export](tree-copies.md)
- [S3 gateway](s3-gateway.md)
- [S3 at 4 KiB: what limits PUT and GET](s3-small-objects.md)
- [Speed of S3, the commands and the Go package](interface-speed.md)
- [Dashboard](dashboard.md)
- [The volunteer's page](volunteer-page.md)
- [The reading page](reading-page.md)
- [Metadata from a spreadsheet, and commands on directories](metadata-and-directories.md)
- [Auditing a rotating archive](audit.md)
- [Creating 12,000 founding peers](archive-creation.md)
- [How `custody danger` reaches the peer](local-control.md)
- [Telling a command's own link from an outage](own-link-or-outage.md)
- [Attributes, spellings and repairs in a tree](tree-attributes.md)

## Code and tests

- [Structure, repetition and names](code-structure.md)
- [Simulator](simulator.md)
- [What further seeds of the simulator showed](further-simulator-seeds.md)
- [Fault harness](fault-harness.md)
- [Independent check of the promises](promise-check.md)
- [Final check of the promises](final-promise-check.md)
- [Intermittent test failures](test-stability.md)
- [Review of the stated limits](stated-limits.md)
- [The limits that remain, checked against their statements](remaining-limits.md)
- [Review of the changed tests](changed-tests.md)
- [A limit that held only for five schedules](lateness-at-high-load.md)
- [Four unexplained observations](stall-leads.md)
- [The fleet's fault test on one machine](fleet-on-one-machine.md)
- [The manual's word limit](manual.md)
- [Seams in the ledger and in multiraft](ledger-seams.md)
- [Splitting the holder](holder-components.md)
- [The core did not shrink](core-size.md)
- [The simulator's connections](simulated-connections.md)

## Measurement

- [Baseline for speed work](baseline.md)
- [Load generator](load-generator.md)
- [Go runtime settings of a peer](peer-runtime.md)
- [What a wakeup and a connection cost](wakeups.md)
- [Release 0.1.0 on one machine](first-release-figures.md)
- [Against release 0.1.0](release-comparison.md), partly superseded by the next
- [Every figure of one machine, against both baselines](one-machine-figures.md)
- [Figures before parity](figures-before-parity.md)
- [What parity costs on one machine](dense-with-parity.md)
- [The cost of a protected write](protected-writes.md)
- [The dense peak: a window, and fewer disk requests](dense-peak.md)
- [Two runs on 100 machines](hundred-machines.md)
- [The run on 1,000 machines](thousand-machines.md)
- [Storms and splits at 12,000 peers](twelve-thousand-peers.md)
- [Where the time goes at full scale](where-the-time-goes.md)
- [Full scale on 400 cores](tight-runs.md)
- [1,440 peers in three regions](three-regions.md)

## Bugs

[bugs/](bugs) has one file for each bug whose cause teaches something, named after its symptom.

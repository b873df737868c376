# Journal

Each entry records one design decision: the problem, the options that were tried with their figures, what failed, and the choice.
An entry describes the code and the names of its time, and a later one can supersede it. [docs/](../docs) describes the present.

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
- [Running two releases together](mixed-releases.md)

## Witnesses

- [Raft hosting, election clocks and latency](core-structure.md)
- [Witness log: one append-only file](witness-log.md)
- [A compact ledger](compact-ledger.md)
- [Idle groups](idle-groups.md)
- [Replacing a witness on a slow link](witness-replacement.md)
- [A large group on a slow uplink](slow-leaders.md)
- [False elections: the leader's snapshot](leader-stalls.md)
- [A leader on a bad link](leader-link.md)

## Handoffs and placement

- [Receiver choice: random, with a dial when needed](receiver-choice.md)
- [Store placement: the leader asks before it chooses](store-placement.md)
- [Making a store cheaper](store-fsyncs.md)
- [Batch cap](batch-cap.md)
- [Stopping a peer](stopping-a-peer.md)
- [Handoff speed](handoff-speed.md)
- [What robustness costs a handoff](handoff-cost.md)
- [Overload at many peers](overload-collapse.md)
- [Mechanisms that overload turned against the archive](fewer-mechanisms.md)
- [Pacing the starts of handoffs](start-pacing.md)
- [What a split costs before it heals](cheap-splits.md)

## Reads and clients

- [Read path: the holder confirms, and the client's cache expires](read-path.md)
- [Reads in four round trips, without the leader](quorum-reads.md)
- [Tail latency: what each change gained](tail-latency.md)
- [Client](client.md)
- [Client operations as state machines](client-operations.md)
- [Lost documents in listings](lost-documents-in-listings.md)
- [Working while a tenth of the peers are away](absent-holders.md)

## Disks

- [Copy storage: reused extents against a file per batch](copy-storage.md)
- [Disks that fail, misread and fill up](disk-faults.md)
- [What an acknowledgement and "safe" mean for the directory file](safe-disk.md)

## Network and membership

- [Transport: MessagePack frames over TLS, with calls in the deterministic core](transport.md)
- [Framing of objects on data connections](stream-framing.md)
- [Connections and the cost of a transfer at 12,000 peers](connections.md)
- [Outbound-only peers](outbound-only-peers.md)
- [Routers without hairpin NAT, and MTU black holes](home-routers.md)
- [Directory and gossip](directory-gossip.md)
- [Expiry and the size of the directory](directory-size.md)
- [How liveness spreads](liveness.md), partly superseded by the next
- [Budgets for gossip and absence](gossip-budgets.md)
- [A peer checks itself](self-checks.md)

## Security

- [Sealing](sealing.md)
- [The handshake](handshake.md)
- [Finding and revoking credentials](credentials.md)

## Interfaces

- [Commands, their input and the guides](commands.md)
- [Conflicts, durability and times in import and export](tree-copies.md)
- [S3 gateway](s3-gateway.md)
- [S3 at 4 KiB: what limits PUT and GET](s3-small-objects.md)
- [Speed of S3, the commands and the Go package](interface-speed.md)
- [Dashboard](dashboard.md)
- [Auditing a rotating archive](audit.md)
- [Creating 12,000 founding peers](archive-creation.md)
- [How `custody danger` reaches the peer](local-control.md)

## Code and tests

- [Structure, repetition and names](code-structure.md)
- [Simulator](simulator.md)
- [Fault harness](fault-harness.md)
- [The emulated home network](home-network.md)
- [One scheduler for a home link](bandwidth-scheduler.md), superseded by the next
- [Paced streams replace the delay-based controller](paced-streams.md)
- [Placement follows each uplink](capacity-placement.md)
- [Reads get what rotation leaves](read-admission.md)
- [The scheduler on 72 machines](seventy-two-machines.md)
- [Independent check of the promises](promise-check.md)
- [Intermittent test failures](test-stability.md)

## Measurement

- [Baseline for speed work](baseline.md)
- [Load generator](load-generator.md)
- [Go runtime settings of a peer](peer-runtime.md)
- [What a wakeup and a connection cost](wakeups.md)
- [Release 0.1.0 on one machine](first-release-figures.md)
- [Against release 0.1.0](release-comparison.md), partly superseded by the next
- [Every figure of one machine, against both baselines](one-machine-figures.md)
- [Two runs on 100 machines](hundred-machines.md)
- [The run on 1,000 machines](thousand-machines.md)
- [Storms and splits at 12,000 peers](twelve-thousand-peers.md)
- [1,440 peers in three regions](three-regions.md)

## Bugs

- [`revoke --absent-for 720h` selected a peer that had been off for seconds](bug-absent-for-trusts-local-clock.md)
- [Revoking an administrator undid orders that peers had confirmed](bug-administrator-revocation-voids-orders.md)
- [An alert on a default failure domain ended when the peer restarted](bug-alert-ends-at-restart.md)
- [An alert missed a peer whose domain had a typographic apostrophe](bug-alert-misses-domain-spelling.md)
- [`alert --wait` exited with 0 beside disks with documents](bug-alert-wait-skips-peers.md)
- [One read error made `audit` call all copies of a holder stranded](bug-audit-read-error-strands-a-holder.md)
- [A crash in a partial wipe leaked the bytes of its batch](bug-backup-overlap-leaks-batch.md)
- [Bucket markers counted as stranded or lost documents](bug-bucket-markers-count-as-documents.md)
- [`BulkWriter` exceeded its bound on memory and temporary files](bug-bulk-writer-unbounded.md)
- [A peer "had left" with documents on its disk](bug-cleared-leave-exits.md)
- [A deleted copy stayed on a holder that found no receiver](bug-copy-without-receiver-never-checked.md)
- [A damaged label leaked space at each restart](bug-damaged-label-leaks-space.md)
- [A witness in danger was never released while another was down](bug-danger-blocked-by-dead-witness.md)
- [Danger waited for a slow receiver](bug-danger-waits-for-slow-receiver.md)
- [The dashboard showed a green "disk empty" beside copies](bug-dashboard-false-empty-disk.md)
- [The dashboard dropped or misnamed three errors](bug-dashboard-misleading-errors.md)
- [`danger --discard-damaged` kept the peer from starting](bug-discard-blocks-start.md)
- [`danger --discard-damaged` on a stopped peer cleared the disk's fault](bug-discard-clears-damage.md)
- [`danger --discard-damaged` erased an intact copy after one wrong read](bug-discard-erases-intact-copy.md)
- [A refused `revoke --drain` lowered `evacuation_blocked` to a warning](bug-drain-hides-blocked-evacuation.md)
- [An earlier `alert --clear` cancelled a later alert](bug-earlier-clear-cancels-alert.md)
- [`events` missed epochs and printed no gap](bug-events-omits-a-gap.md)
- [An expired peer could announce that it had left](bug-expired-peer-announces-departure.md)
- [`export` wrote two documents to one file](bug-export-aliased-paths.md)
- [`export` published a truncated file, or another document's](bug-export-shares-temporary-file.md)
- [`export` exited with 0 beside files that a power failure emptied](bug-export-skips-sync.md)
- [`get` failed after it had replaced its file](bug-failed-get-replaces-file.md)
- [A holder retried one failing receiver for ever](bug-failed-receiver-chosen-again.md)
- [After a failed wipe the last intact copy could not be rescued](bug-failed-wipe-blocks-rescue.md)
- [A peer whose streams always failed declared no fault](bug-failing-streams-declare-no-fault.md)
- [`get` and `put` on a FIFO ignored the timeout and signals](bug-fifo-ignores-timeout.md)
- [`credentials` omits a client that release 0.1.0 invited](bug-first-release-profiles-are-unlisted.md)
- [A depositor could add a second entry for a name](bug-forged-listing-entry.md)
- [Peers with full disks crowded out recruitment](bug-full-disks-crowd-out-recruitment.md)
- [`get` appended its report to the document, or destroyed a redirected file](bug-get-to-descriptor.md)
- [A hangup left a plaintext temporary file](bug-hangup-leaves-plaintext.md)
- [A holder that reached both sides of a split never handed off, and left 15 copies](bug-holder-on-both-sides.md)
- [`import` followed a link that replaced a file](bug-import-follows-link.md)
- [`import` stored another directory](bug-import-other-directory.md)
- [`import` skipped a document that `verify` had just called lost](bug-import-skips-corrupt.md)
- [`import` stored a file that was being saved](bug-import-torn-file.md)
- [An incomplete listing hid permanent failures](bug-incomplete-listing-hides-exit-code.md)
- [Intact documents stayed reported as lost](bug-intact-copy-stays-marked.md)
- [A key backup succeeded and could not be restored](bug-key-backup-cannot-be-restored.md)
- [`init`, `invite` and `keys backup` replaced files with keys](bug-key-files-are-replaced.md)
- [Any error skipped the backup of labels, and labels that read as zeros were freed](bug-label-backup-skipped.md)
- [The sender wiped although the receiver had not read its key back](bug-label-not-read-back.md)
- [A leader that could not reach the receiver aborted every long handoff](bug-leader-aborts-live-handoff.md)
- [Long streams kept small batches from starting](bug-long-streams-block-small-batches.md)
- [Open: many failing receivers in a row use up the grace period](bug-many-failing-receivers.md)
- [Modification times outside 1678 to 2262 changed silently](bug-modification-time-clamped.md)
- [Documents that had moved were reported as lost or unreachable](bug-moved-document-called-lost.md)
- [An offline `renew FILE` replaced the contacts of a profile](bug-offline-renew-replaces-contacts.md)
- [The only peer with space was never offered the document](bug-only-receiver-never-offered.md)
- [`Open` and `Scan` counted copies differently](bug-open-and-scan-disagree.md)
- [The original peer sometimes yielded to its empty duplicate](bug-original-peer-yields.md)
- [`audit` and `status` called fresh documents overdue](bug-overdue-from-clock-offset.md)
- [Periodic overwrites kept a document on one peer](bug-overwrites-keep-holder.md)
- [One crash of a receiver made a large document late](bug-pace-leaves-no-second-attempt.md)
- [A peer list ignored the second peer of a line](bug-peer-list-ignores-second-peer.md)
- [Readers starved an evacuation](bug-readers-starve-evacuation.md)
- [A recovery undid acknowledged writes without being asked to](bug-recovery-guesses-by-default.md)
- [A relay test failed when its process was paused](bug-relay-test-race.md)
- [`renew` exited with 0 without renewing a long-absent holder](bug-renew-omits-expired-peer.md)
- [An incomplete `renew` did not publish the list of credentials](bug-renew-skips-credential-publication.md)
- [A peer that returned with its clock behind was not told of its lost copies](bug-restart-passes-for-refutation.md)
- [A peer with a missing copy accepted transfers that did not fit](bug-retained-space-counts-as-free.md)
- [`revoke --peers --force` also revoked the peer that had taken over an address](bug-revoke-address-names-successor.md)
- [`revoke` without `--force` gave up the documents of a running peer](bug-revoke-races-a-new-holder.md)
- [A revoked reader cost a peer 1 GB with each message](bug-revoked-client-exhausts-memory.md)
- [A roster could give a volunteer the earlier invitation of another](bug-roster-adoption-swaps-ids.md)
- [`danger --wait` said SAFE on a full disk that kept every address](bug-safe-with-addresses.md)
- [`danger --wait` said SAFE on a disk whose labels were unreadable](bug-safe-without-labels.md)
- [Concurrent searches overloaded one slow peer](bug-searches-overload-one-peer.md)
- [A shared download expired while it progressed](bug-shared-download-expires.md)
- [A running handoff ignored a shorter epoch](bug-shorter-epoch-keeps-old-pace.md)
- [A client's own downloads made listings and reads fail on a slow link](bug-slow-downlink.md)
- [A holder on a slow uplink took too much, and cancelled its own streams](bug-slow-uplink-cancels-its-streams.md)
- [Slow uploads stopped rotation and evacuation](bug-slow-uploads-take-every-slot.md)
- [Groups beyond a split delayed an evacuation](bug-split-delays-evacuation.md)
- [Stalled readers made a holder refuse other reads](bug-stalled-readers-block-holder.md)
- [Start pacing made a backlog late, and delayed danger](bug-start-pacing-misses-deadline.md)
- [`status` said "healthy" beside a corrupt document that `stat` had seen](bug-status-omits-a-corrupt-copy.md)
- [Batches without a receiver starved the others](bug-stuck-batches-take-every-slot.md)
- [Tests could be skipped unnoticed in CI](bug-tests-skip-in-ci.md)
- [One timestamp broke every JSON listing](bug-timestamp-breaks-listing.md)
- [A power failure withdrew a confirmed danger report](bug-torn-state-clears-danger.md)
- [Tree commands ran for hours on a dead link](bug-tree-commands-ignore-timeout.md)
- [`revoke` printed "Revoked" for an administrator that kept its access](bug-unlisted-administrator-stays-valid.md)
- [Open: an uplink that slows down makes its copies late](bug-uplink-slows-down.md)
- [`verify --against` failed on an extra document](bug-verify-fails-on-extra.md)
- [Open: a new witness keeps its group's documents while rotation is paused](bug-witness-keeps-documents-in-pause.md)
- [One wrong read during a wipe erased the keys of other documents](bug-wrong-read-erases-labels.md)
- [One wrong read stayed in the page cache](bug-wrong-read-stays-cached.md)
- [A profile with a wrong sealing key answered "not found", and broke listings](bug-wrong-sealing-key.md)
